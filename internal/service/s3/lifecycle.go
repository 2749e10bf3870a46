package s3

import (
	"cmp"
	"crypto/rand"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/service/s3/s3xml"
)

// This header only concerns S3's archive classes, and so has no effect. It is stored because Terraform reads it back.
const (
	transitionSizeHeader  = "x-amz-transition-default-minimum-object-size"
	defaultTransitionSize = "all_storage_classes_128K"
	variedTransitionSize  = "varies_by_storage_class"
)

func (r *response) setTransitionSizeHeader(configuration *lifecycle.Configuration) {
	if configuration.HasVariedTransitionSize {
		r.setHeader(transitionSizeHeader, variedTransitionSize)
	} else {
		r.setHeader(transitionSizeHeader, defaultTransitionSize)
	}
}

func parseLifecycle(document []byte) (*lifecycle.Configuration, error) {
	root, err := s3xml.Parse(document, s3xml.LifecycleShape, "LifecycleConfiguration", "BucketLifecycleConfiguration")
	if err != nil {
		return nil, err
	}
	configuration := &lifecycle.Configuration{}
	for _, entry := range root.FindChildren("Rule") {
		rule, err := parseLifecycleRule(entry)
		if err != nil {
			return nil, err
		}
		configuration.Rules = append(configuration.Rules, rule)
	}
	return configuration, nil
}

func parseLifecycleRule(entry *s3xml.Element) (rule lifecycle.Rule, err error) {
	status := entry.GetToken("Status")
	if status != "Enabled" && status != "Disabled" {
		return rule, s3xml.NewMalformedError("Status is %.32q, expected Enabled or Disabled.", status)
	}
	if (entry.FindChild("Filter") == nil) == (entry.FindChild("Prefix") == nil) {
		return rule, s3xml.NewMalformedError("A rule requires either Filter or Prefix. An empty Filter selects every object.")
	}
	expiration, noncurrent := entry.FindChild("Expiration"), entry.FindChild("NoncurrentVersionExpiration")
	filter := entry.FindChild("Filter")
	and := filter.FindChild("And")
	if and != nil && filter.ChildCount() > 1 {
		return rule, s3xml.NewMalformedError("A Filter with And cannot have another element.")
	}
	conditions := cmp.Or(and, filter, entry)
	rule = lifecycle.Rule{
		ID: cmp.Or(entry.GetText("ID"), rand.Text()), IsEnabled: status == "Enabled", Filter: parseLifecycleFilter(conditions),
		ExpiredObjectDeleteMarker: expiration.GetBoolean("ExpiredObjectDeleteMarker"), HasBarePrefix: filter == nil, HasAnd: and != nil,
	}
	rule.HasEmptyPrefix = conditions.FindChild("Prefix") != nil && rule.Filter.Prefix == ""
	rule.HasFalseMarkerFlag = expiration.FindChild("ExpiredObjectDeleteMarker") != nil && !rule.ExpiredObjectDeleteMarker
	if date := expiration.FindTime("Date"); date != nil {
		rule.ExpirationDate = date.UnixMilli()
		if rule.ExpirationDate == 0 {
			return rule, newArgumentError("Date", expiration.GetToken("Date"), "a date after 1970")
		}
	}
	for _, field := range []struct {
		parent      *s3xml.Element
		name        string
		destination *int32
	}{
		{expiration, "Days", &rule.ExpirationDays},
		{noncurrent, "NoncurrentDays", &rule.NoncurrentDays},
		{noncurrent, "NewerNoncurrentVersions", &rule.NewerNoncurrentVersions},
		{entry.FindChild("AbortIncompleteMultipartUpload"), "DaysAfterInitiation", &rule.AbortUploadDays},
	} {
		value := field.parent.FindInteger32(field.name)
		*field.destination = dereference(value)
		if value != nil && *value <= 0 {
			return rule, newArgumentError(field.name, field.parent.GetToken(field.name), "a positive integer")
		}
	}
	err = parseTransitions(entry, &rule)
	return rule, err
}

// parseLifecycleFilter takes an And, a Filter, or a Rule with the deprecated Prefix element. All conditions in it must hold.
func parseLifecycleFilter(filter *s3xml.Element) lifecycle.Filter {
	return lifecycle.Filter{
		Prefix: filter.GetText("Prefix"), Tags: parseTagElements(filter.FindChildren("Tag")),
		SizeGreaterThan: filter.FindInteger("ObjectSizeGreaterThan"), SizeLessThan: filter.FindInteger("ObjectSizeLessThan"),
	}
}

