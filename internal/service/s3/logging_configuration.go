package s3

import (
	"cmp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/service/s3/s3xml"
)

const (
	// loggingDocument is in S3's own format.
	loggingDocument = "logging"
	loggingRootName = "BucketLoggingStatus"
	// maxLogPrefixLength leaves room for the rest of a partitioned key.
	maxLogPrefixLength = 512

	codeInvalidLogTarget object.Code = "InvalidTargetBucketForLogging"
)

// parseLoggingDocument returns nil results for a document that turns logging off.
func parseLoggingDocument(document []byte) (_ *accesslog.Target, grants []*s3xml.Element, _ error) {
	root, err := s3xml.Parse(document, s3xml.LoggingShape, loggingRootName)
	if err != nil || root.ChildCount() == 0 {
		return nil, nil, err
	}
	enabled := root.FindChild("LoggingEnabled")
	target := &accesslog.Target{Bucket: enabled.GetToken("TargetBucket"), Prefix: enabled.GetText("TargetPrefix")}
	if len(target.Prefix) > maxLogPrefixLength {
		return nil, nil, newError(object.CodeInvalidArgument, "TargetPrefix has %d bytes, and the limit is %d.", len(target.Prefix), maxLogPrefixLength)
	}
	if partitioning := enabled.FindChild("TargetObjectKeyFormat").FindChild("PartitionedPrefix"); partitioning != nil {
		target.DateSource = cmp.Or(partitioning.GetToken("PartitionDateSource"), accesslog.EventTime)
		if target.DateSource != accesslog.EventTime && target.DateSource != accesslog.DeliveryTime {
			return nil, nil, s3xml.NewMalformedError("PartitionDateSource is %.64q, expected EventTime or DeliveryTime", target.DateSource)
		}
	}
	return target, enabled.FindChild("TargetGrants").FindChildren("Grant"), nil
}

func encodeLoggingDocument(target *accesslog.Target) []byte {
	writer := s3xml.NewResultWriter(loggingRootName)
	writer.OpenElement("LoggingEnabled")
	writer.AddText("TargetBucket", target.Bucket)
	writer.AddText("TargetPrefix", target.Prefix)
	writer.OpenElement("TargetObjectKeyFormat")
	if target.DateSource == "" {
		writer.OpenElement("SimplePrefix")
	} else {
		writer.OpenElement("PartitionedPrefix")
		writer.AddText("PartitionDateSource", target.DateSource)
	}
	return writer.Finish()
}

// putBucketLogging needs no grant in the target's policy, which may be set later. Each delivery does.
func (h configurationHandler) putBucketLogging() error {
	owner := h.target.bucket.Tenant
	if h.requester.tenant() != owner {
		return newError(object.CodeAccessDenied, "Only the owner of bucket=%q may configure its logging.", h.target.bucket.Name)
	}
	target, grants, err := parseLoggingDocument(h.request.document)
	switch {
	case err != nil:
		return err
	case target == nil:
		return h.storeDocument(200, loggingDocument, nil)
	}
	for _, grant := range grants {
		// The owner has full control of every log object anyway.
		if grant.FindChild("Grantee").GetToken("ID") != owner.String() {
			return newError(codeNotImplemented, "TargetGrants for others than the owner are not implemented. Use the policy of the target bucket.")
		}
	}
	if err := h.checkLogTarget(target); err != nil {
		return err
	}
	return h.storeDocument(200, loggingDocument, encodeLoggingDocument(target))
}

func (h configurationHandler) checkLogTarget(target *accesslog.Target) error {
	// The target may be newer than the gateway's catalog.
	if err := h.requester.syncCatalog(); err != nil {
		return err
	}
	bucket, err := findLogTarget(h.requester.catalog, target.Bucket, h.target.bucket.Tenant)
	if err := cmp.Or(h.checkLogTargetScope(target, dereference(bucket).ID), err); err != nil {
		return err
	}
	configuration, err := h.objects.GetConfiguration(bucket)
	if err == nil && dereference(configuration.Lock).DefaultMode != object.NoRetention {
		return newError(codeInvalidLogTarget, "TargetBucket=%q has a default retention.", target.Bucket)
	}
	return cmp.Or(err, h.checkLogTargetDenial(target, bucket))
}

// checkLogTargetDenial refuses a target whose policy denies a delivery at this time, because no later grant overrides that.
func (h configurationHandler) checkLogTargetDenial(target *accesslog.Target, bucket *catalog.Bucket) error {
	sharing, err := h.requester.handler.getSharing(bucket)
	if err != nil {
		return err
	}
	write := logWrite{Object: &accesslog.Object{Destination: accesslog.Destination{
		Target: *target, Region: h.requester.catalog.Region, Tenant: bucket.Tenant, SourceName: h.target.bucket.Name,
	}}}
	if sharing.Denies(&access.Request{
		IsLogDelivery: true, Action: access.PutObject, BucketName: target.Bucket, Key: write.MakeExampleKey(), FindValue: write.findConditionValue,
	}) {
		return newError(codeInvalidLogTarget, "The policy of TargetBucket=%q denies s3:PutObject to %s.", target.Bucket, access.LogService)
	}
	return nil
}

// checkLogTargetScope requires that neither the key's scope nor a session policy excludes the log objects. bucket is 0 if the target is
// absent, which gives the same refusal.
func (h configurationHandler) checkLogTargetScope(target *accesslog.Target, bucket catalog.BucketID) error {
	request := h.target.authorizer.makeRequest(nil)
	request.Action, request.BucketName, request.Key = access.PutObject, target.Bucket, target.Prefix+"0"
	if !h.requester.credential.CoversBucket(bucket) || !h.requester.sessionPolicy.Allows(&request) {
		return newError(object.CodeAccessDenied, "The requester may not write to TargetBucket=%.64q under TargetPrefix.", target.Bucket)
	}
	return nil
}

func (h configurationHandler) getBucketLogging() error {
	if document := h.target.bucket.Configurations[loggingDocument]; document != nil {
		return h.response.sendXML(200, s3xml.NewStoredWriter(document))
	}
	return h.response.sendXML(200, s3xml.NewResultWriter(loggingRootName))
}
