// Package registertest runs a cluster of production register and blob servers in a seeded simulation.
// The test plays the controllers: it publishes Maps that it derives with package catalogtest.
package registertest

import (
	"cmp"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/continuity"
	"ringstore/internal/replication/continuity/continuitytest"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// Options describes a Cluster.
type Options struct {
	Seed    uint64
	Catalog catalogtest.Options
	Machine register.Machine
	// ClusterVersion defaults to rpc.SupportedClusterVersion.
	ClusterVersion rpc.ClusterVersion
	// Tables configures the version tables of every device.
	Tables versiontable.Options
	// MonitorsLoad runs the loadsignal.Monitor of each process, without which no node sheds work.
	MonitorsLoad bool
	// NewFeed, if set, runs at each start of a node, before its Server exists.
	NewFeed func(node *Node) register.Feed
	// OnStart, if set, runs at each start of a node. It may add handlers to Mux and start tasks.
	OnStart func(node *Node)
}

// Client is a simulated process with the clients of the replication layer.
type Client struct {
	Process     *sim.Process
	Environment catalog.Environment
	Source      *sim.Source
	Blobs       *blob.Client
	Records     *register.Client
}

// Node is one run of a node. Node i serves the single device i.
type Node struct {
	Client
	ID     ring.NodeID
	Mux    *rpc.Mux
	Store  *memstore.Store
	Disk   register.Disk
	Server *register.Server
	memory *continuitytest.Memory
}

// Cluster is a set of simulated nodes. Its methods are called outside tasks, or from one that does not block in them.
type Cluster struct {
	World     *sim.World
	Network   *sim.Network
	Publisher *sim.Publisher
	// Nodes holds the latest run of node i at index i-1.
	Nodes []*Node

	options     Options
	clientCount uint32
}

// NewCluster starts all nodes. The caller must Close the result.
func NewCluster(options Options) *Cluster {
	world, m := sim.NewWorld(options.Seed), catalogtest.NewMap(options.Catalog)
	m.ClusterVersion = cmp.Or(options.ClusterVersion, m.ClusterVersion)
	c := &Cluster{
		World: world, Network: sim.NewNetwork(world), Publisher: sim.NewPublisher(world, m), options: options,
	}
	c.Network.IsIdempotent = register.IsIdempotent
	for node := range c.Map().AllNodes() {
		c.Nodes = append(c.Nodes, c.startNode(node.ID, nil, nil))
	}
	return c
}

// Close ends all tasks.
func (c *Cluster) Close() { c.World.Close() }

// Map returns the newest Map.
func (c *Cluster) Map() *catalog.Map { return c.Publisher.Latest() }

// Node returns the latest run of a node.
func (c *Cluster) Node(id ring.NodeID) *Node { return c.Nodes[id-1] }

// NewClient starts a process that has the given role and an ID of its own, and serves no request.
func (c *Cluster) NewClient(role rpc.Role) *Client {
	c.clientCount++
	return c.NewPeer(rpc.Peer{Role: role, ID: 1000 + c.clientCount}, nil)
}

// NewPeer starts a process with the given identity. mux may be nil.
func (c *Cluster) NewPeer(peer rpc.Peer, mux *rpc.Mux) *Client {
	client := &Client{Process: c.World.NewProcess()}
	client.Environment, client.Source = sim.NewEnvironment(client.Process, c.Network, c.Publisher, peer, mux)
	if c.options.MonitorsLoad {
		client.Environment.Load = client.Environment.Transport.(*sim.Endpoint).Load
		client.Process.Go(client.Environment.RunLoadMonitor)
	}
	client.Blobs = blob.NewClient(client.Environment)
	client.Records = register.NewClient(client.Environment, client.Blobs)
	return client
}

func (c *Cluster) startNode(id ring.NodeID, image *memstore.Snapshot, memory *continuitytest.Memory) *Node {
	node := &Node{ID: id, Mux: rpc.NewMux(), memory: cmp.Or(memory, new(continuitytest.Memory))}
	evidence := continuity.NewEvidence(node.memory)
	node.Client = *c.NewPeer(rpc.NodePeer(id), node.Mux)
	node.Blobs.LocalNode = id
	storeOptions := memstore.Options{
		MinCommitLatency: 100 * time.Microsecond, MaxCommitLatency: 2 * time.Millisecond,
		OnDurable: func(*storage.Batch) { evidence.ObserveSequence(node.Store.Status().Sequence) },
	}
	node.Store = memstore.New(node.Process, storeOptions)
	if image != nil {
		node.Store = memstore.Open(node.Process, image, storeOptions)
	}
	device := c.Map().FindDevice(ring.DeviceID(id))
	node.Disk = register.Disk{
		ID: device.ID, Incarnation: device.Incarnation, IsNew: device.Incarnation == 1,
		Store: node.Store, Blobs: blob.NewDevice(device.ID, device.Incarnation, node.Store), Continuity: evidence, Tables: c.options.Tables,
	}
	evidence.ObserveSequence(node.Store.Status().Sequence)
	evidence.RecordStart(continuity.Start{Found: device.Incarnation - 1, Issued: device.Incarnation, IsFirst: node.Disk.IsNew})
	var feed register.Feed = discardingFeed{}
	if c.options.NewFeed != nil {
		feed = c.options.NewFeed(node)
	}
	var err error
	node.Server, err = register.NewServer(node.Records, []register.Disk{node.Disk}, c.options.Machine, feed)
	if err != nil {
		panic(fmt.Sprintf("registertest: start node=%d: %v", id, err))
	}
	node.Server.Register(node.Mux)
	rpc.RegisterStatementHandler(node.Mux)
	blob.NewServer(node.Environment, []*blob.Device{node.Disk.Blobs}).Register(node.Mux)
	node.Server.Start()
	if c.options.OnStart != nil {
		c.options.OnStart(node)
	}
	return node
}

// Kill stops a node, unless it is already dead. Its disk loses a random suffix of the unsynced batches.
func (c *Cluster) Kill(id ring.NodeID) {
	if node := c.Node(id); !node.Process.IsKilled() {
		node.Store.Crash()
		node.Process.Kill()
	}
}

// SetDown marks a node down or up in the Map.
func (c *Cluster) SetDown(id ring.NodeID, isDown bool) {
	if c.Map().FindNode(id).IsDown != isDown {
		c.Publisher.Publish(catalogtest.SetNodeDown(c.Map(), id, isDown))
	}
}

// Restart kills a node and starts it with its intact disk.
func (c *Cluster) Restart(id ring.NodeID) {
	c.Kill(id)
	c.restart(id, c.Node(id).Store.Snapshot(), nil, catalogtest.IncrementIncarnation)
}

// RestartWithLoss kills a node and starts it with an old disk image, or with an empty disk if image is nil.
func (c *Cluster) RestartWithLoss(id ring.NodeID, image *memstore.Snapshot) {
	c.Kill(id)
	c.restart(id, image, nil, catalogtest.MarkLost)
}

// StartClone starts a second process of a node from image, and returns the first, which keeps running.
func (c *Cluster) StartClone(id ring.NodeID, image *memstore.Snapshot) (superseded *Node) {
	superseded = c.Node(id)
	c.restart(id, image, nil, catalogtest.MarkLost)
	return superseded
}

// Attach routes the requests for the node to this run of it.
func (n *Node) Attach() { n.Environment.Transport.(*sim.Endpoint).Attach() }

// restart also restarts the host if memory is nil.
func (c *Cluster) restart(
	id ring.NodeID, image *memstore.Snapshot, memory *continuitytest.Memory, issueIncarnation func(*catalog.Map, ring.DeviceID) *catalog.Map,
) {
	c.SetDown(id, false)
	c.Publisher.Publish(issueIncarnation(c.Map(), ring.DeviceID(id)))
	c.Nodes[id-1] = c.startNode(id, image, memory)
}

// WaitUntilActive runs the World until no live node is recovering, and reports false after timeout.
func (c *Cluster) WaitUntilActive(timeout time.Duration) bool {
	for deadline, index := c.World.Now().Add(timeout), 0; index < len(c.Nodes); {
		switch node := c.Nodes[index]; {
		case node.Process.IsKilled() || node.Server.Statistics().RecoveringCount == 0:
			index++
		case c.World.Now().After(deadline):
			return false
		default:
			c.World.RunFor(20 * time.Millisecond)
		}
	}
	return true
}

// TakeCheckpoint takes a checkpoint of partition without repairing its blobs. It runs in a task of c.Process.
func (c *Client) TakeCheckpoint(partition ring.PartitionID) error {
	page := &register.ChangePage{HasMore: true}
	for page.HasMore {
		var err error
		page, err = c.Records.ListChanges(partition, page.Through)
		if err != nil {
			return err
		}
	}
	return c.Records.Checkpoint(partition, page.Through)
}

// Authorizer grants every request to catalogtest.Tenant.
type Authorizer struct{}

// Authorize implements register.Authorizer.
func (Authorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	return m.MakeAccess(catalogtest.Tenant), nil
}

type discardingFeed struct{}

func (discardingFeed) PublishRecord(_ ring.PartitionID, _ register.Entry, _ time.Time, done func(isOverloaded bool)) {
	if done != nil {
		done(false)
	}
}
func (discardingFeed) AnnounceProposal(catalog.Key, version.Version)         {}
func (discardingFeed) PublishKeys(ring.PartitionID, []catalog.Key)           {}
func (discardingFeed) WaitUntilFed(ring.PartitionID, time.Time) (bool, bool) { return true, false }
func (discardingFeed) HasDropped(ring.PartitionID) bool                      { return false }
func (discardingFeed) IsShardFull(catalog.Key) bool                          { return false }
func (discardingFeed) IsShardOverloaded(catalog.Key) bool                    { return false }
func (discardingFeed) IsBacklogged() bool                                    { return false }
