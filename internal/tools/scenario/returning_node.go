package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/removal"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/history"
)

const (
	probeInterval    = 10 * time.Millisecond
	probeTimeout     = 5 * time.Second
	probesPerListing = 50
	// minScaledBreakerLimit exceeds the orphans of the writes that the faults interrupt.
	minScaledBreakerLimit = 150
)

// shortRetentions makes every kind of removal happen within seconds.
var shortRetentions = []string{"tombstone-retention=1s", "trash-retention=2s"}

// ReturningNode brings back a node whose objects were deleted, after their tombstones were reclaimed.
var ReturningNode = &Scenario{
	Name: "returning-node", Summary: "Bring back a node whose objects were deleted and whose tombstones are reclaimed",
	DefaultNodeCount: FullNodeCount,
	spareNodeCount:   1,
	injectFaults: func(r *run) error {
		hosts := r.shuffleHosts()
		restored, killed, paused := hosts[0], hosts[1], hosts[2]
		var image string
		saveImage := func() (err error) {
			image, err = r.saveDiskImage(restored)
			return err
		}
		absences := []*absence{
			{host: restored, name: "old-disk-image", begin: saveImage, end: func() error { return restoreDiskImage(restored, image) }},
			{host: killed, name: "restarted", leavesRing: true, begin: killed.node.Kill, end: killed.node.Start},
			{
				host: paused, name: "resumed", leavesRing: true,
				begin: func() error { return errors.Join(paused.node.Pause(), paused.daemon.Pause()) },
				end:   func() error { return errors.Join(paused.node.Resume(), paused.daemon.Resume()) },
			},
		}
		// The limit scales with the object count, so that every run reaches the pacing. At fullObjectCount it is the default.
		breakerSetting := fmt.Sprint("tenant-breaker-minimum=", max(r.getObjectCount()/4, minScaledBreakerLimit))
		err := r.changeSettings(append([]string{breakerSetting}, shortRetentions...)...)
		for _, a := range absences {
			a.run = r
			if err == nil {
				err = r.runSteps(a.writeObjects, a.begin, a.waitUntilOut, a.deleteObjects, a.returnUnderProbes)
			}
		}
		return err
	},
}

// absence is one way in which a node misses the deletion of its objects.
type absence struct {
	*run
	host host
	name string
	// leavesRing means that the node is down, and must be moved out before a checkpoint can pass it.
	leavesRing   bool
	begin, end   func() error
	fixture      *fixture
	hasAllowance bool
}

func (a *absence) writeObjects() (err error) {
	if a.fixture, err = a.writeFixture(a.listOtherGateways(a.host), defaultBuckets, a.name+"/", a.getObjectCount(),
		a.host.id); err != nil {
		return err
	}
	count := len(a.fixture.objects)
	a.addCount("stale_objects", count)
	a.logEvent("%s: wrote %d objects to %s", a.name, count, a.host.node.Name)
	return a.waitForHoldings("the node holds every object", []host{a.host}, func(held holdings) bool {
		return held.recordCount == count && held.copyCount >= count
	})
}

func (a *absence) waitForHoldings(condition string, hosts []host, isExpected func(holdings) bool) error {
	return a.waitUntil(condition, func() error {
		for ; len(hosts) > 0; hosts = hosts[1:] {
			startedAt := time.Now()
			if held, err := a.fixture.readHoldings(hosts[0]); err != nil || !isExpected(held) {
				// The node was paused during the read, and needs time to make progress.
				sched.SleepContext(a.ctx, 4*time.Since(startedAt))
				return errors.Join(err, fmt.Errorf("%s has record_count=%d copy_count=%d", hosts[0].node.Name, held.recordCount, held.copyCount))
			}
		}
		return nil
	})
}

// waitUntilOut shortens node-out-after only until the controllers have applied it to the absent node.
func (a *absence) waitUntilOut() error {
	if !a.leavesRing {
		return nil
	}
	previous := a.getMap().Settings.NodeOutAfter
	return a.runSteps(func() error { return a.changeSettings("node-out-after=2s") }, func() error {
		return a.waitForStatus("the node is out", 0, func(*controlapi.Status) bool { return a.getMap().FindDevice(a.host.device).IsOut })
	}, func() error { return a.changeSettings("node-out-after=" + previous.String()) })
}

func (a *absence) deleteObjects() error {
	if err := a.fixture.deleteObjects(); err != nil {
		return err
	}
	a.logEvent("%s: deleted them, unknown to the disk that will return", a.name)
	return a.fixture.waitForListing(0)
}

