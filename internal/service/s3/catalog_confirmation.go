package s3

import (
	"cmp"
	"crypto/rand"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
)

// confirmationHedgeDelay is the wait for a quorum after which the controllers are asked too.
const confirmationHedgeDelay = 500 * time.Millisecond

// isAnsweredFromCatalog reports whether no node or controller checks the catalog revision of o.
func (o *operation) isAnsweredFromCatalog() bool {
	isListing := o.resource == bucketResource && len(o.parameters) > 0
	return !o.isWrite() && o.resource != objectResource && !isListing
}

// tenantAccess authorizes a read whose only purpose is that nodes check its revision.
type tenantAccess catalog.TenantID

func (a tenantAccess) Authorize(m *catalog.Map) (catalog.Access, error) {
	return catalog.Access{Tenant: catalog.TenantID(a), Revision: m.Revision}, nil
}

// readQuorum brings the gateway's catalog up to every change of tenant or bucket that a whole quorum cannot have missed.
// A revocation or a change of configuration returns only once that holds in every partition.
func (h *Handler) readQuorum(tenant catalog.TenantID, bucket catalog.BucketID) error {
	_, err := h.objects.ListBareVersions(object.Target{Bucket: bucket, Name: rand.Text(), Authorizer: tenantAccess(tenant)}, "", 1)
	return err
}

// confirmCatalog makes r.catalog reflect every restriction of the requester's tenant and of bucket that has returned. It
// needs either one partition's quorum or the controllers. bucket may be nil.
func (r *requester) confirmCatalog(bucket *catalog.Bucket) error {
	if bucket == nil {
		for bucket = range r.catalog.AllBucketsByName() {
			break
		}
	}
	if bucket == nil {
		return r.syncCatalog()
	}
	// These goroutines can outlive the request, so they must not use r. A preflight request has no credential.
	handler, tenant, results := r.handler, dereference(r.credential).Tenant, make(chan error, 2)
	go func() { results <- handler.readQuorum(tenant, bucket.ID) }()
	hedge := time.AfterFunc(confirmationHedgeDelay, func() { results <- handler.catalog.Sync() })
	defer hedge.Stop()
	if firstErr := <-results; firstErr != nil {
		if secondErr := <-results; secondErr != nil {
			return newError(object.CodeServiceUnavailable, "The catalog cannot be confirmed: %v; %v", firstErr, secondErr)
		}
	}
	r.catalog = handler.catalog.Current()
	return nil
}

// confirmDenial returns err, unless that is a refusal by a configuration or quota that may have been replaced.
func (r *requester) confirmDenial(err error) error {
	switch object.GetCode(err) {
	case object.CodeAccessDenied, "AccessControlListNotSupported", "AccessForbidden", "QuotaExceeded":
		return cmp.Or(r.confirmDenyingBucket(), err)
	default:
		return err
	}
}

// confirmDenyingBucket fails unless r.denyingBucket is nil or current. A denied request reaches no node that would check its revision.
func (r *requester) confirmDenyingBucket() error {
	bucket := r.denyingBucket.Load()
	if bucket == nil || r.hadCatalogLease {
		return nil
	}
	if err := r.confirmCatalog(bucket); err != nil {
		return err
	}
	quotas := r.exceededQuotas.Load()
	if findEntry(r.catalog, bucket).Revision != bucket.Revision || quotas != nil && *quotas != listBucketQuotas(r.catalog, bucket) {
		return errAccessChanged
	}
	return nil
}

// confirmPurge refreshes r.catalog before bucket counts as absent, because no process waits for the cancellation of a purge.
// Nodes can show a cancellation, and only the controllers can rule one out.
func (r *requester) confirmPurge(bucket *catalog.Bucket) error {
	syncErr := r.syncCatalog()
	if syncErr == nil || r.handler.readQuorum(r.tenant(), bucket.ID) != nil {
		return syncErr
	}
	r.catalog = r.handler.catalog.Current()
	if findEntry(r.catalog, bucket).State == catalog.BucketPurging {
		return syncErr
	}
	return nil
}
