package removal_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const transitionSize = lifecycle.MinTransitionSize

func (c *testCluster) configureTransitions() {
	rule := lifecycle.Rule{
		ID: "archive", IsEnabled: true, NoncurrentTransitions: []lifecycle.Transition{{Class: lifecycle.GlacierIR}},
		Transitions: []lifecycle.Transition{{Class: lifecycle.GlacierIR, Date: (24 * time.Hour).Milliseconds()}},
	}
	c.configureBucket(object.LifecycleDocument, testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{
		Rules: []lifecycle.Rule{rule},
	})))
}

func (c *testCluster) listVersions(name string) []object.Info {
	return callGateway(c, func() (object.VersionList, error) { return c.objects.ListVersions(c.makeTarget(name), "", 1000) }).Versions
}

func TestTransitionChangesOnlyTheClassOfEachVersion(t *testing.T) {
	t.Parallel()
	const versionCount = 20
	c, name := newTestCluster(t, 1, ring.Hot), makeName(0)
	c.changeSettings("trash-retention=1s")
	c.configureBucket(object.LockDocument, object.EncodeInitialLock())
	attributes := object.Attributes{Tags: []object.Tag{{Key: "a", Value: "b"}}, Lock: object.Lock{LegalHold: object.LegalHoldOn}}
	contents := map[object.VersionID][]byte{}
	for range versionCount / 2 {
		id := c.putVersion(name, transitionSize, attributes)
		contents[id] = c.contents[name]
		id = c.putMultipartVersion(name, attributes, transitionSize, 1, 0)
		contents[id] = c.contents[name]
	}
	c.putVersion(makeName(1), transitionSize-1, attributes)
	expected := c.listVersions(name)
	for index := range expected {
		expected[index].StorageClass = lifecycle.GlacierIR
	}

	c.configureTransitions()
	c.startDaemons()
	// The manifests, one page and the small object stay hot.
	c.waitForExtents(versionCount/2+2, versionCount/2*3)
	if actual := c.listVersions(name); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("versions=%+v, expected %+v", actual, expected)
	}
	requireEqual(c, "storage_class", c.listVersions(makeName(1))[0].StorageClass, lifecycle.Standard)
	for _, version := range expected {
		var actual bytes.Buffer
		body := c.openBody(name, version.VersionID)
		callGateway(c, func() (int64, error) { return body.WriteTo(&actual) })
		requireEqual(c, "has_contents", bytes.Equal(actual.Bytes(), contents[version.VersionID]), true)
	}
}

func (c *testCluster) openBody(name string, id object.VersionID) *object.Body {
	input := object.GetInput{Target: c.makeTarget(name), VersionID: id}
	return callGateway(c, func() (object.GetOutput, error) { return c.objects.Get(input) }).Body
}

// stallingWriter calls stall before each write but the first.
type stallingWriter struct {
	contents []byte
	stall    func()
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	if len(w.contents) > 0 {
		w.stall()
	}
	w.contents = append(w.contents, data...)
	return len(data), nil
}

func TestSlowReadOutlastsRemovalOfItsReplicas(t *testing.T) {
	t.Parallel()
	c, name := newTestCluster(t, 1, ring.Hot), makeName(0)
	c.changeSettings("trash-retention=1s")
	c.putMultipartVersion(name, object.Attributes{}, 100, 3<<20, 3<<20)
	input := object.GetInput{Target: c.makeTarget(name), Range: &object.Range{First: 150, Last: -1}}
	body := callGateway(c, func() (object.GetOutput, error) { return c.objects.Get(input) }).Body
	c.configureTransitions()
	c.startDaemons()
	writer := stallingWriter{stall: func() { c.waitForReplicaCount(ring.Hot.CopyCount()) }}
	callGateway(c, func() (int64, error) { return body.WriteTo(&writer) })
	requireEqual(c, "has_contents", bytes.Equal(writer.contents, c.contents[name][150:]), true)
}

// waitForReplicaCount runs on the gateway.
func (c *testCluster) waitForReplicaCount(maxCount int) {
	for c.countCopies().replicaCount > maxCount {
		c.gateway.Process.Sleep(time.Second)
	}
}

// delayedReservation runs between the read of a version and that of its blobs.
type delayedReservation func()

func (wait delayedReservation) ReserveMemory(ring.Policy, int64) (blob.ReadAheadBudget, error) {
	wait()
	return nil, nil
}

func TestBufferedReadOutlastsRemovalOfItsReplicas(t *testing.T) {
	t.Parallel()
	c, name := newTestCluster(t, 1, ring.Hot), makeName(0)
	c.changeSettings("trash-retention=1s")
	c.putVersion(name, 3<<20, object.Attributes{})
	c.configureTransitions()
	c.startDaemons()
	input := object.GetInput{
		Target: c.makeTarget(name), Range: &object.Range{First: 50, Last: 299_999}, Memory: delayedReservation(func() { c.waitForReplicaCount(0) }),
	}
	output := callGateway(c, func() (object.GetOutput, error) { return c.objects.Get(input) })
	requireEqual(c, "storage_class", output.StorageClass, lifecycle.Standard)
	actual, _ := output.Body.Bytes()
	requireEqual(c, "has_contents", bytes.Equal(actual, c.contents[name][50:300_000]), true)
}

