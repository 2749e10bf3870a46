package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/diskcheck"
)

// witnesses are objects that no client changes. A write makes repair look at a key again, which hides a missed copy.
type witnesses struct {
	keys []catalog.Key
	// wasComplete holds the keys that have had all of their copies. A cold PUT may be acknowledged with fewer.
	wasComplete map[catalog.Key]bool
}

func (w *witnesses) addFixture(f *fixture) {
	for _, o := range f.objects {
		w.keys = append(w.keys, o.key)
	}
}

// planWitnesses returns new witnesses, which the caller must write before the next verdict.
func (o *operator) planWitnesses(buckets ...string) (*fixture, error) {
	f, err := o.planFixture(o.gateways, buckets, o.makeName("witness")+"/", o.getObjectCount()/8, func(ring.Placement) bool { return true })
	if err == nil {
		o.witnesses.addFixture(f)
	}
	return f, err
}

func (o *operator) addWitnesses() error {
	f, err := o.planWitnesses(defaultBuckets...)
	if err != nil {
		return err
	}
	return f.putObjects()
}

// statusDocument is the output of `ringstore status --json`.
type statusDocument struct {
	controlapi.Status
	Health   string
	Findings []struct{ Code, Message string }
}

func (s *statusDocument) hasFinding(code string) bool {
	return slices.ContainsFunc(s.Findings, func(finding struct{ Code, Message string }) bool { return finding.Code == code })
}

// waitForDocument polls `ringstore status` until isExpected holds.
func (o *operator) waitForDocument(condition string, isExpected func(*statusDocument) bool) (status statusDocument, err error) {
	err = o.waitUntil(condition, func() error {
		status = statusDocument{}
		if err := o.query(&status, "status"); err != nil {
			return err
		}
		if !isExpected(&status) {
			return fmt.Errorf("health=%s findings=%v", status.Health, status.Findings)
		}
		return nil
	})
	return status, err
}

// waitUntilSafe is `ringstore status --wait`.
func (o *operator) waitUntilSafe() error {
	if _, err := o.waitForDocument("the health is ok", func(status *statusDocument) bool { return status.Health == "ok" }); err != nil {
		return err
	}
	return o.checkVerdict("the health is ok")
}

// checkVerdict pauses all nodes at once, and requires that every witness survives the loss of any two of them.
// One that has had all 12 fragments must survive four.
func (o *operator) checkVerdict(verdict string) error {
	if len(o.witnesses.keys) == 0 {
		return nil
	}
	hosts := o.listHosts()
	running := slices.DeleteFunc(o.cluster.Nodes(), func(p *devcluster.Process) bool { return !p.IsRunning() })
	pauseErr := planEach((*devcluster.Process).Pause, running...)()
	time.Sleep(pauseDelay)
	disks, err := collectDisks(hosts, stoppedDiskConcurrency, o.readDisks)
	if err := errors.Join(pauseErr, err, planEach((*devcluster.Process).Resume, running...)()); err != nil {
		return err
	}
	o.addCount("verdicts_checked_on_disk", 1)
	o.witnesses.checkDisks(o.getMap(), disks, func(detail string) { o.addViolation("false-verdict", verdict+", but "+detail) })
	return o.checkViolations()
}

func (w *witnesses) checkDisks(m *catalog.Map, disks []*diskcheck.Disk, report func(detail string)) {
	copies, recordHolders := map[catalog.Key]map[blob.ID][]diskcheck.Copy{}, map[catalog.Key]map[ring.NodeID]bool{}
	for _, key := range w.keys {
		copies[key], recordHolders[key] = map[blob.ID][]diskcheck.Copy{}, map[ring.NodeID]bool{}
	}
	for _, d := range disks {
		node := m.FindDevice(d.ID).Node
		for _, stored := range d.Copies {
			if blobs := copies[stored.Owner]; blobs != nil {
				// The devices of one node count as one.
				stored.Device = ring.DeviceID(node)
				blobs[stored.Blob] = append(blobs[stored.Blob], stored)
			}
		}
		for _, entry := range d.Records {
			if holders := recordHolders[entry.Key]; holders != nil && entry.Record.IsLive() {
				holders[node] = true
			}
		}
	}
	if w.wasComplete == nil {
		w.wasComplete = map[catalog.Key]bool{}
	}
	for _, key := range w.keys {
		policy, count := m.FindBucket(key.Bucket()).Policy, 0
		for _, stored := range copies[key] {
			count = max(count, diskcheck.CountRedundancy(stored))
		}
		expected := blob.CountDataFragments(policy) + faultyNodeCount
		if w.wasComplete[key] || count >= policy.CopyCount() {
			expected, w.wasComplete[key] = policy.CopyCount(), true
		}
		if count < expected {
			report(fmt.Sprintf("key=%v has copies on node_count=%d, expected %d", key, count, expected))
		} else if count := len(recordHolders[key]); count < policy.QuorumSize() {
			report(fmt.Sprintf("key=%v has records on node_count=%d, expected %d", key, count, policy.QuorumSize()))
		}
	}
}
