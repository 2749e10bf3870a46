package scrub

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const (
	testPeriod    = 2 * time.Minute
	testBlobSize  = 1 << 20
	testBlobCount = 256
)

// auditFixture is the Audit of node 1, which holds too much to be read at the minimum rate within testPeriod.
type auditFixture struct {
	*registertest.Cluster
	t     *testing.T
	audit *Audit
	// cost is that of all steps.
	cost int
}

func newAuditFixture(t *testing.T) *auditFixture {
	f := &auditFixture{t: t}
	f.Cluster = registertest.NewCluster(registertest.Options{
		Catalog: catalogtest.Options{PartitionCount: 64, Settings: []string{"checkpoint-interval=1s", "audit-period=" + testPeriod.String()}},
		OnStart: func(node *registertest.Node) {
			if node.ID == 1 {
				disks := []register.Disk{node.Disk}
				f.audit = AddJob(testutil.MustSucceed(removal.NewServer(removal.Dependencies{
					Environment: node.Environment, Jobs: jobs.NewServer(node.Environment, node.ID, nil),
				}, disks)), disks)
			}
		},
	})
	t.Cleanup(f.Close)
	client, contents := f.NewClient(rpc.RoleGateway), make([]byte, testBlobSize)
	client.Process.Run(time.Hour, func() {
		for index := 0; f.Node(1).Store.Status().UsedBytes < testBlobCount*testBlobSize; index++ {
			key := catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index))
			if placement, _ := f.Map().Locate(key); slices.Contains(placement.BlobPrimaries(), 1) {
				testutil.MustSucceed(client.Blobs.StoreBytes(key, blob.ID{1, byte(index), byte(index >> 8)}, blob.Origin{}, contents))
			}
		}
	})
	return f
}

// runFor plays the daemon.
func (f *auditFixture) runFor(duration time.Duration) {
	f.Node(1).Process.Run(time.Hour, func() {
		runtime := f.audit.Runtime
		for end := runtime.Now().Add(duration); runtime.Now().Before(end); runtime.Sleep(100 * time.Millisecond) {
			if f.audit.IsDue(f.Map()) {
				f.cost += testutil.MustSucceed(f.audit.RunStep(f.Map()))
			}
		}
	})
}

func (f *auditFixture) requireStatus(expectedFinished, expectedOverdue bool) {
	f.t.Helper()
	if finishedAt, isOverdue := f.audit.DescribeDisk(f.Node(1).Disk.ID); (finishedAt != 0) != expectedFinished ||
		isOverdue != expectedOverdue {
		f.t.Fatalf("finished_at=%d overdue=%v cost=%d, expected finished=%v overdue=%v", finishedAt, isOverdue, f.cost,
			expectedFinished, expectedOverdue)
	}
}

func TestAuditIsSpreadOverItsPeriodAndContinuesAfterRestart(t *testing.T) {
	f := newAuditFixture(t)
	f.runFor(testPeriod * 3 / 8)
	if share := float64(f.cost) / (testBlobCount * testBlobSize); share < 0.4 || share > 0.6 {
		t.Fatalf("read_share=%.2f, expected half", share)
	}
	f.Restart(1)
	f.runFor(testPeriod * 5 / 16)
	f.requireStatus(false, false)
	f.runFor(testPeriod * 2 / 16)
	f.requireStatus(true, false)
	if share := float64(f.cost) / (testBlobCount * testBlobSize); share < 1 || share > 1.15 {
		t.Errorf("read_share=%.2f, expected one pass", share)
	}
}

func TestOverdueAuditIsReportedAcrossRestartsUntilItEnds(t *testing.T) {
	f := newAuditFixture(t)
	f.World.RunFor(testPeriod / 2)
	f.Restart(1)
	f.requireStatus(false, false)
	f.World.RunFor(testPeriod / 2)
	f.requireStatus(false, true)
	f.runFor(testPeriod / 4)
	f.requireStatus(true, false)
	f.World.RunFor(testPeriod + time.Second)
	f.Restart(1)
	f.requireStatus(true, true)
}