func TestPausedReadFailsOnceItsVersionIsCollected(t *testing.T) {
	t.Parallel()
	c, name := newTestCluster(t, 1, ring.Hot), makeName(0)
	c.changeSettings("trash-retention=1s")
	c.putVersion(name, 3<<20, object.Attributes{})
	body, expected := c.openBody(name, ""), c.contents[name]
	// The replacement has the same size, and is transitioned.
	c.putVersion(name, 3<<20, object.Attributes{})
	c.configureTransitions()
	c.startDaemons()
	writer := stallingWriter{stall: func() {
		c.waitForReplicaCount(0)
		c.gateway.Process.Sleep(10 * time.Second)
	}}
	code := callGateway(c, func() (object.Code, error) {
		_, err := body.WriteTo(&writer)
		return object.GetCode(err), nil
	})
	requireEqual(c, "code", code, object.CodeServiceUnavailable)
	requireEqual(c, "has_prefix", len(writer.contents) > 0 && bytes.HasPrefix(expected, writer.contents), true)
}

// pauseTransition returns once the node of the first transition has sent its requestCount-th request since the first fragment,
// and is paused. It returns nil if the transition commits with fewer requests.
func (c *testCluster) pauseTransition(requestCount int) (paused *registertest.Node) {
	worker, sentCount, hasPermit := c.Node(c.getNodeID(0)), 0, false
	c.onPermit = func(*sim.Process) { hasPermit = sentCount > 0 }
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from == rpc.NodePeer(worker.ID) && (sentCount > 0 || strings.HasPrefix(method.Name, "blob.put")) {
			sentCount++
			if sentCount == requestCount {
				worker.Process.Pause()
				paused = worker
			}
		}
		return 0, false
	}
	c.configureTransitions()
	c.startDaemons()
	for paused == nil && (!hasPermit || c.unreturnedPermitCount > 0) {
		c.World.RunFor(10 * time.Millisecond)
	}
	c.Network.Intercept, c.onPermit = nil, nil
	return paused
}

// finishMoves commits the moves that have started, once the daemons have had the time to copy their blobs.
func (c *testCluster) finishMoves() {
	finishMove := func() {
		if placement := c.getPlacement(); placement.IsJoint() {
			c.World.RunFor(20 * time.Second)
			c.requireCommand(c.makeEpochCommand(c.policy, placement.Next, nil))
		}
	}
	finishMove()
	c.inColdRing(finishMove)
}

// replacePrimary starts a move that exchanges the first primary that is up, other than the first device, with the last handoff.
func (c *testCluster) replacePrimary() {
	current := c.getPlacement().Current
	position := 1 + slices.IndexFunc(current[1:], func(id ring.DeviceID) bool { return !c.Map().IsDeviceDown(id) })
	c.requireCommand(c.makeEpochCommand(c.policy, current, swapPositions(current, position, len(current)-1)))
}

func TestPausedTransitionDestroysAndRevivesNothing(t *testing.T) {
	t.Parallel()
	name := makeName(0)
	for _, testCase := range []struct {
		name      string
		interfere func(c *testCluster)
		// hotCount and coldCount are the final numbers of extents.
		hotCount, coldCount int
	}{
		{"overwrite", func(c *testCluster) { c.putVersion(name, 100, object.Attributes{}) }, 1, 0},
		{"delete", func(c *testCluster) { c.deleteObject(name) }, 0, 0},
		{"collection", func(c *testCluster) { c.changeSettings("orphan-age=5s") }, 1, 2},
		{"cold overwrite", func(c *testCluster) { c.putVersion(name, 100, infrequentAccess) }, 0, 1},
		{"move of hot partition", func(c *testCluster) { c.replacePrimary() }, 1, 2},
		{"move of cold partition", func(c *testCluster) { c.inColdRing(c.replacePrimary) }, 1, 2},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			step := 9
			if testing.Short() {
				step = 40
			}
			for requestCount := 1; ; requestCount += step {
				c := newTestCluster(t, uint64(requestCount), ring.Hot)
				c.changeSettings("trash-retention=1s", "tombstone-retention=1s")
				c.putMultipartVersion(name, object.Attributes{}, transitionSize, 1)
				paused := c.pauseTransition(requestCount)
				if paused == nil {
					requireEqual(c, "has_paused", requestCount > step, true)
					return
				}
				c.pauseNode(paused.ID)
				testCase.interfere(c)
				c.World.RunFor(90 * time.Second)
				c.resumeNode(paused.ID)
				c.finishMoves()
				c.changeSettings("orphan-age=30s")
				c.waitForExtents(testCase.hotCount, testCase.coldCount)
				c.checkContents(1)
				c.Close()
			}
		})
	}
}

