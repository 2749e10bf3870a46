package cluster_test

import (
	"context"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

func (h *harness) waitUntil(description string, isDone func() bool) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	if err := admin.PollUntil(ctx, 200*time.Millisecond, func() (bool, error) { return isDone(), nil }); err != nil {
		daemons, _ := h.Admin.ListDaemons(h.t.Context())
		h.t.Fatalf("wait until %s: %v\n%+v", description, err, daemons)
	}
}

func (h *harness) waitForLogEntry(action removal.Action, reason removal.Reason) {
	h.t.Helper()
	h.waitUntil("the log has action="+string(action)+" reason="+string(reason), func() bool {
		log, err := h.Admin.QueryRemovalLog(h.t.Context(), admin.RemovalQuery{Action: action, Reason: reason, Limit: 1})
		h.requireNoError(err)
		return len(log.Entries) > 0
	})
}

func TestRemovalsWithShortRetentionsLoseNothingUnderLoad(t *testing.T) {
	t.Parallel()
	settings := []string{"checkpoint-interval=500ms", "trash-retention=1s", "tombstone-retention=1s"}
	h := startHarness(t, devcluster.Options{Settings: settings}, func(options *bench.Options) { options.Workload = "get=4,put=4,delete=2" })
	node := h.Nodes()[0]
	h.runLoad(node.Kill)
	h.runLoad(node.Start)
	h.waitForLogEntry(removal.ActionRemoved, removal.ReasonGarbage)
	h.runLoad(nil)
	for _, reason := range []removal.Reason{
		removal.ReasonSurplus, removal.Reason(register.ReasonSurplus), removal.Reason(register.ReasonTombstone),
	} {
		h.waitForLogEntry(removal.ActionRemoved, reason)
	}
	h.waitUntil("every object is on its primaries", func() bool {
		result, err := h.Admin.VerifyObjects(t.Context(), admin.VerifyOptions{FindingLimit: admin.DefaultFindingLimit})
		h.requireNoError(err)
		if result.LostObjectCount > 0 {
			t.Fatalf("verification found lost objects: %+v", result)
		}
		return result.DegradedObjectCount+result.MisplacedObjectCount+result.UnavailableObjectCount == 0
	})
	h.verifyObjects()
}

func TestBreakerStopsPurgeAndRestoreReturnsEveryObject(t *testing.T) {
	t.Parallel()
	const breakerMinimum = 300
	settings := []string{"checkpoint-interval=500ms", "purge-grace=0s", "cluster-breaker-minimum=300"}
	h := startHarness(t, devcluster.Options{Settings: settings}, nil)
	m, err := h.Admin.FetchMap(t.Context())
	h.requireNoError(err)
	administerBuckets := func(makeChange func(*controlapi.PurgeSelector) controlapi.AdminChange) {
		for bucket := range m.AllBuckets() {
			_, err := h.Admin.Administer(makeChange(&controlapi.PurgeSelector{Bucket: bucket.ID}))
			h.requireNoError(err)
		}
	}
	makeOrder := func(selector *controlapi.PurgeSelector) controlapi.AdminChange {
		return controlapi.AdminChange{OrderPurge: selector}
	}
	administerBuckets(makeOrder)
	h.waitUntil("the breaker trips", func() bool {
		removals, err := h.Admin.GetRemovals(t.Context())
		h.requireNoError(err)
		return removals.IsClusterBreakerTripped
	})
	h.waitForLogEntry(removal.ActionTrashed, "")
	administerBuckets(func(selector *controlapi.PurgeSelector) controlapi.AdminChange {
		return controlapi.AdminChange{CancelPurge: selector}
	})
	restoredCount := 0
	for bucket := range m.AllBuckets() {
		result, err := h.Admin.RestoreTrash(t.Context(), admin.TrashSelector{Bucket: bucket.Name}, false, func(int, int) {})
		h.requireNoError(err)
		if result.FailedKeyCount > 0 {
			t.Fatalf("restore failed: %+v", result)
		}
		restoredCount += result.RestoredCount
	}
	if restoredCount == 0 || restoredCount > breakerMinimum {
		t.Fatalf("restored_count=%d, expected 1 to %d", restoredCount, breakerMinimum)
	}
	h.verifyObjects()

	h.requireNoError(h.Admin.ResetBreaker(t.Context(), "", 1000))
	_, err = h.Admin.Administer(controlapi.AdminChange{ChangeSettings: []string{"trash-retention=1s"}})
	h.requireNoError(err)
	administerBuckets(makeOrder)
	for bucket := range m.AllBuckets() {
		h.waitUntil("the purge finishes", func() bool {
			latest, err := h.Admin.FetchMap(t.Context())
			h.requireNoError(err)
			return latest.FindBucket(bucket.ID).State == catalog.BucketPurged
		})
	}
}

func TestOverwritesContinueOnFullDisksWithDefaultSettings(t *testing.T) {
	t.Parallel()
	const capacityBytes, objectSize, nodeCount = 128 << 20, 64 << 10, 5
	limitCapacity := func(_ string, file config.File) {
		if node, isNode := file.(*config.Node); isNode {
			node.Devices[0].CapacityBytes = capacityBytes
		}
	}
	h := startHarness(t, devcluster.Options{NodeCount: nodeCount, EditConfig: limitCapacity}, func(options *bench.Options) {
		options.Workload, options.Sizes, options.ColdShare, options.OperationCount = "put", "64KiB", 0, 500
	})
	// A full device refuses writes until its trash is emptied.
	remainingCount := int64(2 * nodeCount * capacityBytes / objectSize / ring.Hot.CopyCount())
	h.waitUntil("twice the capacity is written", func() bool {
		report, err := h.generator.Run(t.Context())
		h.requireNoError(err)
		remainingCount -= report.Total.SuccessCount
		return remainingCount <= 0
	})
	h.verifyObjects()
}
