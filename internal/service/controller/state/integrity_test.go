package state_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"os"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

func TestDigestFollowsTheStateAndNotItsEncoding(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 6, 16)
	digests := map[uint64]bool{}
	for _, change := range []func(){
		func() {},
		func() { d.CreateBucket(1, "photos") },
		func() { d.ConfirmDevice(1, 1, 7) },
		func() { d.AdvanceTime(1e9) },
		func() { d.Execute(state.Command{Node: 1, AcquireLease: &controlapi.LeaseRequest{Name: "purger"}}, 0) },
	} {
		change()
		digest := d.Snapshot().Digest()
		d.Restart()
		if digests[digest] || d.Snapshot().Digest() != digest {
			t.Fatalf("step=%d: digest=%x repeats an earlier one, or differs after a restart", len(digests), digest)
		}
		digests[digest] = true
	}
}

func TestChainTellsForksApart(t *testing.T) {
	t.Parallel()
	first, second := statetest.NewDriver(t, 5, 16), statetest.NewDriver(t, 5, 16)
	common := first.Map()
	first.CreateBucket(1, "footage")
	second.CreateBucket(1, "scratch")
	forked := first.Map()
	_, delta, err := second.Apply(&state.Command{Administer: &controlapi.AdminChange{ResumeMoves: true}})
	testutil.RequireNoError(t, err)
	if _, err := forked.Apply(delta); err == nil {
		t.Error("a catalog accepted the delta of another history")
	}
	second.Execute(state.Command{Node: 1, Fork: &state.HeldCatalog{Revision: common.Revision, Hash: common.Hash()}}, 0)
	second.CreateBucket(1, "accepted")
	second.Execute(state.Command{Node: 1, Fork: &state.HeldCatalog{Revision: forked.Revision, Hash: forked.Hash()}}, 0)
	second.Restart()
	second.Administer(controlapi.AdminChange{ResumeMoves: true}, rpc.CodeUnavailable)

	for range catalog.ChainLength {
		first.Administer(controlapi.AdminChange{ResumeMoves: true}, 0)
	}
	if m := first.Map(); len(m.Snapshot().Hashes) != catalog.ChainLength || !m.Contains(common.Revision, common.Hash()) {
		t.Errorf("hash_count=%d, expected %d and that older revisions are accepted", len(m.Snapshot().Hashes), catalog.ChainLength)
	}
}

func TestTenantLimitsBoundTheCatalog(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 16, "tenant-bucket-limit=2", "tenant-catalog-bytes=2000")
	change := func(change controlapi.BucketChange, expected rpc.Code) {
		t.Helper()
		d.Execute(state.Command{ChangeBucket: &change}, expected)
		d.Restart()
	}
	configure := func(id catalog.BucketID, size int, expected rpc.Code) {
		t.Helper()
		revision := d.Map().FindBucket(id).Revision
		document := controlapi.BucketConfiguration{Bucket: id, IfRevision: revision, Name: "a", Document: make([]byte, size)}
		change(controlapi.BucketChange{Configure: &document}, expected)
	}
	deleteBucket := func(id catalog.BucketID) {
		for _, next := range []catalog.BucketState{catalog.BucketDeleting, catalog.BucketDeleted} {
			transition := controlapi.BucketTransition{Bucket: id, IfRevision: d.Map().FindBucket(id).Revision, State: next}
			change(controlapi.BucketChange{SetState: &transition}, 0)
		}
	}
	creation := controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: 1, Name: "third"}}
	first, second := d.CreateBucket(1, "first"), d.CreateBucket(1, "second")
	change(creation, rpc.CodeNoSpace)
	configure(d.CreateBucket(d.CreateTenant("other"), "other"), 1500, 0)
	configure(first, 1500, 0)
	configure(second, 500, rpc.CodeNoSpace)
	d.Administer(controlapi.AdminChange{ChangeSettings: []string{"tenant-catalog-bytes=1000"}}, 0)
	configure(first, 1400, 0)
	deleteBucket(first)
	configure(second, 500, 0)
	// The entries of deleted buckets stay in the catalog, so they count.
	deleteBucket(d.CreateBucket(1, "third"))
	change(creation, rpc.CodeNoSpace)
	d.Administer(controlapi.AdminChange{ChangeSettings: []string{"tenant-catalog-bytes=2000"}}, 0)
	change(creation, 0)
}

func TestKeyRevocationIsRepeatable(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 16)
	first := d.Administer(controlapi.AdminChange{RevokeAccessKey: "first"}, 0)
	d.Restart()
	repeated := d.Administer(controlapi.AdminChange{RevokeAccessKey: "first"}, 0)
	if !repeated.IsRestricting || repeated.Revision < first.Revision {
		t.Errorf("result=%+v, expected a wait for revision=%d", repeated, first.Revision)
	}
	d.Administer(controlapi.AdminChange{RevokeAccessKey: "mistyped"}, rpc.CodeNotFound)
}

func TestQueuedChangeOfRevokedAdministratorIsRefused(t *testing.T) {
	t.Parallel()
	d, identity := statetest.NewDriver(t, 5, 16), pki.NewIdentity(rpc.RoleAdmin).String()
	command := state.Command{Administrator: identity, Administer: &controlapi.AdminChange{RevokeIdentity: identity}}
	d.Execute(command, 0)
	d.Execute(command, rpc.CodeForbidden)
}

func TestMigrationKeepsTrippedBreakersAndEndsRebuildOrders(t *testing.T) {
	t.Parallel()
	var logs [][]struct{ Snapshot []byte }
	reader := testutil.MustSucceed(gzip.NewReader(bytes.NewReader(testutil.MustSucceed(os.ReadFile("../format1/testdata/logs.gob.gz")))))
	testutil.RequireNoError(t, gob.NewDecoder(reader).Decode(&logs))
	trippedCount := 0
	for _, entry := range logs[0] {
		if len(entry.Snapshot) == 0 {
			continue
		}
		var persistent struct {
			Breakers map[catalog.TenantID]struct{ IsTripped bool }
		}
		testutil.RequireNoError(t, gob.NewDecoder(bytes.NewReader(entry.Snapshot[1:])).Decode(&persistent))
		m := testutil.MustSucceed(state.Decode(entry.Snapshot)).Map()
		for tenant, breaker := range persistent.Breakers {
			if breaker.IsTripped {
				trippedCount++
			}
			if m.IsBreakerTripped(tenant) != breaker.IsTripped {
				t.Errorf("revision=%d tenant_id=%d: expected is_tripped=%t", m.Revision, tenant, breaker.IsTripped)
			}
		}
		for _, order := range m.RebuildOrders {
			if !order.IsFinished {
				t.Errorf("revision=%d has the open order %+v", m.Revision, order)
			}
		}
	}
	if trippedCount == 0 {
		t.Error("the recorded log trips no breaker")
	}
}
