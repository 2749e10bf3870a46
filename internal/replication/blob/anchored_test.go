package blob

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func TestReadOfAnAnchoredBlobFetchesTheColdRing(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 11)
	var members []ring.Member
	for device := range c.publisher.Latest().AllDevices() {
		members = append(members, ring.Member{Device: device.ID, Node: device.Node, Weight: 1})
	}
	coldRing, err := ring.Build(ring.Cold, 8, members, 2)
	if err != nil {
		t.Fatal(err)
	}
	environment, source := sim.NewEnvironment(c.gateway, c.network, c.publisher, rpc.Peer{Role: rpc.RoleGateway}, nil)
	source.IsFrozen = true
	c.publisher.Publish(catalogtest.Apply(c.publisher.Latest(), catalog.Delta{Epoch: 2, NewRings: []*ring.Ring{coldRing}}))
	c.world.RunFor(time.Second)
	source.IsFrozen = false

	id, contents := c.generateContents(300_000)
	var upload *Upload
	c.requireSuccess(func() (err error) {
		upload, err = c.client.UploadBytes(catalog.MakeAnchorKey(c.owner, id), id, Origin{}, contents)
		return err
	})
	ref := upload.Ref
	ref.IsAnchored = true
	var actual bytes.Buffer
	c.requireSuccess(func() error { return NewClient(environment).ReadRange(&actual, c.owner, []Ref{ref}, 0, ref.Size, nil) })
	if !slices.Equal(actual.Bytes(), contents) {
		t.Errorf("read byte_count=%d, which differ from the %d uploaded bytes", actual.Len(), len(contents))
	}
}

func TestDiscoveryOfAnAbsentColdRingNeedsOnlyAQuorum(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	for _, device := range c.placement.Current[:2] {
		c.processes[device].Kill()
	}
	discoverRing := func() error { return c.client.DiscoverColdRing(c.owner) }
	c.requireSuccess(discoverRing)
	c.processes[c.placement.Current[2]].Kill()
	if err := c.runTask(discoverRing); rpc.GetCode(err) != rpc.CodeUnavailable {
		t.Errorf("error=%v without a quorum, expected code=%v", err, rpc.CodeUnavailable)
	}
}
