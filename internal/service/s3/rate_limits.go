package s3

import (
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/access"
)

// applyRateLimits follows the authorization, so that only permitted requests take the tokens of a bucket and of its owner.
func (c *call) applyRateLimits() error {
	if c.target.bucket == nil || !c.target.authorizer.isDeferred() {
		return c.chargeOwner()
	}
	chargeOnce := sync.OnceValue(c.chargeOwner)
	c.requester.deferredCharge = func(granted catalog.BucketID) error {
		if granted != c.target.bucket.ID {
			return nil
		}
		return chargeOnce()
	}
	return nil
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
	pacer, isAdmitted := c.handler.rateLimiter.AdmitRequest(owner, bucket, c.requester.tenant() == access.Anonymous)
	if !isAdmitted {
		c.permit.RecordRateRefusal()
		return errRateExceeded
	}
	c.request.pacer = pacer
	return nil
}

var errRateExceeded = newError("SlowDown", "The request rate or bandwidth exceeds the quota of the bucket or of its owner.")

// waitForBandwidth applies the bandwidth limits to byteCount bytes of a body. That wait is no silence of the client.
func (r *request) waitForBandwidth(byteCount int) error {
	if !r.pacer.HasLimits() {
		return nil
	}
	defer r.exchange.RecordServerDelay()
	return r.pacer.WaitForBytes(byteCount, r.checkConnection)
}
