package removal_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/repair"
	"ringstore/internal/testing/testutil"
)

var coldPartition = ring.MakePartitionID(ring.Cold, 0)

// inColdRing runs action with the helpers of c directed at the cold partition.
func (c *testCluster) inColdRing(action func()) {
	policy, partition := c.policy, c.partition
	c.policy, c.partition = ring.Cold, coldPartition
	action()
	c.policy, c.partition = policy, partition
}

// copyCounts includes the trash.
type copyCounts struct{ replicaCount, fragmentCount int }

func (c *testCluster) countCopies() copyCounts {
	hot, cold := c.readInventory(), inventory{}
	c.inColdRing(func() { cold = c.readInventory() })
	return copyCounts{hot.liveCount + hot.trashedCount, cold.liveCount + cold.trashedCount}
}

func (c *testCluster) waitForExtents(hotCount, coldCount int) {
	c.t.Helper()
	expected := copyCounts{hotCount * ring.Hot.CopyCount(), coldCount * ring.Cold.CopyCount()}
	for start := c.World.Now(); c.countCopies() != expected && c.World.Now().Sub(start) < 10*time.Minute; {
		c.World.RunFor(time.Second)
	}
	requireEqual(c, "copies", c.countCopies(), expected)
}

var infrequentAccess = object.Attributes{StorageClass: lifecycle.StandardIA}

func (c *testCluster) makeContents(size int) []byte {
	c.writeCount++
	contents := make([]byte, size)
	testutil.MustSucceed(rand.NewChaCha8([32]byte{byte(c.writeCount)}).Read(contents))
	return contents
}

func (c *testCluster) putVersion(name string, size int, attributes object.Attributes) object.VersionID {
	c.contents[name] = c.makeContents(size)
	return callGateway(c, func() (object.PutOutput, error) {
		return c.objects.Put(object.PutInput{Target: c.makeTarget(name), Payload: makePayload(c.contents[name]), Attributes: attributes})
	}).VersionID
}

// putParts returns the input that completes the upload.
func (c *testCluster) putParts(name string, attributes object.Attributes, sizes ...int) (input object.CompleteUploadInput) {
	c.objects.LowerSizeLimits(1, 1<<20)
	input.Target, c.contents[name] = c.makeTarget(name), nil
	input.UploadID = callGateway(c, func() (object.CreateUploadOutput, error) {
		return c.objects.CreateUpload(object.CreateUploadInput{Target: input.Target, Attributes: attributes})
	}).UploadID
	for index, size := range sizes {
		contents := c.makeContents(size)
		part := object.UploadPartInput{Target: input.Target, UploadID: input.UploadID, PartNumber: index + 1, Payload: makePayload(contents)}
		etag := callGateway(c, func() (object.PartInfo, error) { return c.objects.UploadPart(part) }).ETag
		input.Parts = append(input.Parts, object.CompletedPart{Number: index + 1, ETag: etag})
		c.contents[name] = append(c.contents[name], contents...)
	}
	return input
}

func (c *testCluster) putMultipartVersion(name string, attributes object.Attributes, sizes ...int) object.VersionID {
	input := c.putParts(name, attributes, sizes...)
	return callGateway(c, func() (object.PutOutput, error) { return c.objects.CompleteUpload(input) }).VersionID
}

// The sweep and orphan-age are a day away, so only retirements and abandonments can release these anchors.
func TestAnchorsAreReleasedSoonAfterTheirReferences(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.startDaemons()
	c.putVersion(makeName(0), 100, infrequentAccess)
	c.putVersion(makeName(0), 2<<20, infrequentAccess)
	c.putMultipartVersion(makeName(1), infrequentAccess, 100, 200)
	open := c.putParts("open", infrequentAccess, 100)
	refused := object.PutInput{Target: c.makeTarget(makeName(0)), Payload: makePayload([]byte("refused")), Attributes: infrequentAccess}
	refused.Conditions.IfNoneMatch = "*"
	err := c.runTask(c.gateway.Process, func() error { _, err := c.objects.Put(refused); return err })
	requireEqual(c, "code", object.GetCode(err), object.CodePreconditionFailed)
	requireFragments := func(liveCount, trashedCount int) {
		c.World.RunFor(3 * time.Minute)
		c.inColdRing(func() {
			found := c.readInventory()
			requireEqual(c, "fragment_counts", [2]int{found.liveCount, found.trashedCount}, [2]int{12 * liveCount, 12 * trashedCount})
		})
	}
	// The fragments of the refused write have no retention.
	requireFragments(4, 1)
	c.checkContents(2)

	c.deleteObject(makeName(0))
	c.deleteObject(makeName(1))
	c.requireNoError(c.runTask(c.gateway.Process, func() error { return c.objects.AbortUpload(open.Target, open.UploadID) }))
	requireFragments(0, 5)
}

func TestPartOfColdClassAsksForMemory(t *testing.T) {
	t.Parallel()
	c, refusal := newTestCluster(t, 1, ring.Hot), errors.New("no memory")
	for class, expected := range map[lifecycle.StorageClass]error{lifecycle.Standard: nil, lifecycle.StandardIA: refusal} {
		upload := c.putParts("open", object.Attributes{StorageClass: class})
		part := object.UploadPartInput{Target: upload.Target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload([]byte("part"))}
		part.OnAnchoredPart = func() error { return refusal }
		requireEqual(c, "error", c.runTask(c.gateway.Process, func() error { _, err := c.objects.UploadPart(part); return err }), expected)
	}
}