// prepareTransition returns while the daemon delays its request for the verified transition of the first key.
func prepareTransition(t *testing.T) *testCluster {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), transitionSize, object.Attributes{})
	c.removalDelay = 20 * time.Second
	c.configureTransitions()
	c.startDaemons()
	c.waitForExtents(1, 1)
	c.World.RunFor(2 * time.Second)
	return c
}

func (c *testCluster) requireClassAfterRequest(expected lifecycle.StorageClass) {
	c.t.Helper()
	c.World.RunFor(c.removalDelay)
	requireEqual(c, "storage_class", c.listVersions(makeName(0))[0].StorageClass, expected)
	c.checkContents(1)
}

func TestPreparedTransitionKeepsLaterTags(t *testing.T) {
	c, tag := prepareTransition(t), object.Tag{Key: "a", Value: "b"}
	callGateway(c, func() (object.VersionID, error) {
		return c.objects.PutTags(c.makeTarget(makeName(0)), "", []object.Tag{tag})
	})
	c.requireClassAfterRequest(lifecycle.GlacierIR)
	requireEqual(c, "tag", c.listVersions(makeName(0))[0].Tags[0], tag)
}

func TestPreparedTransitionKeepsLaterLegalHold(t *testing.T) {
	c := prepareTransition(t)
	c.configureBucket(object.LockDocument, object.EncodeInitialLock())
	c.requireNoError(c.runTask(c.gateway.Process, func() error {
		return c.objects.PutLegalHold(c.makeTarget(makeName(0)), "null", true)
	}))
	c.World.RunFor(2 * c.removalDelay)
	c.requireClassAfterRequest(lifecycle.GlacierIR)
	requireEqual(c, "legal_hold", c.listVersions(makeName(0))[0].Lock.LegalHold, object.LegalHoldOn)
}

func TestPreparedTransitionNeedsItsRule(t *testing.T) {
	c := prepareTransition(t)
	c.configureBucket(object.LifecycleDocument, nil)
	c.requireClassAfterRequest(lifecycle.Standard)
	c.changeSettings("trash-retention=1s")
	c.waitForExtents(1, 0)
}

func TestPreparedTransitionNeedsAllFragments(t *testing.T) {
	c := prepareTransition(t)
	c.inColdRing(func() {
		// 11 devices remain, which satisfy the write rule.
		others := slices.DeleteFunc(slices.Clone(c.getPlacement().Current[8:12]), func(id ring.DeviceID) bool {
			return id == c.Map().Rings[ring.Hot].Placement(0).Current[0]
		})
		c.pauseNode(ring.NodeID(others[0]))
		c.pauseNode(ring.NodeID(others[1]))
	})
	c.requireClassAfterRequest(lifecycle.Standard)
	c.requireRefusal("lacks fragments")
}

func TestPreparedTransitionWaitsForMoveOfColdPartition(t *testing.T) {
	c := prepareTransition(t)
	current := c.Map().Rings[ring.Cold].Placement(0).Current
	c.requireCommand(c.makeEpochCommand(ring.Cold, current, swapPositions(current, 0, 1)))
	c.World.RunFor(2 * c.removalDelay)
	c.requireClassAfterRequest(lifecycle.Standard)
}

func TestPreparedTransitionObeysBlobFence(t *testing.T) {
	c := prepareTransition(t)
	c.changeSettings("lifecycle-day=48h")
	node, fenced := c.Node(1), c.findAnchorKey()
	c.requireNoError(c.runTask(node.Process, func() error {
		anchor := testutil.MustSucceed(object.DecodeAnchor(testutil.MustSucceed(node.Records.Read(fenced, register.ReadOptions{})).Record))
		_, err := node.Records.RaiseFence(fenced.ObjectKey(), anchor.Origin)
		return err
	}))
	c.requireClassAfterRequest(lifecycle.Standard)
	c.requireRefusal("blob fence")
	// The next scan of the expiry job is a day away, so only the backlog repeats the transition.
	c.World.RunFor(c.removalDelay)
	c.requireClassAfterRequest(lifecycle.GlacierIR)
}

func TestTransitionReadsItsFragments(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), transitionSize, object.Attributes{})
	c.configureTransitions()
	c.startDaemons()
	c.Network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if c.countCopies().fragmentCount == ring.Cold.CopyCount() {
			c.Network.Intercept = nil
			c.inColdRing(func() {
				for position := range ring.ParityFragmentCount + 1 {
					c.corruptCopy(c.getNodeID(position))
				}
			})
		}
		return 0, false
	}
	c.World.RunFor(time.Minute)
	requireEqual(c, "is_corrupted", c.Network.Intercept == nil, true)
	c.checkContents(1)
}

func TestTransitionRefusesInventoryFromBeforePause(t *testing.T) {
	c := prepareTransition(t)
	c.beforePermit = func(node *sim.Process) { node.Sleep(9 * time.Second) }
	c.World.RunFor(10 * time.Second)
	c.requireClassAfterRequest(lifecycle.Standard)
	c.requireRefusal("inventory of the fragments lapsed")
}
