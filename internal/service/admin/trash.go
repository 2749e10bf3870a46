package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	trashScanConcurrency = 32
	trashPageLength      = 256
	// restoreAttemptCount covers a stale catalog, and the failure of the node that restores.
	restoreAttemptCount = 3
)

// TrashSelector names the key Key of a bucket or, if Key is empty, all of its keys that start with Prefix.
type TrashSelector struct {
	Bucket, Key, Prefix string
	// Scope applies to a restore with undeletes.
	Scope object.UndeleteScope
}

// TrashedVersion is a version that expiry or purge has removed, and that can be restored.
type TrashedVersion struct {
	Key            string           `json:"key"`
	VersionID      object.VersionID `json:"version_id"`
	IsDeleteMarker bool             `json:"delete_marker"`
	// WasAdded means that an expiry added this delete marker, and that a restore removes it.
	WasAdded  bool      `json:"added_by_expiry"`
	Size      int64     `json:"size"`
	TrashedBy string    `json:"trashed_by"`
	TrashedAt time.Time `json:"trashed_at"`
	KeptUntil time.Time `json:"kept_until"`
	// IsFrozen means that a tripped breaker or an unconfirmed restore keeps the version beyond KeptUntil.
	IsFrozen bool `json:"frozen"`
}

// TrashListing holds the totals of a selection, and its first versions in the order of their keys.
type TrashListing struct {
	VersionCount int64            `json:"total_versions"`
	ByteCount    int64            `json:"total_bytes"`
	Versions     []TrashedVersion `json:"versions"`
}

// Restoration is the result of RestoreTrash.
type Restoration struct {
	RestoredCount int `json:"restored_versions"`
	// SkippedCount counts the versions that stay in the trash because of a client's later PUT or DELETE.
	SkippedCount int `json:"skipped_versions"`
	// DueCount counts those that stay because a lifecycle rule, such as DueRuleID, would expire them again at once.
	DueCount       int    `json:"due_versions"`
	DueRuleID      string `json:"due_rule_id,omitempty"`
	FailedKeyCount int    `json:"failed_keys"`
	// UnverifiedCount counts the versions that stay because release 20e8039 did not record whether a client has deleted them.
	UnverifiedCount int `json:"unverified_versions"`
	// UnverifiedMarkerCount counts the keys that stay deleted because an earlier release did not record whether an expiry added their delete marker.
	// UnverifiedKeys holds the first keys of both kinds.
	UnverifiedMarkerCount int      `json:"unverified_delete_markers"`
	UnverifiedKeys        []string `json:"unverified_keys,omitempty"`
	// MayLeaveUnintendedDeletes means that SkippedCount may include the deletes of the other site which a failover has answered.
	MayLeaveUnintendedDeletes bool `json:"may_leave_unintended_deletes,omitempty"`
	// Errors holds the first failures.
	Errors []string `json:"errors"`
}

func (r *Restoration) addUnverifiedKey(key catalog.Key) {
	if len(r.UnverifiedKeys) < DefaultFindingLimit && !slices.Contains(r.UnverifiedKeys, key.Name()) {
		r.UnverifiedKeys = append(r.UnverifiedKeys, key.Name())
	}
}

// trashScanner visits the selected keys that have a trash.
type trashScanner struct {
	*client.Stack
	bucket       *catalog.Bucket
	partitions   []ring.PartitionID
	lower, upper catalog.Key
	// visitUnverifiedMarker, unless it is nil, receives the keys for which object.Service.HasUnverifiedMarker holds.
	visitUnverifiedMarker func(catalog.Key)
	// mutex guards the results of the visitors, which run concurrently.
	mutex sync.Mutex
}

func (c *Client) newTrashScanner(ctx context.Context, selector TrashSelector) (*trashScanner, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	m, s := connection.Follower.Current(), &trashScanner{Stack: client.NewStack(connection.Environment)}
	if s.bucket, err = FindBucket(m, selector.Bucket); err != nil {
		return nil, err
	}
	if selector.Key != "" {
		s.lower = catalog.MakeObjectKey(s.bucket.ID, selector.Key)
		placement, err := m.Locate(s.lower)
		s.upper, s.partitions = s.lower.Next(), []ring.PartitionID{placement.Partition}
		return s, err
	}
	s.lower, _ = catalog.MakeObjectRange(s.bucket.ID)
	s.lower += catalog.Key(selector.Prefix)
	s.upper = s.lower.PrefixEnd()
	s.partitions, err = s.Records.FindBucketPartitions(s.bucket.ID, m.Revision)
	return s, err
}

func (s *trashScanner) visitKeys(
	ctx context.Context, reportProgress func(doneCount, totalCount int), visit func(catalog.Key, []object.TrashedVersion),
) error {
	var group errgroup.Group
	group.SetLimit(trashScanConcurrency)
	doneCount := 0
	for _, partition := range s.partitions {
		group.Go(func() error {
			if err := s.visitPartition(ctx, partition, visit); err != nil {
				return fmt.Errorf("scan partition=%v: %w", partition, err)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			doneCount++
			reportProgress(doneCount, len(s.partitions))
			return nil
		})
	}
	return group.Wait()
}

func (s *trashScanner) visitPartition(
	ctx context.Context, partition ring.PartitionID, visit func(catalog.Key, []object.TrashedVersion),
) (firstErr error) {
	for cursor := s.lower; cursor != "" && ctx.Err() == nil; {
		entries, next, err := s.Records.Scan(partition, cursor, s.upper, trashPageLength, register.ReadOptions{WithHistory: true})
		cursor = next
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Key.Kind() != catalog.KindObject {
				continue
			}
			hasMarker, markerErr := s.Objects.HasUnverifiedMarker(entry.Key, entry.Record)
			if hasMarker && s.visitUnverifiedMarker != nil {
				s.visitUnverifiedMarker(entry.Key)
			}
			trash, err := s.Objects.ListTrash(entry.Key, entry.Record)
			if firstErr = cmp.Or(firstErr, markerErr, err); len(trash) > 0 {
				visit(entry.Key, trash)
			}
		}
	}
	return cmp.Or(firstErr, ctx.Err())
}

