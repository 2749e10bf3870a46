package removal_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/storage"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// makeRequest returns a valid request for every blob of a node.
func (c *testCluster) makeRequest(id ring.NodeID, job jobs.Name) *removal.Request {
	target := removal.Target{Device: ring.DeviceID(id), Partition: c.partition}
	token := c.requireCommand(state.Command{Node: id, AcquireLease: &controlapi.LeaseRequest{Name: "test"}}).LeaseToken
	for _, info := range c.listCopies(id) {
		target.Blobs = append(target.Blobs, blob.Name{Owner: info.Owner, ID: info.Header.ID})
	}
	return &removal.Request{
		Lease: controlapi.Lease{Node: id, Name: "test", Token: token}, Epoch: c.Map().Epoch, Revision: c.Map().Revision,
		Plan: removal.Plan{Job: job, Targets: []removal.Target{target}},
	}
}

func (c *testCluster) sendRequest(caller, id ring.NodeID, request *removal.Request) error {
	peer := c.replaceDaemon(caller)
	return c.runTask(peer.Process, func() error {
		_, err := removal.Client{Environment: peer.Environment, Node: id}.Remove(request)
		return err
	})
}

func (c *testCluster) requireRefusal(expectedText string) {
	c.t.Helper()
	c.World.RunFor(100 * time.Millisecond)
	entries := c.queryLog(removal.ActionRefused, "")
	if !slices.ContainsFunc(entries, func(entry removal.Entry) bool { return strings.Contains(entry.Detail, expectedText) }) {
		c.t.Fatalf("refusals=%+v, expected one that contains %q", entries, expectedText)
	}
	requireEqual(c, "has_counted_refusal", c.controller.Describe().RefusedRemovalCount > 0, true)
}

func (c *testCluster) applyAfterPermit(command state.Command) {
	c.onPermit = func(node *sim.Process) {
		if _, err := c.applyCommand(command); err != nil {
			c.t.Error(err)
		}
		node.Sleep(10 * time.Millisecond)
	}
}

// refusalCases invalidate a request that would otherwise remove data. Each key is part of the logged cause.
var refusalCases = map[string]func(c *testCluster, request *removal.Request, caller *ring.NodeID){
	"is not the daemon of": func(c *testCluster, _ *removal.Request, caller *ring.NodeID) { *caller = c.getNodeID(1) },
	"belongs to node_id": func(c *testCluster, r *removal.Request, _ *ring.NodeID) {
		r.Lease = c.makeRequest(c.getNodeID(1), "").Lease
	},
	"has no partition": func(c *testCluster, r *removal.Request, _ *ring.NodeID) {
		r.Plan.Targets[0].Device = c.getPlacement().Current[1]
	},
	"is superseded": func(c *testCluster, r *removal.Request, _ *ring.NodeID) { c.makeRequest(r.Lease.Node, "") },
	"has expired": func(c *testCluster, r *removal.Request, _ *ring.NodeID) {
		c.requireCommand(state.Command{Tick: &state.Tick{ExpiredLeases: []controlapi.Lease{r.Lease}}})
	},
	"request_epoch=1 differs": func(c *testCluster, _ *removal.Request, _ *ring.NodeID) {
		c.requireCommand(c.makeUnrelatedEpochCommand())
	},
	// The node is as stale as its daemon.
	"stale permit request": func(c *testCluster, _ *removal.Request, _ *ring.NodeID) {
		c.Publisher.MaxDelay = time.Hour
		c.requireCommand(c.makeUnrelatedEpochCommand())
	},
	"permit: removals are paused": func(c *testCluster, _ *removal.Request, _ *ring.NodeID) {
		c.applyAdminChange(controlapi.AdminChange{PauseRemovals: true})
	},
	"permit_epoch=1 differs": func(c *testCluster, _ *removal.Request, _ *ring.NodeID) {
		c.applyAfterPermit(c.makeUnrelatedEpochCommand())
	},
	"paused at revision": func(c *testCluster, _ *removal.Request, _ *ring.NodeID) {
		c.applyAfterPermit(state.Command{Administer: &controlapi.AdminChange{PauseRemovals: true}})
	},
	// The host is suspended, so its monotonic clock does not advance.
	"the permit lapsed 1h": func(c *testCluster, _ *removal.Request, _ *ring.NodeID) {
		c.onPermit = func(node *sim.Process) { node.AddSuspension(controlapi.PermitDuration + time.Hour) }
	},
	"the permit lapsed": func(c *testCluster, _ *removal.Request, _ *ring.NodeID) {
		c.onPermit = func(node *sim.Process) { node.Sleep(controlapi.PermitDuration) }
	},
}

