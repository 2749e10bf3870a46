package s3

import (
	"cmp"
	"crypto/rand"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
)

// No rule has a transition, so this header has no effect. It is stored because Terraform waits until a read returns it.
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
	root, err := parseXML(document, lifecycleShape, "LifecycleConfiguration", "BucketLifecycleConfiguration")
	if err != nil {
		return nil, err
	}
	configuration := &lifecycle.Configuration{}
	for _, entry := range root.findChildren("Rule") {
		rule, err := parseLifecycleRule(entry)
		if err != nil {
			return nil, err
		}
		configuration.Rules = append(configuration.Rules, rule)
	}
	return configuration, nil
}

func parseLifecycleRule(entry *element) (rule lifecycle.Rule, err error) {
	status := entry.getToken("Status")
	if status != "Enabled" && status != "Disabled" {
		return rule, newMalformedXMLError("Status is %.32q, expected Enabled or Disabled.", status)
	}
	if cmp.Or(entry.findChild("Transition"), entry.findChild("NoncurrentVersionTransition")) != nil {
		return rule, newError("InvalidStorageClass", "A rule cannot have a transition: %s is the only storage class.", storageClass)
	}
	if (entry.findChild("Filter") == nil) == (entry.findChild("Prefix") == nil) {
		return rule, newMalformedXMLError("A rule requires either Filter or Prefix. An empty Filter selects every object.")
	}
	expiration, noncurrent := entry.findChild("Expiration"), entry.findChild("NoncurrentVersionExpiration")
	filter := entry.findChild("Filter")
	and := filter.findChild("And")
	if and != nil && len(filter.children) > 1 {
		return rule, newMalformedXMLError("A Filter with And cannot have another element.")
	}
	conditions := cmp.Or(and, filter, entry)
	rule = lifecycle.Rule{
		ID: cmp.Or(entry.getText("ID"), rand.Text()), IsEnabled: status == "Enabled", Filter: parseLifecycleFilter(conditions),
		ExpiredObjectDeleteMarker: expiration.getBoolean("ExpiredObjectDeleteMarker"), HasBarePrefix: filter == nil, HasAnd: and != nil,
	}
	rule.HasEmptyPrefix = conditions.findChild("Prefix") != nil && rule.Filter.Prefix == ""
	rule.HasFalseMarkerFlag = expiration.findChild("ExpiredObjectDeleteMarker") != nil && !rule.ExpiredObjectDeleteMarker
	if date := expiration.findTime("Date"); date != nil {
		rule.ExpirationDate = date.UnixMilli()
		if rule.ExpirationDate == 0 {
			return rule, newArgumentError("Date", expiration.getToken("Date"), "a date after 1970")
		}
	}
	for _, field := range []struct {
		parent      *element
		name        string
		destination *int32
	}{
		{expiration, "Days", &rule.ExpirationDays},
		{noncurrent, "NoncurrentDays", &rule.NoncurrentDays},
		{noncurrent, "NewerNoncurrentVersions", &rule.NewerNoncurrentVersions},
		{entry.findChild("AbortIncompleteMultipartUpload"), "DaysAfterInitiation", &rule.AbortUploadDays},
	} {
		value := field.parent.findInteger32(field.name)
		*field.destination = dereference(value)
		if value != nil && *value <= 0 {
			return rule, newArgumentError(field.name, field.parent.getToken(field.name), "a positive integer")
		}
	}
	return rule, nil
}

// parseLifecycleFilter takes an And, a Filter, or a Rule with the deprecated Prefix element. All conditions in it must hold.
func parseLifecycleFilter(filter *element) lifecycle.Filter {
	return lifecycle.Filter{
		Prefix: filter.getText("Prefix"), Tags: parseTagElements(filter.findChildren("Tag")),
		SizeGreaterThan: filter.findInteger("ObjectSizeGreaterThan"), SizeLessThan: filter.findInteger("ObjectSizeLessThan"),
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
	document, err := object.EncodeLifecycle(configuration)
	if err != nil {
		return err
	}
	h.response.setTransitionSizeHeader(configuration)
	return h.storeDocument(200, object.LifecycleDocument, document)
}

func (h configurationHandler) getBucketLifecycle() error {
	configuration, err := h.objects.GetConfiguration(h.target.bucket)
	if err != nil {
		return err
	}
	if configuration.Lifecycle == nil {
		return newError("NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration.")
	}
	h.response.setTransitionSizeHeader(configuration.Lifecycle)
	writer := newResultWriter("LifecycleConfiguration")
	for index := range configuration.Lifecycle.Rules {
		writer.addLifecycleRule(&configuration.Lifecycle.Rules[index])
	}
	return h.response.sendXML(200, writer)
}

func (w *xmlWriter) addLifecycleRule(rule *lifecycle.Rule) {
	w.openElement("Rule")
	w.addText("ID", rule.ID)
	if rule.HasBarePrefix {
		w.addText("Prefix", rule.Filter.Prefix)
	} else {
		w.addLifecycleFilter(rule)
	}
	if rule.IsEnabled {
		w.addText("Status", "Enabled")
	} else {
		w.addText("Status", "Disabled")
	}
	hasMarkerFlag := rule.ExpiredObjectDeleteMarker || rule.HasFalseMarkerFlag
	if rule.ExpirationDays > 0 || rule.ExpirationDate > 0 || hasMarkerFlag {
		w.openElement("Expiration")
		w.addPositiveInteger("Days", int64(rule.ExpirationDays))
		if rule.ExpirationDate > 0 {
			w.addTime("Date", time.UnixMilli(rule.ExpirationDate))
		}
		if hasMarkerFlag {
			w.addBoolean("ExpiredObjectDeleteMarker", rule.ExpiredObjectDeleteMarker)
		}
		w.closeElement()
	}
	if rule.NoncurrentDays > 0 {
		w.openElement("NoncurrentVersionExpiration")
		w.addInteger("NoncurrentDays", int64(rule.NoncurrentDays))
		w.addPositiveInteger("NewerNoncurrentVersions", int64(rule.NewerNoncurrentVersions))
		w.closeElement()
	}
	if rule.AbortUploadDays > 0 {
		w.openElement("AbortIncompleteMultipartUpload")
		w.addInteger("DaysAfterInitiation", int64(rule.AbortUploadDays))
		w.closeElement()
	}
	w.closeElement()
}

func (w *xmlWriter) addLifecycleFilter(rule *lifecycle.Rule) {
	filter := &rule.Filter
	conditionCount, hasPrefix := len(filter.Tags), filter.Prefix != "" || rule.HasEmptyPrefix
	for _, isPresent := range []bool{hasPrefix, filter.SizeGreaterThan != nil, filter.SizeLessThan != nil} {
		if isPresent {
			conditionCount++
		}
	}
	w.openElement("Filter")
	defer w.closeElement()
	if conditionCount > 1 || rule.HasAnd {
		w.openElement("And")
		defer w.closeElement()
	}
	if hasPrefix {
		w.addText("Prefix", filter.Prefix)
	}
	w.addTags(filter.Tags)
	if filter.SizeGreaterThan != nil {
		w.addInteger("ObjectSizeGreaterThan", *filter.SizeGreaterThan)
	}
	w.addPositiveInteger("ObjectSizeLessThan", dereference(filter.SizeLessThan))
}
