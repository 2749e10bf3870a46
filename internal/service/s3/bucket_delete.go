package s3

import (
	"cmp"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

const (
	deletionWaitTimeout  = 5 * time.Second
	deletionPollInterval = 20 * time.Millisecond
)

var errBucketNotEmpty = newError("BucketNotEmpty", "The bucket is not empty.")

// deleteBucket blocks writes, which also settles those in progress, checks that the bucket is empty, and then deletes or reactivates it.
// If the gateway fails in between, another request or the controller reactivates the bucket.
func (h bucketHandler) deleteBucket() error {
	if err := h.checkMayBeEmpty(); err != nil {
		return err
	}
	marked, err := h.setBucketState(h.target.bucket.Revision, catalog.BucketDeleting)
	if marked == nil {
		return err
	}
	if err == nil {
		var isEmpty bool
		if isEmpty, err = h.objects.IsBucketEmpty(h.target.bucket.ID, marked.Revision); err == nil && !isEmpty {
			err = errBucketNotEmpty
		}
	}
	if err == nil {
		var deleted *controlapi.ChangeReply
		if deleted, err = h.setBucketState(marked.Revision, catalog.BucketDeleted); deleted != nil && err != nil {
			return err
		}
	}
	if err != nil {
		// The reactivation needs no authorization: the requester may have lost it.
		revert := &controlapi.BucketTransition{Bucket: h.target.bucket.ID, IfRevision: marked.Revision, State: catalog.BucketActive}
		if _, revertErr := h.target.commitBucketChange(controlapi.BucketChange{SetState: revert}); revertErr != nil {
			h.response.logFailure(revertErr)
		}
		return err
	}
	return h.response.sendEmpty(204)
}

// checkMayBeEmpty lets DeleteBucket refuse a bucket that is in use without blocking its clients. It scans the
// records if the index is unavailable or its first key has been deleted.
func (h bucketHandler) checkMayBeEmpty() error {
	hasVersion, isIndexEmpty := h.requester.handler.probeFirstListedKey(h.target.makeListQuery())
	if !hasVersion && !isIndexEmpty {
		isEmpty, err := h.objects.IsBucketEmpty(h.target.bucket.ID, h.target.bucket.Revision)
		// The scan has no authorizer, and the listing may have failed because of a revocation.
		if err = cmp.Or(h.target.authorizer.checkCatalog(h.requester.handler.catalog.Current()), err); err != nil {
			return err
		}
		hasVersion = !isEmpty
	}
	if hasVersion {
		return errBucketNotEmpty
	}
	return nil
}

// probeFirstListedKey reports whether the first key in the index has a version. Both results are false after a failure.
func (h *Handler) probeFirstListedKey(query listing.Query) (hasVersion, isIndexEmpty bool) {
	query.MaxKeys = 1
	page, err := h.listings.ListVersions(query, "")
	if err != nil || len(page.Versions) == 0 {
		return false, err == nil && !page.IsTruncated
	}
	return h.hasVersion(object.Target{Bucket: query.Bucket, Name: page.Versions[0].Name, Authorizer: query.Authorizer}), false
}

// setBucketState returns a reply whenever the change is known to be committed, also with an error.
func (h bucketHandler) setBucketState(revision catalog.Revision, state catalog.BucketState) (*controlapi.ChangeReply, error) {
	reply, err := h.target.changeBucket(controlapi.BucketChange{
		SetState: &controlapi.BucketTransition{Bucket: h.target.bucket.ID, IfRevision: revision, State: state},
	})
	if rpc.GetCode(err) == rpc.CodeConflict {
		_, err = h.target.authorizer.Authorize(h.requester.catalog)
		return nil, cmp.Or(err, errConcurrentChange)
	}
	return reply, err
}

// confirmDeletion fails while the deletion of the requester's latest bucket called name is not in force. The client of a
// repeated DeleteBucket takes NoSuchBucket for success.
func (r *requester) confirmDeletion(name string) error {
	if r.credential == nil {
		return nil
	}
	var latest *catalog.Bucket
	for bucket := range r.catalog.AllBuckets() {
		if bucket.Tenant == r.tenant() && bucket.Name == name {
			latest = bucket
		}
	}
	if latest == nil || latest.State != catalog.BucketDeleted {
		return nil
	}
	repetition := &controlapi.BucketTransition{Bucket: latest.ID, IfRevision: latest.Revision, State: catalog.BucketDeleted}
	_, err := r.handler.controller.ChangeBucket(controlapi.BucketChange{SetState: repetition})
	if code := rpc.GetCode(err); code == rpc.CodeConflict || code == rpc.CodeNotFound {
		return nil
	}
	return err
}

// maxReadAttempts bounds the attempts of a read that races with repeated DeleteBucket requests.
const maxReadAttempts = 4

// cancelDeletion makes a bucket in the state catalog.BucketDeleting active again, and returns its newest known entry. That is
// always safe: the DeleteBucket, whose gateway may have died, commits only while the bucket has its revision.
func (r *requester) cancelDeletion(bucket *catalog.Bucket) *catalog.Bucket {
	canceler := target{requester: r, bucket: bucket}
	revert := &controlapi.BucketTransition{Bucket: bucket.ID, IfRevision: bucket.Revision, State: catalog.BucketActive}
	// After a failure, the state of the entry refuses the request.
	_, _ = canceler.commitBucketChange(controlapi.BucketChange{SetState: revert})
	return canceler.bucket
}

// cancelDeletionIfNotEmpty is cancelDeletion if key, which may be empty, or the first listed key has a version. It accepts every state.
func (r *requester) cancelDeletionIfNotEmpty(bucket *catalog.Bucket, key string) *catalog.Bucket {
	if bucket.State != catalog.BucketDeleting {
		return bucket
	}
	hasVersion := r.handler.hasVersion(object.Target{Bucket: bucket.ID, Name: key})
	if !hasVersion {
		hasVersion, _ = r.handler.probeFirstListedKey(listing.Query{Bucket: bucket.ID})
	}
	if hasVersion {
		return r.cancelDeletion(bucket)
	}
	return bucket
}

// settleOwnDeletion waits for a DeleteBucket of the requester's bucket called name, and cancels it after deletionWaitTimeout.
func (r *requester) settleOwnDeletion(name string) {
	waiter := target{requester: r, bucket: r.catalog.FindBucketByName(name)}
	if waiter.bucket == nil || waiter.bucket.Tenant != r.tenant() {
		return
	}
	waiter.waitForDeletion(time.Now().Add(deletionWaitTimeout))
	if waiter.bucket.State == catalog.BucketDeleting {
		r.cancelDeletion(waiter.bucket)
	}
}

func (h *Handler) hasVersion(key object.Target) bool {
	list, err := h.objects.ListBareVersions(key, "", 1)
	return err == nil && len(list.Versions) > 0
}

// handleOperation repeats a read that a DeleteBucket has refused after its authorization.
func (c *call) handleOperation() error {
	for attempt := 1; ; attempt++ {
		err := c.request.operation.handle(c)
		isBucketRead := c.target.bucket != nil && !c.request.operation.isWrite()
		if object.GetCode(err) != object.CodeSlowDown || !isBucketRead || c.response.hasResponded || attempt == maxReadAttempts {
			return err
		}
		c.requester.catalog = c.handler.catalog.Current()
		if findEntry(c.requester.catalog, c.target.bucket).Revision == c.target.bucket.Revision {
			return err
		}
		c.response.headers = c.response.headers[:c.response.commonHeaderCount]
		if err := c.target.authorize(); err != nil {
			return err
		}
	}
}
