package s3

import (
	"slices"
	"sync"

	"ringstore/internal/cluster/trace"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/sigv4"
)

// authorizedHeaders lists the headers for which a write or deletion of an object needs a permission besides its action.
var authorizedHeaders = slices.Concat(aclHeaders, []string{
	copySourceHeader, bypassHeader, lockModeHeader, legalHoldHeader, "if-match", "x-amz-if-match-size", "x-amz-if-match-last-modified-time",
})

// needsFurtherPermissions reports whether the handler of r may require more than the action of its operation.
func (r *request) needsFurtherPermissions() bool {
	if action := r.operation.action; action != access.PutObject && action != access.DeleteObject && action != access.PutObjectRetention {
		return false
	}
	return len(r.tags) > 0 || slices.ContainsFunc(r.Headers, func(header sigv4.Field) bool { return slices.Contains(authorizedHeaders, header.Name) })
}

// applyRateLimits follows the first decision. Only permitted requests take the tokens of a bucket and of its owner, so a request
// with further decisions is charged after the last one, by finishAuthorization.
func (c *call) applyRateLimits() error {
	if c.target.bucket == nil || !c.target.authorizer.isDeferred() && !c.request.needsFurtherPermissions() {
		return c.chargeOwner()
	}
	c.requester.deferredCharge = sync.OnceValue(c.chargeOwner)
	return nil
}

// finishAuthorization follows the last decision of a request, and precedes its effects. Only its first call charges the owner.
func (r *requester) finishAuthorization() error {
	if r.deferredCharge == nil {
		return nil
	}
	return r.deferredCharge()
}

// chargeInvalidRequest is finishAuthorization if err has ended a permitted action as invalid, before the further decisions.
func (t *target) chargeInvalidRequest(err error) error {
	if err == nil || t.requester.deferredCharge == nil {
		return nil
	}
	if status := getStatus(convertError(err).Code); status == 403 || status >= 500 && status != 501 || t.authorizer.isDeferredByRules() {
		return nil
	}
	return t.requester.finishAuthorization()
}

func (c *call) chargeOwner() error {
	bucket, ownerID := c.target.bucket, c.requester.tenant()
	if bucket != nil {
		ownerID = bucket.Tenant
	}
	owner := c.requester.catalog.FindTenant(ownerID)
	if owner != nil {
		c.requester.payer = owner.ID
	}
	if owner == nil || !owner.Quota.LimitsRate() && (bucket == nil || !bucket.Quota.LimitsRate()) {
		return nil
	}
	// A deferred charge can follow the acquisition of slots, and the wait for tokens uses no node.
	resumeSlots := c.permit.SuspendSlots()
	wait := trace.Process.BeginWait()
	pacer, isAdmitted := c.handler.rateLimiter.AdmitRequest(owner, bucket, c.requester.tenant() == access.Anonymous)
	wait.End(trace.PhaseRateLimit)
	if !isAdmitted {
		c.permit.RecordRateRefusal()
		return errRateExceeded
	}
	c.request.pacer = pacer
	// It can also follow the transfer of the document.
	for unpaid := c.request.document; len(unpaid) > 0; {
		byteCount := len(pacer.LimitChunk(unpaid))
		if err := c.request.waitForBandwidth(byteCount); err != nil {
			return err
		}
		unpaid = unpaid[byteCount:]
	}
	if !resumeSlots() {
		return errSlowDown
	}
	return nil
}

var errRateExceeded = newError("SlowDown", "The request rate or bandwidth exceeds the quota of the bucket or of its owner.")

// waitForBandwidth applies the bandwidth limits to byteCount bytes of a body. That wait is no silence of the client.
func (r *request) waitForBandwidth(byteCount int) error {
	if !r.pacer.HasLimits() {
		return nil
	}
	defer r.exchange.RecordServerDelay()
	defer trace.Process.BeginWait().End(trace.PhaseRateLimit)
	return r.pacer.WaitForBytes(byteCount, r.checkConnection)
}
