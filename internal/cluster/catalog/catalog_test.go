package catalog_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestSnapshotRoundTrip(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 12, SpareNodeCount: 1})
	m = catalogtest.StartReplacement(catalogtest.MarkLost(m, 3), ring.MakePartitionID(ring.Cold, 1), 4, 13)
	m = catalogtest.UpdateBucket(m, catalogtest.HotBucket, func(bucket *catalog.Bucket) { bucket.State = catalog.BucketDeleted })
	m, successor := catalogtest.AddBucket(m, catalogtest.Tenant, "hot", ring.Hot)
	encoded := m.Snapshot().Encode()
	decoded, err := catalog.DecodeSnapshot(encoded)
	if err != nil || !bytes.Equal(decoded.Snapshot().Encode(), encoded) {
		t.Fatalf("DecodeSnapshot gave a different Map or error=%v", err)
	}
	if id := decoded.FindBucketByName("hot").ID; id != successor {
		t.Errorf("the reused name has bucket_id=%d, expected %d", id, successor)
	}
	for length := range encoded {
		if _, err := catalog.DecodeSnapshot(encoded[:length]); err == nil {
			t.Fatalf("a snapshot truncated to length=%d was accepted", length)
		}
	}
	encoded[0]++
	if _, err := catalog.DecodeSnapshot(encoded); err == nil {
		t.Error("an unknown format version was accepted")
	}
}

func TestApplyLeavesSharedMapUnchanged(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{SpareNodeCount: 1})
	expected := m.Snapshot().Encode()
	var tasks sync.WaitGroup
	for index := range 4 {
		tasks.Go(func() {
			derived, tenant := catalogtest.AddTenant(m, fmt.Sprint("tenant-", index))
			derived, _ = catalogtest.AddBucket(derived, tenant, "derived", ring.Hot)
			catalogtest.StartReplacement(catalogtest.SetNodeDown(catalogtest.MarkLost(derived, 1), 2, true), 0, 0, 6)
		})
	}
	tasks.Wait()
	if !bytes.Equal(m.Snapshot().Encode(), expected) || m.FindBucketByName("derived") != nil {
		t.Error("Apply changed its receiver")
	}
}

func TestApplyRefusesInvalidDelta(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{})
	next := m.Revision + 1
	for name, delta := range map[string]catalog.Delta{
		"revision gap":          {Revision: next + 1},
		"nil entity":            {Revision: next, Buckets: []*catalog.Bucket{nil}},
		"node ID 0":             {Revision: next, Nodes: []*catalog.Node{{}}},
		"device without node":   {Revision: next, Devices: []*catalog.Device{{ID: 9, Node: 9}}},
		"repeated epoch":        {Revision: next, Epoch: 1},
		"second ring":           {Revision: next, Epoch: 2, NewRings: m.Rings[:1]},
		"change without a ring": {Revision: next, Epoch: 2, RingChanges: []catalog.RingChanges{{Policy: ring.Cold}}},
		"bucket without a ring": {Revision: next, Buckets: []*catalog.Bucket{{ID: 2, Policy: 7}}},
	} {
		if _, err := m.Apply(&delta); err == nil {
			t.Errorf("%s: Apply succeeded", name)
		}
	}
}

func TestRouteAndKeyChecks(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{SpareNodeCount: 1})
	key, unknownKey := catalog.MakeObjectKey(catalogtest.HotBucket, "a"), catalog.MakeObjectKey(99, "a")
	placement, err := m.Locate(key)
	if err != nil {
		t.Fatal(err)
	}
	route := m.MakeRoute(placement, placement.Current[0])
	otherPartition, newerRoute := route, route
	otherPartition.Partition ^= 1
	newerRoute.Revision++
	checkRoute := func(m *catalog.Map, route catalog.Route) error {
		_, err := m.CheckRoute(route)
		return err
	}
	movedAndBack := catalogtest.AbortMove(catalogtest.StartReplacement(m, route.Partition, 1, 6), route.Partition)
	restricted := catalogtest.UpdateBucket(m, catalogtest.HotBucket, func(*catalog.Bucket) {})
	access := catalog.Access{Tenant: catalogtest.Tenant, Revision: m.Revision}
	testCases := []struct {
		name     string
		err      error
		expected rpc.Code
	}{
		{"current route", checkRoute(m, route), 0},
		{"unlisted device", checkRoute(m, m.MakeRoute(placement, 6)), rpc.CodeInvalid},
		{"same list at a later epoch", checkRoute(movedAndBack, route), rpc.CodeStaleMap},
		{"object", m.CheckKey(route, key, access), 0},
		{"part", m.CheckKey(route, catalog.MakePartKey(key, catalog.UploadID{0xff}, 1), access), 0},
		{"malformed key", m.CheckKey(route, key+"x", access), rpc.CodeInvalid},
		{"other partition", m.CheckKey(otherPartition, key, access), rpc.CodeInvalid},
		{"unknown bucket", m.CheckKey(route, unknownKey, access), rpc.CodeInvalid},
		{"bucket of a newer revision", m.CheckKey(newerRoute, unknownKey, access), rpc.CodeStaleMap},
		{"access before a restriction", restricted.CheckKey(route, key, access), rpc.CodeStaleMap},
	}
	for _, testCase := range testCases {
		if rpc.GetCode(testCase.err) != testCase.expected {
			t.Errorf("%s: error = %v, expected code=%d", testCase.name, testCase.err, testCase.expected)
		}
	}
}

func TestValidateBucketName(t *testing.T) {
	for isValid, names := range map[bool][]string{
		true: {"abc", "a.b-c", "1.2.3", strings.Repeat("a", 63)},
		false: {
			"", "ab", strings.Repeat("a", 64), "Abc", ".internal", "a..b", "a.-b", "../abc", "a%2fb", "a/b", "abc\n",
			"a\x00b", "10.0.0.1", "xn--abc", "abc-s3alias",
		},
	} {
		for _, name := range names {
			if err := catalog.ValidateBucketName(name); (err == nil) != isValid {
				t.Errorf("ValidateBucketName(%q) = %v, expected valid=%t", name, err, isValid)
			}
		}
	}
}

func TestSettings(t *testing.T) {
	defaults := catalog.DefaultSettings()
	var parsed catalog.Settings
	for _, description := range defaults.Describe() {
		if err := parsed.Set(description.Name, description.Value); err != nil {
			t.Error(err)
		}
	}
	if parsed != defaults {
		t.Errorf("parsed = %+v, expected %+v", parsed, defaults)
	}
	for _, assignment := range []string{"purge-grace", "purge-grace=-1s", "move-limit=0", "unknown=1"} {
		if updated, err := defaults.WithAssignments([]string{"orphan-age=1s", assignment}); rpc.GetCode(err) != rpc.CodeInvalid ||
			updated.OrphanAge == time.Second {
			t.Errorf("assignment=%q: error = %v orphan_age=%v, expected a refusal without effect", assignment, err, updated.OrphanAge)
		}
	}
}

func TestAccessOlderThanTenantChangeIsRefused(t *testing.T) {
	m, key := catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}), catalog.MakeObjectKey(catalogtest.HotBucket, "key")
	m, tenant := catalogtest.AddTenant(m, "other")
	if err := m.CheckKey(catalog.Route{}, key, catalog.Access{
		Tenant: tenant, Revision: m.Revision - 1,
	}); rpc.GetCode(err) != rpc.CodeStaleMap {
		t.Errorf("error=%v, expected CodeStaleMap", err)
	}
}
