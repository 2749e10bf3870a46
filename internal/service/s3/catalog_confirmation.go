package s3

import (
	"cmp"
	"crypto/rand"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
)

// confirmationHedgeDelay is the wait for a quorum after which the controllers are asked too.
const confirmationHedgeDelay = 500 * time.Millisecond

// maxConfirmationScopeCount bounds Handler.entryConfirmations. An eviction only costs a further read.
const maxConfirmationScopeCount = 4096

// confirmationScope holds the arguments of confirmBucket.
type confirmationScope struct {
	tenant catalog.TenantID
	bucket catalog.BucketID
}

// isAnsweredFromCatalog reports whether no node or controller checks the catalog revision of o.
func (o *operation) isAnsweredFromCatalog() bool {
	isListing := o.resource == bucketResource && len(o.parameters) > 0
	return !o.isWrite() && o.resource != objectResource && !isListing
}

// tenantAccess authorizes a read whose only purpose is that nodes check its revision.
type tenantAccess catalog.TenantID

func (a tenantAccess) Authorize(m *catalog.Map) (catalog.Access, error) {
	return m.MakeAccess(catalog.TenantID(a)), nil
}

// readQuorum brings the gateway's catalog up to every change of tenant or bucket that a whole quorum cannot have missed.
// A revocation or a change of configuration returns only once that holds in every partition.
func (h *Handler) readQuorum(tenant catalog.TenantID, bucket catalog.BucketID) error {
	_, err := h.objects.ListBareVersions(object.Target{Bucket: bucket, Name: rand.Text(), Authorizer: tenantAccess(tenant)}, "", 1)
	return err
}

// confirmCatalog makes r.catalog reflect every restriction of the requester's tenant and of bucket that has returned. It
// needs either one partition's quorum or the controllers. A nil bucket stands for all buckets of the tenant, including new ones.
func (r *requester) confirmCatalog(bucket *catalog.Bucket) (err error) {
	// A preflight request has no credential.
	if tenant := dereference(r.credential).Tenant; bucket == nil {
		err = r.handler.confirmTenantBuckets(tenant)
	} else {
		err = r.handler.confirmBucket(tenant, bucket.ID)
	}
	if err == nil {
		r.catalog = r.handler.catalog.Current()
	}
	return err
}

// confirmTenantBuckets brings the gateway's catalog up to every change of tenant or of one of its buckets that has returned.
func (h *Handler) confirmTenantBuckets(tenant catalog.TenantID) error {
	// Any bucket leads to a quorum.
	for bucket := range h.catalog.Current().AllBucketsByName() {
		return h.confirmBucket(tenant|catalog.AllBucketsFlag, bucket.ID)
	}
	if err := h.catalog.Sync(); err != nil {
		return newError(object.CodeServiceUnavailable, "The catalog cannot be confirmed: %v", err)
	}
	return nil
}

// confirmBucket is readQuorum that falls back on the controllers.
func (h *Handler) confirmBucket(tenant catalog.TenantID, bucket catalog.BucketID) error {
	results := make(chan error, 2)
	go func() { results <- h.readQuorum(tenant, bucket) }()
	hedge := time.AfterFunc(confirmationHedgeDelay, func() { results <- h.catalog.Sync() })
	defer hedge.Stop()
	if firstErr := <-results; firstErr != nil {
		if secondErr := <-results; secondErr != nil {
			return newError(object.CodeServiceUnavailable, "The catalog cannot be confirmed: %v; %v", firstErr, secondErr)
		}
	}
	return nil
}

// isDenial reports whether err is a refusal by a configuration or quota.
func isDenial(err error) bool {
	switch object.GetCode(err) {
	case object.CodeAccessDenied, "AccessControlListNotSupported", "AccessForbidden", "QuotaExceeded":
		return true
	default:
		return false
	}
}

// confirmDenial returns err, unless that is a denial by something that may have been replaced.
func (r *requester) confirmDenial(err error) error {
	if isDenial(err) {
		return cmp.Or(r.confirmDenyingBucket(), err)
	}
	return err
}

// confirmRefusal is confirmDenial for the result of an operation, which can also be invalid only under t.bucket: by its default
// encryption, its Object Lock or its replication. The code does not show that, so every such code is confirmed.
func (t *target) confirmRefusal(err error) error {
	if err == nil || isDenial(err) {
		return t.requester.confirmDenial(err)
	}
	code := convertError(err).Code
	// After RequestTimeout, the client has left.
	if getStatus(code) == 400 && code != "RequestTimeout" || code == codeNotImplemented || code == object.CodeInvalidBucketState {
		return cmp.Or(t.requester.confirmEntry(t.bucket), err)
	}
	return err
}

// confirmDenyingBucket is confirmEntry for r.denyingBucket.
func (r *requester) confirmDenyingBucket() error { return r.confirmEntry(r.denyingBucket.Load()) }

// confirmEntry fails unless bucket is nil or current. It precedes an answer for which no node has checked the revision.
// The catalog lease does not suffice, because it outlasts a pause in which a hypervisor has stopped every clock.
func (r *requester) confirmEntry(bucket *catalog.Bucket) error {
	if bucket == nil {
		return nil
	}
	// Refused requests take no slots and no tokens, so they share their reads.
	h, scope := r.handler, confirmationScope{dereference(r.credential).Tenant, bucket.ID}
	confirmations := controlapi.NewCoalescer(0, func() error { return h.confirmBucket(scope.tenant, scope.bucket) })
	if err := h.entryConfirmations.FindOrAdd(scope, confirmations, 1).Run(); err != nil {
		return err
	}
	r.catalog = h.catalog.Current()
	quotas := r.exceededQuotas.Load()
	if findEntry(r.catalog, bucket).Revision != bucket.Revision || quotas != nil && *quotas != listBucketQuotas(r.catalog, bucket) {
		return errAccessChanged
	}
	return nil
}

// confirmPurge refreshes r.catalog before bucket counts as absent, because the cancellation of a purge may not be in force.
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

// findEntry returns the entry that m has for known. A bucket that a restore of the controllers has dropped counts as deleted.
func findEntry(m *catalog.Map, known *catalog.Bucket) *catalog.Bucket {
	if bucket := m.FindBucket(known.ID); bucket != nil {
		return bucket
	}
	dropped := *known
	dropped.State, dropped.Revision = catalog.BucketDeleted, m.Revision
	return &dropped
}