// returnUnderProbes reads and lists the deleted objects all the time, through the returning node and through the others.
func (a *absence) returnUnderProbes() error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	for _, gateways := range []history.Gateways{{a.gateways[a.host.index]}, a.fixture.gateways} {
		probes.Go(func() { a.sendProbes(ctx, gateways) })
	}
	return a.runSteps(a.waitForReclaim, a.end, a.waitUntilReady, a.waitUntilBack, a.readDeletedObjects, a.waitForCollection)
}

func (a *absence) sendProbes(ctx context.Context, gateways history.Gateways) {
	for index := 0; sched.SleepContext(ctx, probeInterval); index++ {
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		// A request that fails revives nothing.
		if index%probesPerListing != 0 {
			_ = a.checkDeleted(attempt, gateways[rand.IntN(len(gateways))], a.fixture.objects[rand.IntN(len(a.fixture.objects))])
		} else if count, err := a.fixture.countListed(attempt, gateways); count > 0 {
			a.addViolation("revived-object", fmt.Sprintf("a listing of prefix=%s has deleted_object_count=%d", a.fixture.prefix, count))
		} else if err == nil {
			a.addCount("listings_of_deleted_objects", 1)
		}
		cancel()
	}
}

func (a *absence) checkDeleted(ctx context.Context, client *s3.Client, o fixtureObject) error {
	body, err := o.readBody(ctx, client)
	isFound := body != nil
	if err != nil {
		// A revived record whose bytes are gone fails a GET, but not a HEAD.
		if _, headErr := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &o.bucket, Key: &o.name}); headErr != nil {
			return err
		}
		isFound = true
	}
	a.addCount("reads_of_deleted_objects", 1)
	if isFound {
		a.addViolation("revived-object", fmt.Sprintf("bucket=%s key=%s exists after its DELETE", o.bucket, o.name))
	}
	return nil
}

func (a *absence) waitForReclaim() error {
	hosts := a.listHosts()
	if a.leavesRing {
		hosts = excludeHosts(hosts, a.host)
	}
	return a.runSteps(a.waitForMoves, func() error {
		return a.waitForHoldings("the tombstones are reclaimed", hosts, func(held holdings) bool { return held.recordCount == 0 })
	}, func() error {
		a.logEvent("%s: none of %d disks holds a tombstone or record of them; %s returns", a.name, len(hosts), a.host.node.Name)
		return nil
	})
}

func (a *absence) waitUntilBack() error {
	return a.waitForStatus("the node has its partitions", time.Second, func(status *controlapi.Status) bool {
		return !a.getMap().FindDevice(a.host.device).IsOut && status.MovingPartitionCount == 0
	})
}

func (a *absence) readDeletedObjects() error {
	a.logEvent("%s: %s has its share of the partitions; reading every deleted key", a.name, a.host.node.Name)
	return a.fixture.sendRequests(a.checkDeleted)
}

// checkBreakers reports a tripped breaker as a violation. Only once the node's log shows that the collection is paced,
// and so would take hours, it grants an allowance for the rest.
func (a *absence) checkBreakers() error {
	if tripped := a.getMap().ListTrippedBreakers(); len(tripped) > 0 {
		a.addViolation("tripped-breaker", fmt.Sprintf("the returning node has tripped the breakers of tenant_ids=%v", tripped))
	}
	if a.hasAllowance {
		return nil
	}
	page, err := removal.Client(a.makeJobsClient(a.host)).QueryLog(removal.LogQuery{Action: removal.ActionRefused, Limit: removal.MaxLogLimit})
	if err != nil || !slices.ContainsFunc(page.Entries, func(entry removal.Entry) bool {
		return strings.Contains(entry.Detail, controlapi.PacingMessage)
	}) {
		return err
	}
	if err := a.cluster.Admin.ResetBreaker(a.ctx, devcluster.TenantName, int64(4*len(a.fixture.objects))); err != nil {
		return err
	}
	a.hasAllowance = true
	a.addCount("paced_collections", 1)
	a.logEvent("%s: the collection is paced; an allowance lets it finish at once", a.name)
	return nil
}

func (a *absence) waitForCollection() error {
	return a.runSteps(func() error {
		return a.waitForHoldings("the stale bytes are collected", []host{a.host}, func(held holdings) bool {
			return a.checkBreakers() == nil && held.recordCount+held.copyCount == 0
		})
	}, func() error {
		a.addCount("collected_objects", len(a.fixture.objects))
		a.logEvent("%s: the disk of %s holds no record or copy of them", a.name, a.host.node.Name)
		return nil
	})
}
