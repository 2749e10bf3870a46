package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// purgeProgress holds the partitions that have been reported empty under a bucket's current purge order.
type purgeProgress struct {
	Bitmap        []byte
	FinishedCount int
}

func checkSelector(bucket catalog.BucketID, tenant catalog.TenantID) error {
	if (bucket == 0) == (tenant == 0) {
		return rpc.Errorf(rpc.CodeInvalid, "selector with bucket_id=%d tenant_id=%d: expected exactly one of them", bucket, tenant)
	}
	return nil
}

// selectBuckets returns the unfinished buckets that selector names, and a copy of the tenant if it names one.
func (s *State) selectBuckets(selector *controlapi.PurgeSelector) ([]*catalog.Bucket, *catalog.Tenant, error) {
	if err := checkSelector(selector.Bucket, selector.Tenant); err != nil {
		return nil, nil, err
	}
	if selector.Bucket != 0 {
		bucket, err := s.getBucket(selector.Bucket)
		if err != nil {
			return nil, nil, err
		}
		if bucket.IsFinished() {
			return nil, nil, rpc.Errorf(rpc.CodeConflict, "bucket_id=%d is already %v", bucket.ID, bucket.State)
		}
		return []*catalog.Bucket{bucket}, nil, s.checkTenantIsActive(bucket.Tenant)
	}
	tenant, err := s.copyTenant(selector.Tenant)
	var buckets []*catalog.Bucket
	for bucket := range s.current.AllBucketsByName() {
		if bucket.Tenant == selector.Tenant {
			buckets = append(buckets, bucket)
		}
	}
	return buckets, tenant, err
}

func (t *transaction) orderPurge(selector *controlapi.PurgeSelector) error {
	return t.setPurgeState(selector, catalog.BucketPurging)
}

func (t *transaction) cancelPurge(selector *controlapi.PurgeSelector) error {
	return t.setPurgeState(selector, catalog.BucketActive)
}

func (t *transaction) setPurgeState(selector *controlapi.PurgeSelector, state catalog.BucketState) error {
	buckets, tenant, err := t.selectBuckets(selector)
	if err != nil {
		return err
	}
	isPurging := state == catalog.BucketPurging
	// An order that repeats an earlier one may add the allowance.
	isAllowed := isPurging && selector.IsAllowed
	if tenant != nil {
		cancelsBucketOrder := !isPurging && t.current.ClusterVersion.Permits(rpc.GateTenantPurgeCancellation) &&
			slices.ContainsFunc(buckets, func(bucket *catalog.Bucket) bool { return bucket.State == catalog.BucketPurging })
		if tenant.IsPurging == isPurging && !isAllowed && !cancelsBucketOrder {
			return rpc.Errorf(rpc.CodeConflict, "tenant=%q is already %v", tenant.Name, state)
		}
		tenant.IsPurging = isPurging
		t.restrictTenant(tenant)
	}
	for _, bucket := range buckets {
		if (bucket.State == catalog.BucketPurging) != isPurging {
			t.setBucketState(bucket, state)
		} else if tenant == nil && !isAllowed {
			return rpc.Errorf(rpc.CodeConflict, "bucket=%q is already %v", bucket.Name, bucket.State)
		}
		if isAllowed {
			t.persistent.AllowedPurges[bucket.ID] = true
		} else if !isPurging {
			delete(t.persistent.AllowedPurges, bucket.ID)
		}
	}
	return nil
}

func (t *transaction) recordPurgeProgress(report controlapi.PurgeReport) {
	bucket := t.current.FindBucket(report.Bucket)
	if bucket == nil || bucket.Revision != report.Revision || !t.isPurgeDue(bucket) {
		return
	}
	progress := t.persistent.Purges[bucket.ID]
	if progress == nil {
		progress = &purgeProgress{Bitmap: make([]byte, (t.persistent.PartitionCount+7)/8)}
		t.persistent.Purges[bucket.ID] = progress
	}
	for _, reported := range report.Partitions {
		if _, isValid := FindReportedPlacement(t.current, t.command.Node, reported); !isValid || reported.Partition.Policy() != bucket.Policy {
			continue
		}
		if index := reported.Partition.Index(); progress.Bitmap[index/8]&(1<<(index%8)) == 0 {
			progress.Bitmap[index/8] |= 1 << (index % 8)
			progress.FinishedCount++
		}
	}
	if progress.FinishedCount == t.persistent.PartitionCount {
		t.setBucketState(bucket, catalog.BucketPurged)
		delete(t.persistent.AllowedPurges, bucket.ID)
	}
}

func (s *State) isPurgeDue(bucket *catalog.Bucket) bool {
	return bucket.State == catalog.BucketPurging && s.persistent.ClusterTime >= bucket.PurgeAfter
}
