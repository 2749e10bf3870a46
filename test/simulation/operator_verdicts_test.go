package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

const statusInterval = 300 * time.Millisecond

// observer runs `ringstore status` and `ringstore node progress` all the time, and compares every verdict
// of safety with the disks.
type observer struct {
	*cluster
	// report answers the request with the number answeredCount. safeCount is that of the latest safe one.
	report                                 *admin.Report
	requestCount, answeredCount, safeCount int
	// changeCount rises with each loss of a disk and each change by the operator. A verdict that overlaps one is void.
	changeCount int
	// isChanging holds while a command of the operator is in progress.
	isChanging bool
	// since is the time of the latest change, on the clock of the administrator.
	since     time.Time
	isStopped bool
}

func startObserver(c *cluster) *observer {
	o := &observer{cluster: c, since: c.admin.Now()}
	c.admin.Go(func() {
		for !o.isStopped {
			o.requestReport()
			c.admin.Sleep(sched.Jitter(c.admin, statusInterval))
		}
	})
	return o
}

// recordChange voids the verdicts in progress. Like a new command, the next needs newer heartbeats.
func (o *observer) recordChange() {
	o.changeCount++
	o.since = o.admin.Now()
}

// fetchStatus runs in a task. It returns nil unless the controllers answer and the catalog of o.admin is as new.
func (o *observer) fetchStatus(since time.Time) *controlapi.Status {
	maxAge := o.admin.Now().Sub(since)
	status, err := o.admin.controller.GetStatus()
	if err != nil {
		return nil
	}
	admin.DiscardOldHeartbeats(status, maxAge)
	o.admin.RequestRevision(status.Revision, rpc.Peer{})
	if !waitUntil(o.admin, 5*time.Second, func() bool { return o.admin.current.Revision >= status.Revision }) {
		return nil
	}
	return status
}

func (o *observer) requestReport() {
	o.requestCount++
	changeCount := o.changeCount
	status := o.fetchStatus(o.since)
	if status == nil {
		return
	}
	report := admin.BuildReport(o.admin.getEnvironment(), status)
	if changeCount != o.changeCount || o.isChanging || o.isStopped {
		return
	}
	o.report, o.answeredCount = report, o.requestCount
	o.Tracef("status health=%v findings=%v", report.Health, report.Findings)
	if o.disks.isSuspended {
		return
	}
	o.checkProgressVerdicts()
	if report.Health == admin.HealthOK {
		o.safeCount = o.requestCount
		o.Counts["verdict.safe"]++
		if err := o.disks.checkCopies(0, false); err != nil {
			o.reportViolation("status says ok, but %w", err)
		}
	}
}

// expectSafeReport returns a check that passes once a request that begins after this call has had a safe report.
func (o *observer) expectSafeReport() func() error {
	requestCount := o.requestCount
	return func() error {
		switch {
		case o.safeCount > requestCount:
			return nil
		case o.report == nil:
			return errors.New("status has not answered")
		}
		return fmt.Errorf("status says health=%v findings=%v", o.report.Health, o.report.Findings)
	}
}

func isSafeToDetach(progress admin.Progress) bool {
	return progress.IsDone && strings.Contains(progress.Message, "safe to detach")
}

// checkProgressVerdicts applies each verdict to the host that an operator would find under the name.
func (o *observer) checkProgressVerdicts() {
	m := o.getMap()
	for _, h := range o.hosts {
		name := m.FindNode(h.id).Name
		progress, err := admin.DescribeProgress(o.report.Status, name)
		if err != nil || h.isDestroyed || m.FindNodeByName(name).ID != h.id {
			continue
		}
		var released deviceSet
		for _, d := range h.attached {
			if progress.IsSafeToSwitchOff || isSafeToDetach(progress) && m.FindDevice(d.device).IsRemoved {
				released |= makeDeviceSet(d.device)
			}
		}
		if err := o.checkRelease(released); err != nil {
			o.reportViolation("node progress says %q, but %w", progress.Message, err)
		}
	}
}

// checkRelease requires that the cluster needs nothing of devices.
func (c *cluster) checkRelease(devices deviceSet) error {
	if devices == 0 {
		return nil
	}
	if index := slices.IndexFunc(devices.listDevices(), c.isListed); index >= 0 {
		return fmt.Errorf("device=%d is on a list", devices.listDevices()[index])
	}
	return c.disks.checkCopies(devices, true)
}

// findNodes returns the IDs of the nodes of devices, in the same representation.
func (c *cluster) findNodes(devices deviceSet) (nodes deviceSet) {
	for _, device := range devices.listDevices() {
		nodes |= 1 << c.devices[device-1].owner.id
	}
	return nodes
}

// checkCopies requires that everything chosen survives the loss of any two nodes, without the devices in excluded.
// A cold blob that has had all of its fragments must survive four. With countsCredit, destroyed copies count.
func (o *diskOracle) checkCopies(excluded deviceSet, countsCredit bool) error {
	listHolders := func(f *storedFragment) deviceSet {
		if countsCredit {
			return o.findNodes(f.live&^excluded | f.credited)
		}
		return o.findNodes(f.live &^ excluded)
	}
	for _, k := range o.keyList {
		if o.isBucketFinished(k.key) {
			continue
		}
		if err := o.checkRecordCopies(k, excluded, countsCredit); err != nil {
			return err
		}
		for _, b := range k.blobs {
			if !b.isReferenced {
				continue
			}
			o.withdrawCredit(b)
			for _, e := range b.extents {
				expected := blob.CountDataFragments(o.options.policy) + e.getLossTolerance()
				if count := e.matchCopies(listHolders); count < expected {
					return fmt.Errorf("a blob has copies on node_count=%d without devices=%v, expected %d: %v", count, excluded, expected, b)
				}
			}
		}
	}
	return nil
}

func (o *diskOracle) checkRecordCopies(k *storedKey, excluded deviceSet, countsCredit bool) error {
	if !k.chosen.IsLive() {
		return nil
	}
	var holders deviceSet
	for _, d := range o.devices {
		isHeld := !k.held[d.device].Less(k.chosen.Version) && !excluded.contains(d.device)
		if isHeld || countsCredit && !k.credited[d.device].Less(k.chosen.Version) {
			holders |= makeDeviceSet(d.device)
		}
	}
	expected := o.options.policy.QuorumSize()
	if k.key.Kind() == catalog.KindIndex {
		expected = ring.Hot.QuorumSize()
	}
	if o.findNodes(holders).countDevices() < expected {
		return fmt.Errorf("key=%v version=%v is on devices=%v, expected node_count=%d", k.key, k.chosen.Version, holders, expected)
	}
	return nil
}
