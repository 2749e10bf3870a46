package listing

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// delayedCoordinator reads its ballot at the start of a call, and answers after roundTripTime.
type delayedCoordinator struct {
	register.Coordinator
	process       *sim.Process
	roundTripTime time.Duration
	replacedAt    time.Time
	callCount     int
}

func (c *delayedCoordinator) Modify([]catalog.Key, bool, time.Time, func(int, *register.Record) *register.State) error {
	c.callCount++
	isReplaced := !c.process.Now().Before(c.replacedAt)
	c.process.Sleep(c.roundTripTime)
	if isReplaced {
		return errors.New("ballot has ended")
	}
	return nil
}

func TestReadersShareOnlyLaterConfirmations(t *testing.T) {
	t.Parallel()
	const readerCount, readerInterval, schedulingDelay = 400, 50 * time.Microsecond, 200 * time.Microsecond
	for _, roundTripTime := range []time.Duration{maxConfirmationDelay / 2, 30 * maxConfirmationDelay} {
		world := sim.NewWorld(1)
		t.Cleanup(world.Close)
		process := world.NewProcess()
		coordinator := &delayedCoordinator{
			process: process, roundTripTime: roundTripTime, replacedAt: process.Now().Add((readerCount/2 + 3) * readerInterval),
		}
		maxDuration := roundTripTime + min(roundTripTime, maxConfirmationDelay) + schedulingDelay
		s := &shard{shardStore: shardStore{runtime: process, coordinator: coordinator}}
		runTask(t, process, func() error {
			return sched.TryEach(process, readerCount, readerCount, func(index int) error {
				process.Sleep(time.Duration(index) * readerInterval)
				calledAt := process.Now()
				err := s.joinConfirmation()
				duration := process.Now().Sub(calledAt)
				switch {
				case err == nil && !calledAt.Before(coordinator.replacedAt):
					return fmt.Errorf("reader_index=%d has confirmed a ballot that had ended before its call", index)
				case err != nil && process.Now().Before(coordinator.replacedAt):
					return fmt.Errorf("reader_index=%d: %w", index, err)
				case duration > maxDuration:
					return fmt.Errorf("reader_index=%d duration=%v, expected at most %v", index, duration, maxDuration)
				}
				return nil
			})
		})
		if coordinator.callCount > readerCount/5 {
			t.Errorf("round_trip_time=%v call_count=%d, expected at most %d", roundTripTime, coordinator.callCount, readerCount/5)
		}
	}
}

// findNameInRootPartition returns a name that starts with prefix.
func (c *objectCluster) findNameInRootPartition(prefix string) string {
	for testutil.MustSucceed(c.Map().Locate(catalog.MakeObjectKey(testBucket, prefix))).Partition != c.rootPartition {
		prefix += "n"
	}
	return prefix
}

// restrictTenant publishes a change such as the revocation of a key.
func (c *objectCluster) restrictTenant() {
	m := c.Map()
	c.Publisher.Publish(catalogtest.Apply(m, catalog.Delta{Tenants: []*catalog.Tenant{{ID: 7, Name: "writer", Revision: m.Revision + 1}}}))
	c.World.RunFor(10 * c.Publisher.MaxDelay)
}

// putOnOneVoter isolates the coordinator holder at its proposal of an object of 2 bytes.
func (c *objectCluster) putOnOneVoter(holder *registertest.Node, name string) {
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		for _, node := range c.Nodes {
			if method.Name == "register.accept" && from == rpc.NodePeer(holder.ID) {
				c.Network.SetLinkCut(from, rpc.NodePeer(node.ID), true)
				c.Network.SetLinkCut(rpc.NodePeer(node.ID), from, true)
			}
		}
		return 0, false
	}
	runTask(c.t, holder.Process, func() error {
		input := object.PutInput{Target: makeTarget(name), Payload: object.Payload{Reader: strings.NewReader("bb"), Size: 2}}
		_, err := object.NewService(holder.Environment, holder.Records, holder.Blobs).Put(input)
		if object.GetCode(err) != object.CodeServiceUnavailable {
			c.t.Errorf("error=%v, expected code=%v", err, object.CodeServiceUnavailable)
		}
		return nil
	})
	c.Network.Intercept = func(from, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if to == rpc.NodePeer(holder.ID) {
			c.Network.SetLinkCut(from, to, true)
		}
		return 0, false
	}
}

func (c *objectCluster) readSize(name string) (size int64) {
	runTask(c.t, c.gateway.Process, func() error {
		read, err := c.gateway.Records.Read(catalog.MakeObjectKey(testBucket, name), register.ReadOptions{Authorizer: registertest.Authorizer{}})
		if err == nil {
			size = testutil.MustSucceed(object.Summarize(read.Record.State)).Current.Size
		}
		return err
	})
	return size
}

func TestShardServesPagesBesideBlockedKey(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	blocked, primaries := c.findNameInRootPartition("blocked"), catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	c.putObject(blocked)
	c.putObject(c.findNameInRootPartition("neighbor"))
	c.World.RunFor(hintLifetime)
	c.putOnOneVoter(c.Node(ring.NodeID(primaries[0])), blocked)
	// This barrier makes the proposal obsolete. Only the two other primaries hold the chosen record.
	c.restrictTenant()
	c.RunBarrier(0, time.Minute)
	c.readSize(blocked)
	for _, device := range primaries[1:] {
		c.Node(ring.NodeID(device)).Process.Pause()
		c.SetDown(ring.NodeID(device), true)
	}
	c.Network.Intercept = nil
	c.Network.Heal()
	c.World.RunFor(time.Minute)
	c.restrictTenant()
	c.checkIndex()

	for _, device := range primaries[1:] {
		c.Node(ring.NodeID(device)).Process.Resume()
		c.SetDown(ring.NodeID(device), false)
	}
	c.World.RunFor(time.Minute)
	c.checkIndex()
	if size := c.readSize(blocked); size != c.sizes[blocked] {
		t.Errorf("size=%d, but the listing has %d", size, c.sizes[blocked])
	}
}