// ListTrash returns at most limit versions. reportProgress counts partitions, one call at a time.
func (c *Client) ListTrash(
	ctx context.Context, selector TrashSelector, limit int, reportProgress func(doneCount, totalCount int),
) (*TrashListing, error) {
	if limit < 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "limit=%d is negative", limit)
	}
	s, err := c.newTrashScanner(ctx, selector)
	if err != nil {
		return nil, err
	}
	listing, m := &TrashListing{Versions: []TrashedVersion{}}, s.Environment.Maps.Current()
	truncateListing := func() {
		slices.SortStableFunc(listing.Versions, func(a, b TrashedVersion) int { return cmp.Compare(a.Key, b.Key) })
		listing.Versions = listing.Versions[:min(len(listing.Versions), limit)]
	}
	defer truncateListing()
	return listing, s.visitKeys(ctx, reportProgress, func(key catalog.Key, trash []object.TrashedVersion) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		bucket := m.FindBucket(key.Bucket())
		for _, v := range trash {
			listing.VersionCount, listing.ByteCount = listing.VersionCount+1, listing.ByteCount+v.Size
			listing.Versions = append(listing.Versions, TrashedVersion{
				Key: key.Name(), VersionID: v.VersionID, IsDeleteMarker: v.IsDeleteMarker, WasAdded: v.WasAdded, Size: v.Size,
				TrashedBy: v.TrashedBy.String(), TrashedAt: v.TrashedAt.UTC(),
				KeptUntil: m.GetTrashExpiry(bucket, v.RetainedSince).UTC(), IsFrozen: m.IsTrashFrozen(bucket) || bucket.IsTrashRetained(),
			})
		}
		if len(listing.Versions)/2 > limit {
			truncateListing()
		}
	})
}

// RestoreTrash undoes the removals of the selected keys, and continues after a failure. It is safe to repeat.
// undeletes also restores what a client has deleted since.
func (c *Client) RestoreTrash(
	ctx context.Context, selector TrashSelector, undeletes bool, reportProgress func(doneCount, totalCount int),
) (*Restoration, error) {
	s, err := c.newTrashScanner(ctx, selector)
	if err != nil {
		return nil, err
	}
	if s.bucket.State != catalog.BucketActive {
		return nil, rpc.Errorf(rpc.CodeConflict, "bucket=%q is %v; only an active bucket can be restored, so cancel its purge first",
			s.bucket.Name, s.bucket.State)
	}
	if undeletes && selector.Scope.Since == 0 && s.bucket.Import != nil && s.bucket.Import.Link != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "the trash of bucket=%q also holds the intended deletes of another site: "+
			"pass --since with the time of the first unintended one, which `trash list` shows", s.bucket.Name)
	}
	if err := removal.CheckUndeleteScope(s.Environment.Maps.Current(), selector.Scope); err != nil {
		return nil, err
	}
	total, followsTrip := &Restoration{Errors: []string{}}, s.Environment.Maps.Current().HasFailedOverDuringTrip(s.bucket)
	s.visitUnverifiedMarker = func(key catalog.Key) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		total.UnverifiedMarkerCount++
		total.addUnverifiedKey(key)
	}
	return total, s.visitKeys(ctx, reportProgress, func(key catalog.Key, _ []object.TrashedVersion) {
		result, err := s.restoreKey(key, undeletes, selector.Scope)
		if err == nil && result.HasUnverifiedMarker {
			s.visitUnverifiedMarker(key)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err == nil {
			total.RestoredCount, total.SkippedCount = total.RestoredCount+result.RestoredCount, total.SkippedCount+result.SkippedCount
			total.DueCount, total.DueRuleID = total.DueCount+result.DueCount, cmp.Or(total.DueRuleID, result.DueRuleID)
			total.MayLeaveUnintendedDeletes = followsTrip && !undeletes && total.SkippedCount > 0
			if result.UnverifiedCount > 0 {
				total.UnverifiedCount += result.UnverifiedCount
				total.addUnverifiedKey(key)
			}
			return
		}
		total.FailedKeyCount++
		if len(total.Errors) < DefaultFindingLimit {
			total.Errors = append(total.Errors, fmt.Sprintf("key=%q: %v", key.Name(), err))
		}
	})
}

func (s *trashScanner) restoreKey(key catalog.Key, undeletes bool, scope object.UndeleteScope) (result *removal.RestoreResult, err error) {
	m := s.Environment.Maps.Current()
	placement, _ := m.Locate(key)
	devices := slices.DeleteFunc(slices.Clone(placement.Current), func(id ring.DeviceID) bool { return !s.Environment.IsReachable(m, id) })
	err = rpc.Errorf(rpc.CodeUnavailable, "no device of partition=%v is reachable", placement.Partition)
	for index := 0; err != nil && index < min(len(devices), restoreAttemptCount); index++ {
		result, err = removal.Client{Environment: s.Environment, Node: m.FindDevice(devices[index]).Node}.RestoreInScope(key, undeletes, scope)
	}
	return result, err
}
