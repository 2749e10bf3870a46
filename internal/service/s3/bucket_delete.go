package s3

import (
	"cmp"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

const (
	deletionWaitTimeout  = 5 * time.Second
	deletionPollInterval = 20 * time.Millisecond
)

var errBucketNotEmpty = newError("BucketNotEmpty", "The bucket is not empty.")

// deleteBucket blocks writes, checks that the bucket is empty, and then deletes or reactivates it.
// If the gateway fails in between, the controller reactivates the bucket.
func (c *call) deleteBucket() error {
	if c.hasListedVersion() {
		return errBucketNotEmpty
	}
	marked, err := c.setBucketState(c.bucket.Revision, catalog.BucketDeleting)
	if marked == nil {
		return err
	}
	if err == nil {
		var isEmpty bool
		if isEmpty, err = c.handler.objects.IsBucketEmpty(c.bucket.ID, marked.Revision); err == nil && !isEmpty {
			err = errBucketNotEmpty
		}
	}
	if err == nil {
		var deleted *controlapi.ChangeReply
		if deleted, err = c.setBucketState(marked.Revision, catalog.BucketDeleted); deleted != nil && err != nil {
			return err
		}
	}
	if err != nil {
		// The reactivation needs no authorization: the requester may have lost it.
		revert := &controlapi.BucketTransition{Bucket: c.bucket.ID, IfRevision: marked.Revision, State: catalog.BucketActive}
		if _, revertErr := c.commitBucketChange(controlapi.BucketChange{SetState: revert}); revertErr != nil {
			c.logFailure(revertErr)
		}
		return err
	}
	return c.sendEmpty(204)
}

// hasListedVersion reports whether the first key in the index has a version. It lets DeleteBucket
// refuse a bucket that is in use without blocking its writers.
func (c *call) hasListedVersion() bool {
	query := c.makeListQuery()
	query.MaxKeys = 1
	page, err := c.handler.listings.ListVersions(query, "")
	if err != nil || len(page.Versions) == 0 {
		return false
	}
	list, err := c.handler.objects.ListVersions(object.Target{
		Bucket: c.bucket.ID, Name: page.Versions[0].Name, Authorizer: &c.authorizer,
	}, "", 1)
	return err == nil && len(list.Versions) > 0
}

// setBucketState returns a reply whenever the change is known to be committed, also with an error.
func (c *call) setBucketState(revision catalog.Revision, state catalog.BucketState) (*controlapi.ChangeReply, error) {
	reply, err := c.changeBucket(controlapi.BucketChange{
		SetState: &controlapi.BucketTransition{Bucket: c.bucket.ID, IfRevision: revision, State: state},
	})
	if rpc.GetCode(err) == rpc.CodeConflict {
		_, err = c.authorizer.Authorize(c.catalog)
		return nil, cmp.Or(err, errConcurrentChange)
	}
	return reply, err
}

// waitForDeletion advances c.catalog and c.bucket until the DeleteBucket in progress has ended.
func (c *call) waitForDeletion(deadline time.Time) {
	for c.bucket.State == catalog.BucketDeleting && time.Now().Before(deadline) {
		time.Sleep(deletionPollInterval)
		c.catalog = c.handler.catalog.Current()
		c.bucket = c.catalog.FindBucket(c.bucket.ID)
	}
}
