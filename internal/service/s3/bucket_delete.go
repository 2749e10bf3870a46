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

// deleteBucket blocks writes, checks that the bucket is empty, and then deletes or reactivates it.
// If the gateway fails in between, another request or the controller reactivates the bucket.
func (h bucketHandler) deleteBucket() error {
	if h.requester.handler.hasListedVersion(h.target.makeListQuery()) {
		return errBucketNotEmpty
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

// hasListedVersion reports whether the first key in the index has a version. It lets DeleteBucket
// refuse a bucket that is in use without blocking its writers.
func (h *Handler) hasListedVersion(query listing.Query) bool {
	query.MaxKeys = 1
	page, err := h.listings.ListVersions(query, "")
	if err != nil || len(page.Versions) == 0 {
		return false
	}
	return h.hasVersion(object.Target{Bucket: query.Bucket, Name: page.Versions[0].Name, Authorizer: query.Authorizer})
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