func (c *testCluster) findAnchorKey() (key catalog.Key) {
	c.inColdRing(func() { key = c.listCopies(c.getNodeID(0))[0].Owner })
	return key
}

func TestDaemonCannotReleaseReferencedAnchor(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), 100, infrequentAccess)
	peer := c.replaceDaemon(1)
	for _, job := range []jobs.Name{removal.JobAnchors, removal.JobExpiry, removal.JobTransition} {
		plan := removal.Plan{Job: job, Versions: []object.Removal{{Kind: object.ReleaseAnchor, Key: c.findAnchorKey()}}}
		var result *removal.Result
		c.requireNoError(c.runTask(peer.Process, func() (err error) {
			lease := testutil.MustSucceed(controllerClient{c, peer.Process, 1}.AcquireLease("test"))
			request := &removal.Request{Lease: lease, Epoch: c.Map().Epoch, Revision: c.Map().Revision, Plan: plan}
			result, err = removal.Client{Environment: peer.Environment, Node: 1}.Remove(request)
			return err
		}))
		requireEqual(c, "removed_count", result.RemovedCount, 0)
	}
}

// A rebuild of either partition can leave a reference without its anchor.
func TestFragmentsOfLostAnchorStayWhileReferenced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("trash-retention=1s", "tombstone-retention=1s", "orphan-age=1s")
	c.putVersion(makeName(0), 100, infrequentAccess)
	node, released := c.Node(1), object.Removal{Kind: object.ReleaseAnchor, Key: c.findAnchorKey()}
	permit := object.Permit{Epoch: c.Map().Epoch, Revision: c.Map().Revision, ExpiresAt: math.MaxInt64}
	c.requireNoError(c.runTask(node.Process, func() error {
		return object.NewService(node.Environment, node.Records, node.Blobs).ExecuteRemoval(released, permit)
	}))
	c.startDaemons()
	c.World.RunFor(3 * time.Minute)
	c.checkContents(1)
	c.deleteObjects()
	c.waitForExtents(0, 0)
}

func TestMoveOfColdPartitionCopiesAnchoredBlobs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), 100, infrequentAccess)
	c.startDaemons()
	c.World.RunFor(5 * time.Minute)
	c.inColdRing(func() {
		c.movePartition(swapPositions(c.getPlacement().Current, 11, 12))
		requireEqual(c, "copy_count", len(c.listCopies(c.getNodeID(11))), 1)
	})
}

// loseAnchors leaves every reference without a live anchor, as a rebuild of the partition rebuilt may.
func (c *testCluster) loseAnchors(rebuilt ring.PartitionID) {
	node := c.Node(1)
	permit := object.Permit{Epoch: c.Map().Epoch, Revision: c.Map().Revision, ExpiresAt: math.MaxInt64}
	c.inColdRing(func() {
		for _, info := range c.listCopies(c.getNodeID(0)) {
			c.requireNoError(c.runTask(node.Process, func() error {
				released := object.Removal{Kind: object.ReleaseAnchor, Key: info.Owner}
				return object.NewService(node.Environment, node.Records, node.Blobs).ExecuteRemoval(released, permit)
			}))
		}
	})
	partition := c.partition
	c.partition = rebuilt
	c.rebuildPartition()
	c.partition = partition
}

// keyCount exceeds one page of a scan.
func TestFragmentsOfLostAnchorsMoveWithTheirPartition(t *testing.T) {
	t.Parallel()
	for policy := range ring.Policy(ring.PolicyCount) {
		t.Run("rebuilt="+policy.String(), func(t *testing.T) {
			const keyCount = repair.PageLength + 10
			c := newTestCluster(t, 1, ring.Hot)
			c.changeSettings("tombstone-retention=1s")
			for index := range keyCount - 2 {
				c.putVersion(makeName(index+1), 100, infrequentAccess)
			}
			c.putMultipartVersion(makeName(keyCount-1), infrequentAccess, 100, 200)
			c.loseAnchors(ring.MakePartitionID(policy, 0))
			c.putVersion(makeName(0), 100, infrequentAccess)
			c.startDaemons()
			c.World.RunFor(2 * time.Minute)
			c.inColdRing(func() {
				c.movePartition(swapPositions(c.getPlacement().Current, 11, 12))
				requireEqual(c, "copy_count", len(c.listCopies(c.getNodeID(11))), keyCount+1)
			})
			c.checkContents(keyCount)
		})
	}
}

func TestCorruptFragmentOfLostAnchorIsRebuilt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), 100, infrequentAccess)
	key := c.findAnchorKey()
	c.loseAnchors(coldPartition)
	c.inColdRing(func() {
		c.corruptCopy(c.getNodeID(3))
		node := c.Node(1)
		inspector := repair.NewInspector(node.Environment, node.Records, node.Blobs, object.NewService(node.Environment, node.Records, node.Blobs))
		var health repair.Health
		inspectKey := func() error {
			return inspector.InspectKeys(c.getPlacement(), []catalog.Key{key}, repair.ReadContents, func(objects []repair.Object) {
				health = objects[0].ComputeHealth(c.Map())
			})
		}
		c.requireNoError(c.runTask(node.Process, inspectKey))
		requireEqual(c, "health", health, repair.Degraded)
		c.startDaemons()
		c.waitUntil("the fragment is rebuilt", func() bool { return c.runTask(node.Process, inspectKey) == nil && health == repair.Complete })
	})
}
