//go:build browser

package console

import (
	"slices"
	"testing"

	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

func (m *mockConsole) setDocument(path string, document any) {
	m.update(func() { m.documents[path] = document })
}

func TestBrowserShowsAPartitionWithoutAQuorum(t *testing.T) {
	m, p := openMockConsole(t)
	partition := admin.Partition{Name: "hot/2", HasQuorum: true, PossibleLoss: register.LossAnyRecord, Current: []admin.Position{
		{Node: "node-1", Device: "disk0", IsVoter: true, VoterState: register.VoterLostData},
	}}
	m.setDocument("partition", describePartition(partition))
	p.submitForm("#partition-form", "hot/2")
	p.waitForText("#details", `Quorum\s+missing.*NO quorum is up with its data.*node-1/disk0 lost data`)

	partition.PossibleLoss = register.LossNone
	partition.Current = []admin.Position{{Node: "node-2", Device: "disk0", IsDown: true, IsAwaited: true}}
	m.setDocument("partition", describePartition(partition))
	p.waitForText("#details", `Quorum\s+missing.*WAITS for node-2/disk0.*down\s*awaited`)
}

func TestBrowserLocatesAColdClassKeyOfAHotBucket(t *testing.T) {
	m, p := openMockConsole(t)
	location := admin.ObjectLocation{
		Bucket: "hot", Key: "key", Policy: "hot", Partition: 3, ColdPartition: new(0), StorageClass: "GLACIER_IR", GetStatus: 200,
		GetAnswer: "OK", ExtentCount: 4, VerifiedCopyCount: 12, ExpectedCopyCount: 12, MissingCopies: []admin.StoredCopy{},
		RecordNodes: []string{"node-1"}, SilentNodes: []string{},
		Copies: []admin.StoredCopy{{Node: "node-1", FragmentIndex: new(0), State: "verified", ExtentCount: 3, ExpectedExtentCount: 3}},
	}
	m.setDocument("object", location)
	p.submitForm("#locate-form", "hot", "key")
	p.waitForText("#location", `complete: 12 of 12 fragments.*GLACIER_IR.*partition hot/3.*partition cold/0.*3 of 3`)

	location.Health, location.VerifiedCopyCount, location.ExpectedCopyCount = repair.Degraded, 1, 3
	m.setDocument("object", location)
	p.submitForm("#locate-form", "hot", "key")
	p.waitForText("#location", `degraded: 1 of 3 replicas`)

	m.setDocument("object", rpc.Errorf(rpc.CodeNotFound, `key="two  spaces" does not exist`))
	p.submitForm("#locate-form", "hot", "two  spaces")
	p.waitForText("#location", `two  spaces.*as of 2001-09-09`)
}

func TestBrowserStatesWhatTheRemovalLogOmits(t *testing.T) {
	m, p := openMockConsole(t)
	m.setDocument("removals/log", admin.RemovalLog{Entries: []admin.RemovalEntry{}, SilentNodes: []string{"node-1"}, UnsearchedBucketCount: 2})
	p.submitForm("#log-form")
	p.waitForText("#removal-log", "node-1 did not answer")
	p.waitForText("#log-summary", "as of 2001-09-09.*without the 2 oldest buckets")

	m.setDocument("removals/log", admin.RemovalLog{Entries: slices.Repeat([]admin.RemovalEntry{{}}, removalLogLimit), SilentNodes: []string{}})
	p.submitForm("#log-form")
	p.waitForText("#log-summary", "only the newest 100 entries")

	m.setDocument("removals/log", rpc.Errorf(rpc.CodeUnavailable, "no catalog"))
	p.submitForm("#log-form")
	p.waitForText("#removal-log", "no catalog")
	p.expectTrue(`document.querySelector("#log-summary").textContent === ""`)

	p.clickElement("#pause")
	m.pauseResults <- rpc.Errorf(rpc.CodeForbidden, "read-only")
	p.waitForText("#control-error", "was refused.*read-only")
}