// prepareRequest returns a request for job that removes data on the first primary.
func (c *testCluster) prepareRequest(job jobs.Name) *removal.Request {
	c.changeSettings("trash-retention=0s", "tombstone-retention=0s", "purge-grace=0s")
	c.putObjects(2)
	c.deleteObject(makeName(0))
	id, client, key := c.getNodeID(0), c.NewClient(rpc.RoleDaemon), catalog.MakeObjectKey(c.bucket, makeName(1))
	switch job {
	case removal.JobTrash:
		c.requireNoError(c.sendRequest(id, id, c.makeRequest(id, removal.JobGarbage)))
	case removal.JobRecords:
		c.requireNoError(c.runTask(client.Process, func() error { return client.TakeCheckpoint(c.partition) }))
	case removal.JobPurge:
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: c.bucket}})
	}
	request := c.makeRequest(id, job)
	record := callGateway(c, func() (register.ReadResult, error) { return c.gateway.Records.Read(key, register.ReadOptions{}) }).Record
	request.Plan.Versions = callGateway(c, func() ([]object.Removal, error) { return c.objects.PlanRemovals(key, record) })
	return request
}

// hasEffect sends request, and reports whether it changed a disk or purged a version.
func (c *testCluster) hasEffect(caller ring.NodeID, request *removal.Request) bool {
	before := c.readInventory()
	if err := c.sendRequest(caller, c.getNodeID(0), request); err != nil {
		c.t.Log(err)
	}
	return c.readInventory() != before || c.countTrashedVersions(object.PurgeVersion) > 0
}

func TestInvalidRequestsAreRefusedLoggedAndCounted(t *testing.T) {
	t.Parallel()
	for _, job := range []jobs.Name{removal.JobGarbage, removal.JobTrash, removal.JobRecords, removal.JobPurge} {
		runCase := func(name string, test func(c *testCluster, request *removal.Request, caller ring.NodeID)) {
			t.Run(string(job)+"/"+name, func(t *testing.T) {
				c := newTestCluster(t, 1, ring.Hot)
				test(c, c.prepareRequest(job), c.getNodeID(0))
			})
		}
		runCase("controller is required", func(c *testCluster, request *removal.Request, caller ring.NodeID) {
			for _, c.isControllerDown = range []bool{true, false} {
				requireEqual(c, "has_effect", c.hasEffect(caller, request), !c.isControllerDown)
			}
		})
		runCase("joint partition", func(c *testCluster, request *removal.Request, caller ring.NodeID) {
			current := c.getPlacement().Current
			c.requireCommand(c.makeEpochCommand(c.policy, current, swapPositions(current, 1, 2)))
			request.Epoch = c.Map().Epoch
			requireEqual(c, "has_effect", c.hasEffect(caller, request), false)
			c.requireRefusal("is moving")
		})
		for expectedText, invalidate := range refusalCases {
			if job == removal.JobPurge && expectedText == "has no partition" {
				continue
			}
			runCase(expectedText, func(c *testCluster, request *removal.Request, caller ring.NodeID) {
				invalidate(c, request, &caller)
				requireEqual(c, "has_effect", c.hasEffect(caller, request), false)
				c.requireRefusal(expectedText)
				requireEqual(c, "refused_removals", c.controller.Describe().RefusedRemovalCount, 1)
			})
		}
	}
}

