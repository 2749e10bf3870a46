package s3

import (
	"bytes"
	"strconv"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/accesslog"
)

const lostLinesHeader = metadataPrefix + "lost-lines"

// findLogTarget gives the same error for a bucket that is absent and for one of another tenant.
func findLogTarget(m *catalog.Map, name string, owner catalog.TenantID) (*catalog.Bucket, error) {
	bucket := m.FindBucketByName(name)
	if bucket == nil || bucket.Tenant != owner || bucket.IsFinished() || bucket.State == catalog.BucketPurging {
		return nil, newError(codeInvalidLogTarget, "TargetBucket=%.64q is no bucket of the source bucket's owner.", name)
	}
	return bucket, nil
}

// logWrite is one attempt to store a log object. It is no S3 request, so it is never logged itself.
type logWrite struct {
	*accesslog.Object
	handler *Handler
	// initialCatalog is the Map in which the attempt has found bucket.
	initialCatalog *catalog.Map
	bucket         *catalog.Bucket
}

// storeLogObject implements accesslog.StoreFunc.
func (h *Handler) storeLogObject(logObject *accesslog.Object) (isRetryable bool, err error) {
	write := logWrite{Object: logObject, handler: h, initialCatalog: h.catalog.Current()}
	err = write.putObject()
	switch code := object.GetCode(err); {
	case err == nil || code == object.CodePreconditionFailed:
		// The key is random, so only an earlier attempt can have stored it.
		return false, nil
	case getStatus(convertError(err).Code) >= 500 && code != codeNotImplemented:
		return true, err
	}
	// A refusal is final only under the current catalog.
	if syncErr := h.catalog.Sync(); syncErr != nil {
		return true, syncErr
	}
	return !write.isRefusalCurrent(), err
}

// isRefusalCurrent reports whether the target and its quotas are unchanged since the start of the attempt.
func (w *logWrite) isRefusalCurrent() bool {
	current := w.handler.catalog.Current()
	bucket, _ := findLogTarget(current, w.Bucket, w.Tenant)
	if bucket == nil || w.bucket == nil {
		return bucket == nil
	}
	return bucket.Revision == w.bucket.Revision && listBucketQuotas(current, bucket) == listBucketQuotas(w.initialCatalog, w.bucket)
}

func (w *logWrite) putObject() (err error) {
	if w.bucket, err = findLogTarget(w.initialCatalog, w.Bucket, w.Tenant); err != nil {
		return err
	}
	if _, err := w.Authorize(w.initialCatalog); err != nil {
		return err
	}
	size := int64(len(w.Content))
	quotas := quotaChecker{usages: &w.handler.usages, target: &target{
		bucket: w.bucket, request: &request{operation: &operation{}, startedAt: time.Now()},
		requester: &requester{handler: w.handler, catalog: w.initialCatalog},
	}}
	if err := quotas.checkQuotas(size); err != nil {
		return err
	}
	headers := []object.Header{{Name: "content-type", Value: "text/plain"}}
	if w.LostLineCount > 0 {
		headers = append(headers, object.Header{Name: lostLinesHeader, Value: strconv.FormatInt(w.LostLineCount, 10)})
	}
	_, err = w.handler.objects.Put(object.PutInput{
		Target:     object.Target{Bucket: w.bucket.ID, Name: w.Key, Authorizer: w, Encryption: SelectDefaultEncryption(w.bucket)},
		Payload:    object.Payload{Reader: bytes.NewReader(w.Content), Size: size, Checksum: checksum.Value{Algorithm: object.DefaultChecksumAlgorithm}},
		Attributes: object.Attributes{Headers: headers}, Conditions: object.WriteConditions{IfNoneMatch: "*"}, EventType: event.CreatedByPut,
	})
	if err == nil {
		quotas.recordUsage(size)
	}
	return err
}

// Authorize implements register.Authorizer, so that a change of the target applies to a write in progress.
func (w *logWrite) Authorize(m *catalog.Map) (catalog.Access, error) {
	return m.MakeAccess(w.Tenant), w.checkDelivery(m)
}

func (w *logWrite) checkDelivery(m *catalog.Map) error {
	switch {
	case findEntry(m, w.bucket).Revision != w.bucket.Revision || m.MasterKey != w.initialCatalog.MasterKey:
		return errAccessChanged
	case w.bucket.State == catalog.BucketDeleting:
		return errBucketDeleting
	}
	sharing, err := w.handler.getSharing(w.bucket)
	if err != nil {
		return err
	}
	if !sharing.Allows(&access.Request{
		IsLogDelivery: true, Action: access.PutObject, BucketName: w.Bucket, Key: w.Key, FindValue: w.findConditionValue,
	}) {
		return newError(object.CodeAccessDenied, "%s may not perform s3:PutObject on bucket=%q key=%q.", access.LogService, w.Bucket, w.Key)
	}
	return nil
}

func (w *logWrite) findConditionValue(key access.Key) (string, bool) {
	switch key.Name {
	case access.SourceARNKey:
		return "arn:aws:s3:::" + w.SourceName, true
	case access.SourceAccountKey:
		return w.Tenant.String(), true
	case access.IsServiceKey, "aws:securetransport":
		return "true", true
	case "aws:currenttime", "aws:epochtime":
		return conditionReaders[key.Name](&requester{request: &request{startedAt: time.Now()}})
	}
	return "", false
}
