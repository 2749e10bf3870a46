package removal_test

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// setColdDevicesFull affects two primaries of the cold partition that hold no hot data. The 11 others satisfy the write rule.
func (c *testCluster) setColdDevicesFull(isFull bool) {
	hot, count := c.getPlacement(), 0
	for _, device := range c.Map().Rings[ring.Cold].Placement(0).BlobPrimaries() {
		if count < 2 && device != hot.Current[0] && device != hot.Current[1] && device != hot.Current[2] {
			c.Node(ring.NodeID(device)).Store.SetFull(isFull)
			count++
		}
	}
}

func TestTransitionWaitsForSpaceOnTwelveDevices(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), transitionSize, object.Attributes{})
	c.setColdDevicesFull(true)
	c.configureTransitions()
	c.startDaemons()
	counts := c.countRequests()
	c.World.RunFor(time.Minute)
	for method := range counts {
		requireEqual(c, "has_sent_"+method, strings.HasPrefix(method, "blob.put"), false)
	}
	c.setColdDevicesFull(false)
	c.waitUntil("the version is cold", func() bool { return c.listVersions(makeName(0))[0].StorageClass == lifecycle.GlacierIR })
}

func TestCopiesOfTransitionAreFreedIfDevicesFillMeanwhile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), transitionSize, object.Attributes{})
	c.configureTransitions()
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if strings.HasPrefix(method.Name, "blob.put") {
			c.Network.Intercept = nil
			c.setColdDevicesFull(true)
		}
		return 0, false
	}
	c.startDaemons()
	c.World.RunFor(30 * time.Second)
	requireEqual(c, "has_copied", c.Network.Intercept == nil, true)
	requireEqual(c, "copies", c.countCopies(), copyCounts{replicaCount: ring.Hot.CopyCount()})
	c.checkContents(1)
}

func TestCopiesOfTransitionWithUnknownOutcomeAreNotAbandoned(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), transitionSize, object.Attributes{})
	c.configureTransitions()
	key := catalog.MakeObjectKey(c.bucket, makeName(0))
	transition := callGateway(c, func() ([]*object.Transition, error) {
		read, err := c.gateway.Records.Read(key, register.ReadOptions{})
		if err != nil {
			return nil, err
		}
		return c.objects.PlanTransitions(key, read.Record)
	})[0]
	node := c.Node(c.getNodeID(0))
	objects := object.NewService(node.Environment, unansweredRecords{node.Records, key}, node.Blobs)
	c.requireNoError(c.runTask(node.Process, func() error {
		return objects.CopyTransition(transition, nil)
	}))
	err := c.runTask(node.Process, func() error { return objects.CommitTransition(transition, object.Permit{}) })
	requireEqual(c, "code", object.GetCode(err), object.CodeServiceUnavailable)
	requireEqual(c, "is_abandoned", objects.AbandonTransition(transition), false)
}

// unansweredRecords gives each commit to key an unknown outcome.
type unansweredRecords struct {
	object.Records
	key catalog.Key
}

func (r unansweredRecords) Commit(write register.Write, change register.Change) ([]byte, error) {
	if write.Key == r.key {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the coordinator did not answer")
	}
	return r.Records.Commit(write, change)
}

func TestFragmentsOfFailedWriteAreFreedWithoutRetention(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("checkpoint-interval=30s")
	c.startDaemons()
	input := object.PutInput{Target: c.makeTarget(makeName(0)), Payload: makeBadDigestPayload(), Attributes: infrequentAccess}
	c.requirePutError(input, object.CodeBadDigest)
	requireEqual(c, "has_fragments", c.countCopies().fragmentCount > 0, true)
	c.World.RunFor(20 * time.Second)
	requireEqual(c, "copies", c.countCopies(), copyCounts{})
}

func TestLogOfKeyIncludesItsAnchors(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("trash-retention=1s")
	for _, name := range []string{"key", "key-other"} {
		c.putVersion(name, 100, infrequentAccess)
		c.deleteObject(name)
	}
	c.startDaemons()
	c.waitForExtents(0, 0)
	query, entryCount := removal.LogQuery{Key: catalog.MakeObjectKey(c.bucket, "key"), Action: removal.ActionTrashed, Limit: 100}, 0
	for _, node := range c.Nodes {
		entryCount += len(callAsAdministrator(c, node.ID, func(client removal.Client) (*removal.LogPage, error) {
			return client.QueryLog(query)
		}).Entries)
	}
	requireEqual(c, "entry_count", entryCount, ring.Cold.CopyCount())
}