func (h configurationHandler) putBucketLifecycle() error {
	configuration, err := parseLifecycle(h.request.document)
	if err != nil {
		return err
	}
	transitionSize := cmp.Or(h.request.header(transitionSizeHeader), defaultTransitionSize)
	if transitionSize != defaultTransitionSize && transitionSize != variedTransitionSize {
		return newArgumentError(transitionSizeHeader, transitionSize, defaultTransitionSize+" or "+variedTransitionSize)
	}
	configuration.HasVariedTransitionSize = transitionSize == variedTransitionSize
	return h.configureBucket(200, object.LifecycleDocument, func(current *object.Configuration) ([]byte, error) {
		configuration.StoredAt = configuration.ComputeStoredAt(current.StoredLifecycle, h.objects.ClusterTime())
		document, err := object.EncodeLifecycle(configuration)
		if err == nil {
			h.response.setTransitionSizeHeader(configuration)
		}
		return document, err
	})
}

func (h configurationHandler) getBucketLifecycle() error {
	configuration, err := h.objects.GetConfiguration(h.target.bucket)
	if err != nil {
		return err
	}
	if configuration.StoredLifecycle == nil {
		return newError("NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration.")
	}
	h.response.setTransitionSizeHeader(configuration.StoredLifecycle)
	writer := s3xml.NewResultWriter("LifecycleConfiguration")
	for index := range configuration.StoredLifecycle.Rules {
		addLifecycleRule(writer, &configuration.StoredLifecycle.Rules[index])
	}
	return h.response.sendXML(200, writer)
}

func addLifecycleRule(w *s3xml.Writer, rule *lifecycle.Rule) {
	w.OpenElement("Rule")
	w.AddText("ID", rule.ID)
	if rule.HasBarePrefix {
		w.AddText("Prefix", rule.Filter.Prefix)
	} else {
		addLifecycleFilter(w, rule)
	}
	if rule.IsEnabled {
		w.AddText("Status", "Enabled")
	} else {
		w.AddText("Status", "Disabled")
	}
	hasMarkerFlag := rule.ExpiredObjectDeleteMarker || rule.HasFalseMarkerFlag
	if rule.ExpirationDays > 0 || rule.ExpirationDate > 0 || hasMarkerFlag {
		w.OpenElement("Expiration")
		w.AddPositiveInteger("Days", int64(rule.ExpirationDays))
		if rule.ExpirationDate > 0 {
			w.AddTime("Date", time.UnixMilli(rule.ExpirationDate))
		}
		if hasMarkerFlag {
			w.AddBoolean("ExpiredObjectDeleteMarker", rule.ExpiredObjectDeleteMarker)
		}
		w.CloseElement()
	}
	addTransitions(w, rule)
	if rule.NoncurrentDays > 0 {
		w.OpenElement("NoncurrentVersionExpiration")
		w.AddInteger("NoncurrentDays", int64(rule.NoncurrentDays))
		w.AddPositiveInteger("NewerNoncurrentVersions", int64(rule.NewerNoncurrentVersions))
		w.CloseElement()
	}
	if rule.AbortUploadDays > 0 {
		w.OpenElement("AbortIncompleteMultipartUpload")
		w.AddInteger("DaysAfterInitiation", int64(rule.AbortUploadDays))
		w.CloseElement()
	}
	w.CloseElement()
}

func addLifecycleFilter(w *s3xml.Writer, rule *lifecycle.Rule) {
	filter := &rule.Filter
	conditionCount, hasPrefix := len(filter.Tags), filter.Prefix != "" || rule.HasEmptyPrefix
	for _, isPresent := range []bool{hasPrefix, filter.SizeGreaterThan != nil, filter.SizeLessThan != nil} {
		if isPresent {
			conditionCount++
		}
	}
	w.OpenElement("Filter")
	defer w.CloseElement()
	if conditionCount > 1 || rule.HasAnd {
		w.OpenElement("And")
		defer w.CloseElement()
	}
	if hasPrefix {
		w.AddText("Prefix", filter.Prefix)
	}
	addTags(w, filter.Tags)
	if filter.SizeGreaterThan != nil {
		w.AddInteger("ObjectSizeGreaterThan", *filter.SizeGreaterThan)
	}
	w.AddPositiveInteger("ObjectSizeLessThan", dereference(filter.SizeLessThan))
}
