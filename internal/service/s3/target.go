package s3

import (
	"cmp"
	"errors"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/transport/rpc"
)

// target is the bucket or object that a request names. It authorizes the request, and keeps the
// bucket's entry current while the request changes the bucket.
type target struct {
	request   *request
	requester *requester
	// bucket is the entry in requester.catalog. It is nil if the request names no existing bucket.
	bucket     *catalog.Bucket
	authorizer authorizer
	// initialRevision is that of the catalog when the gateway started the request.
	initialRevision catalog.Revision
}

// authorize sets t.bucket and t.authorizer.
func (t *target) authorize() (err error) {
	action := t.request.operation.action.ForVersion(t.request.parameter("versionId"))
	if t.request.bucketName == "" || action == access.CreateBucket {
		return t.requester.authorizeTenantAction(action)
	}
	t.bucket, err = t.requester.findBucket(t.request.bucketName, expectedOwnerHeader)
	if action == access.DeleteBucket && object.GetCode(err) == object.CodeNoSuchBucket {
		return cmp.Or(t.requester.confirmDeletion(t.request.bucketName), err)
	}
	if err != nil {
		return err
	}
	if err = t.checkBucketAge(); err != nil {
		return err
	}
	t.authorizer = authorizer{
		requester: t.requester, action: action, bucket: t.bucket, key: t.request.key, isProvisional: t.request.operation.authorizesDocument,
		isPrimary: true,
	}
	if action == access.PutObject && t.request.operation.subresource == "uploadId" {
		t.authorizer.uploadHeaders = pendingUploadHeaders
	}
	if err = t.authorizer.start(); errors.Is(err, errBucketDeleting) ||
		err == nil && (t.request.key != "" || action == "ListBucketVersions") && t.requester.catalog.IsDeletingWithoutBarrier(t.bucket) {
		wasUnchanged := t.bucket.Revision <= t.initialRevision
		t.bucket = t.requester.cancelDeletionIfNotEmpty(t.bucket, t.request.key)
		t.waitForDeletion(time.Now().Add(deletionWaitTimeout))
		if t.bucket.State == catalog.BucketDeleting && errors.Is(err, errBucketDeleting) {
			t.bucket = t.requester.cancelDeletion(t.bucket)
		}
		if wasUnchanged {
			// No configuration changes during a deletion, so its end must not refuse this request.
			t.initialRevision = max(t.initialRevision, t.bucket.Revision)
		}
		t.authorizer.bucket = t.bucket
		err = t.authorizer.start()
	}
	return err
}

// makeObjectTarget selects the encryption under t.bucket, so it must follow parseAttributes, which can advance that entry.
func (t *target) makeObjectTarget() object.Target {
	objectTarget := t.authorizer.makeTarget()
	objectTarget.Encryption = t.selectEncryption()
	return objectTarget
}

func (t *target) owner() *catalog.Tenant { return t.requester.catalog.FindTenant(t.bucket.Tenant) }

// changeBucket is commitBucketChange for a change that the requester must be authorized to make when
// it commits. The bucket's revision in change covers the policy and the ACL, and change.Access covers the key.
func (t *target) changeBucket(change controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	for range maxChangeAttempts {
		if err := t.authorizeChange(); err != nil {
			return nil, err
		}
		if err := cmp.Or(t.request.checkCanceled(), t.checkArrivalOrder(&change)); err != nil {
			return nil, err
		}
		change.Access = t.requester.catalog.MakeAccess(t.requester.tenant())
		reply, err := t.commitBucketChange(change)
		if rpc.GetCode(err) != rpc.CodeStaleMap {
			return reply, err
		}
		if err := t.requester.syncCatalog(); err != nil {
			return nil, err
		}
	}
	return nil, errConcurrentChange
}

func (t *target) authorizeChange() error {
	if t.bucket == nil {
		return t.requester.authorizeTenantAction(t.request.operation.action)
	}
	_, err := t.authorizer.Authorize(t.requester.catalog)
	if errors.Is(err, errBucketDeleting) && t.request.operation.action == access.DeleteBucket {
		// The revision in the change tells whether this request started the deletion.
		return nil
	}
	return err
}

// commitBucketChange commits change. After a success or a conflict, t.requester.catalog reflects the outcome.
func (t *target) commitBucketChange(change controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	reply, err := t.requester.handler.controller.ChangeBucket(change)
	switch code := rpc.GetCode(err); {
	case code == rpc.CodeNoSpace && change.Create != nil:
		return nil, newError("TooManyBuckets", "%v", err)
	case code == rpc.CodeNoSpace:
		// The tenant is at a limit of the catalog, so a retry would not succeed.
		return nil, newError(object.CodeInvalidRequest, "%v", err)
	case err != nil && code != rpc.CodeConflict:
		return reply, err
	}
	t.requester.catalog = t.requester.handler.catalog.Current()
	if err != nil || t.requester.catalog.Revision < reply.Revision {
		if err := t.requester.syncCatalog(); err != nil {
			return reply, err
		}
	}
	if t.bucket != nil {
		t.bucket = findEntry(t.requester.catalog, t.bucket)
	}
	return reply, err
}

// changeDocument calls encode again whenever another request has changed t.bucket first.
func (t *target) changeDocument(name string, encode documentEncoder) error {
	for range maxChangeAttempts {
		configuration, err := t.requester.handler.objects.GetConfiguration(t.bucket)
		if err != nil {
			return err
		}
		document, err := encode(configuration)
		if err != nil {
			return cmp.Or(t.requester.confirmEntry(t.bucket), err)
		}
		_, err = t.changeBucket(controlapi.BucketChange{Configure: &controlapi.BucketConfiguration{
			Bucket: t.bucket.ID, IfRevision: t.bucket.Revision, Name: name, Document: document,
		}})
		switch code := rpc.GetCode(err); {
		case code == rpc.CodeInvalid:
			return newError(object.CodeInvalidRequest, "%v", err)
		case code != rpc.CodeConflict:
			return err
		}
		if _, err := t.authorizer.Authorize(t.requester.catalog); err != nil {
			return err
		}
		// Many uploads may race to store this marker.
		if name == controlapi.SharedVersionsDocument && acceptsSharedVersions(t.bucket) {
			return nil
		}
	}
	return errConcurrentChange
}

// waitForDeletion advances t.requester.catalog and t.bucket until the DeleteBucket in progress has ended.
func (t *target) waitForDeletion(deadline time.Time) {
	for t.bucket.State == catalog.BucketDeleting && time.Now().Before(deadline) {
		time.Sleep(deletionPollInterval)
		t.requester.catalog = t.requester.handler.catalog.Current()
		t.bucket = findEntry(t.requester.catalog, t.bucket)
	}
}