func TestMisroutedRequestsAreRefused(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		request, id := c.prepareRequest(removal.JobPurge), c.getNodeID(0)
		c.applyAdminChange(controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: c.bucket}})
		requireEqual(c, "has_effect", c.hasEffect(id, request), false)
		c.requireRefusal("no purge of bucket_id=1 is due")

		for expectedText, misroute := range map[string]func(target *removal.Target){
			"belongs to partition":        func(target *removal.Target) { target.Partition = ring.MakePartitionID(1-c.policy, 0) },
			"bucket_id=99 does not exist": func(target *removal.Target) { target.Blobs[0].Owner = catalog.MakeObjectKey(99, "key") },
			"is not an object key":        func(target *removal.Target) { target.Blobs[0].Owner = "" },
		} {
			request = c.makeRequest(id, removal.JobGarbage)
			misroute(&request.Plan.Targets[0])
			requireEqual(c, "has_effect", c.hasEffect(id, request), false)
			c.requireRefusal(expectedText)
		}
		err := c.runTask(c.gateway.Process, func() error {
			_, err := removal.Client{Environment: c.gateway.Environment, Node: id}.Remove(request)
			return err
		})
		requireEqual(c, "code", rpc.GetCode(err), rpc.CodeForbidden)
		c.checkContents(2)
	})
}

func (c *testCluster) requireNoRemoval(id ring.NodeID, job jobs.Name) {
	c.t.Helper()
	request := c.makeRequest(id, job)
	before := c.readInventory()
	c.requireNoError(c.sendRequest(id, id, request))
	requireEqual(c, "inventory", c.readInventory(), before)
}

func TestPrimaryKeepsItsReferencedCopy(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(4)
		c.requireNoRemoval(c.getNodeID(1), removal.JobSurplusFragments)
	})
}

func TestHandoffKeepsItsCopyWhileAPrimaryIsEmpty(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		_, handoff := c.writeToHandoff()
		c.requireNoRemoval(handoff, removal.JobSurplusFragments)
		c.requireRefusal("not every primary confirms")
	})
}

func TestTrashedCopyIsRestoredIfItsReplacementIsCorrupt(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		primary, handoff := c.trashSurplusCopy()
		c.stopDaemons()
		c.requireNoRemoval(handoff, removal.JobTrash)
		c.changeSettings("trash-retention=0s")
		c.corruptCopy(primary)
		c.requireNoError(c.sendRequest(handoff, handoff, c.makeRequest(handoff, removal.JobTrash)))
		requireEqual(c, "is_live", c.listCopies(handoff)[0].IsLive(), true)
		requireEqual(c, "restored_count", len(c.queryLog(removal.ActionRestored, removal.ReasonSurplus)), 1)
		c.requireRefusal("replacing copies match")
	})
}

func TestCopyThatIsStoredAgainDuringItsRemovalStays(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		_, handoff := c.trashSurplusCopy()
		c.stopDaemons()
		c.changeSettings("trash-retention=0s")
		info, batch := c.listCopies(handoff)[0], &storage.Batch{}
		key := blob.Address{Partition: c.partition, Owner: info.Owner, CopyID: info.Header.CopyID()}.StorageKey()
		info.Header.TrashedAt = 0
		batch.SetBlobHeader(key, blob.EncodeHeader(key, &info.Header))
		var commitErr error
		c.onPermit = func(node *sim.Process) { commitErr = storage.CommitAndWait(node, c.Node(handoff).Store, batch) }
		c.requireNoError(c.sendRequest(handoff, handoff, c.makeRequest(handoff, removal.JobTrash)))
		c.requireNoError(commitErr)
		requireEqual(c, "copy_count", len(c.listCopies(handoff)), 1)
	})
}

func TestPausedDaemonIsRefusedAfterItsNodeBecomesPrimary(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		_, handoff := c.writeToHandoff()
		c.removalDelay = 5 * time.Second
		c.startDaemons()
		c.waitUntil("the daemon has a plan", func() bool {
			status := callAsAdministrator(c, handoff, func(client removal.Client) (*jobs.NodeStatus, error) {
				return jobs.Client(client).GetStatus()
			}).Daemon
			return status.Epoch == 1 && slices.ContainsFunc(status.Jobs, func(job jobs.JobStatus) bool {
				return job.PlannedCount > 0 && strings.HasPrefix(job.Job, "surplus")
			})
		})
		c.daemons[handoff].Pause()
		c.movePartition(swapPositions(c.getPlacement().Current, 1, c.policy.CopyCount()))
		c.daemons[handoff].Resume()
		c.requireRefusal("request_epoch=1 differs from ring_epoch=3")
		c.World.RunFor(30 * time.Second)
		requireEqual(c, "is_live", c.listCopies(handoff)[0].IsLive(), true)
	})
}
