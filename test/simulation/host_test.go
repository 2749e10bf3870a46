package simulation

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ringstore/internal/blob"
	"ringstore/internal/catalog"
	"ringstore/internal/config"
	"ringstore/internal/control"
	"ringstore/internal/daemon"
	"ringstore/internal/fence"
	"ringstore/internal/listing"
	"ringstore/internal/node"
	"ringstore/internal/register"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testutil"
)

var incarnationKey = []byte{storage.PrefixNode, 'i'}

// disk is the medium of one device.
type disk struct {
	owner  *host
	device ring.DeviceID
	store  *memstore.Store
	// hasLostData holds from the loss of the disk until the device votes again or is on no list.
	hasLostData bool
	// isDetached means that the disk was discarded while its node stays.
	isDetached bool
}

// host is a machine with its disks, a node and its daemon.
type host struct {
	*cluster
	// disk is the first of attached, and the only one in a run without an operator.
	*disk
	attached []*disk
	// opened holds the disks that were attached at the latest start.
	opened       []*disk
	id           ring.NodeID
	node, daemon *follower
	// services is nil unless the node serves.
	services *node.Services
	// isDestroyed means that the node never starts again.
	isDestroyed bool
}

// addDisk attaches an empty disk, which its node opens at the next start.
func (c *cluster) addDisk(device *catalog.Device) {
	if int(device.Node) > len(c.hosts) {
		c.hosts = append(c.hosts, &host{cluster: c, id: device.Node})
	}
	h := c.hosts[device.Node-1]
	d := &disk{owner: h, device: device.ID, store: memstore.New(nil, memstore.Options{})}
	c.devices, h.attached = append(c.devices, d), append(h.attached, d)
	h.disk = h.attached[0]
}

// startNode does nothing while the node runs.
func (h *host) startNode() {
	if h.isDestroyed || h.node != nil && !h.node.IsKilled() {
		return
	}
	h.Tracef("start node=%d", h.id)
	opened := slices.Clone(h.attached)
	h.opened = opened
	h.node = h.startFollower(rpc.NodePeer(h.id), func(f *follower) { h.runNode(f, opened) })
	for _, d := range opened {
		d.store = memstore.Open(h.node, d.store.Snapshot(), memstore.Options{
			MinCommitLatency: 100 * time.Microsecond, MaxCommitLatency: 2 * time.Millisecond,
			OnDurable: func(batch *storage.Batch) { h.disks.observeDisk(d, batch) },
		})
	}
}

// startDaemon does nothing while the daemon runs.
func (h *host) startDaemon() {
	if h.isDestroyed || h.daemon != nil && !h.daemon.IsKilled() {
		return
	}
	h.daemon = h.startFollower(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(h.id)}, func(f *follower) {
		daemon.Start(f.getEnvironment(), daemon.Options{
			Node: h.id, Roles: config.ListDaemonRoles(), Controller: f.controller,
			RemovalDelay: h.options.removalDelay, Logger: slog.With("daemon", h.id),
		})
	})
}

// killNode loses a random suffix of the unsynced batches.
func (h *host) killNode() {
	if !h.node.IsKilled() {
		h.Tracef("kill node=%d", h.id)
		h.collectStatistics()
		for _, d := range h.opened {
			d.store.Crash()
		}
		h.node.Kill()
		h.services = nil
	}
}

func (h *host) cutPower() {
	h.killNode()
	h.daemon.Kill()
}

func (h *host) restorePower() {
	h.startNode()
	h.startDaemon()
}

// discardHost discards the disks as intact ones: their copies get no credit.
func (h *host) discardHost() {
	h.isDestroyed = true
	h.cutPower()
	for _, d := range h.attached {
		h.disks.removeDevice(d.device, false)
	}
}

// replaceDisk kills the node and replaces d by image, or by an empty disk if image is nil.
func (d *disk) replaceDisk(image *memstore.Snapshot) {
	h := d.owner
	h.killNode()
	h.Tracef("replace device=%d of node=%d has_image=%v", d.device, h.id, image != nil)
	if d.hasLostData, d.store = true, memstore.New(nil, memstore.Options{}); image != nil {
		d.store = memstore.Open(nil, image, memstore.Options{})
	}
	h.disks.removeDevice(d.device, true)
	h.disks.loadImage(d.device, d.store)
}

func (d *disk) corruptCopy(fragment *storedFragment) bool {
	fragment.removeCopy(d.device, true)
	fragment.corrupt |= makeDeviceSet(d.device)
	return d.store.CorruptBlob(fragment.storageKey, d.owner.world.Random.IntN(len(fragment.data)))
}

func (h *host) collectStatistics() {
	if h.services != nil {
		statistics := h.services.Records.Statistics()
		h.Counts["register.checkpoint"] += int(statistics.CheckpointCount)
		h.Counts["register.install"] += int(statistics.InstallCount)
		h.Counts["register.recovery"] += int(statistics.RecoveryCount)
		h.Counts["register.reproposal"] += int(statistics.ReproposalCount)
	}
}

func (h *host) isActive() bool {
	return h.services != nil && h.services.Records.Statistics().RecoveringCount == 0
}

func (c *cluster) checkNodesAreActive() error {
	for _, d := range c.devices {
		h, isDown := d.owner, c.getMap().IsDeviceDown(d.device)
		if !h.isDestroyed && !d.isDetached && (!h.isActive() || isDown) {
			return fmt.Errorf("node=%d is not active: is_serving=%v is_down=%v", h.id, h.services != nil, isDown)
		}
	}
	return nil
}

func readPosition(store *memstore.Store) control.Position {
	position := control.Position{Sequence: store.Status().Sequence}
	// An offline store has no readable incarnation.
	if encoded, _ := store.Get(incarnationKey); encoded != nil {
		position.Incarnation = catalog.Incarnation(binary.BigEndian.Uint32(encoded))
	}
	return position
}

func listPositions(opened []*disk) (positions []control.DevicePosition) {
	for _, d := range opened {
		positions = append(positions, control.DevicePosition{Device: d.device, Position: readPosition(d.store)})
	}
	return positions
}

// startDisks obtains, persists and confirms the incarnations.
func startDisks(f *follower, opened []*disk) (disks []register.Disk, err error) {
	reply, err := f.controller.StartDevices(f.current, listPositions(opened))
	if err != nil {
		return nil, err
	}
	if !waitUntil(f, time.Minute, func() bool { return f.current.Revision >= reply.Revision }) {
		return nil, fmt.Errorf("revision=%d did not arrive", reply.Revision)
	}
	for index, d := range opened {
		started, batch := reply.Devices[index], &storage.Batch{UsesReserve: true}
		batch.Set(incarnationKey, binary.BigEndian.AppendUint32(nil, uint32(started.Incarnation)))
		if err := storage.CommitAndWait(f, d.store, batch); err != nil {
			return nil, err
		}
		disks = append(disks, register.Disk{
			ID: d.device, Incarnation: started.Incarnation, IsNew: started.IsFirst,
			Store: d.store, Blobs: blob.NewDevice(d.device, started.Incarnation, d.store),
		})
	}
	return disks, f.controller.ConfirmDevices(listPositions(opened))
}

func (h *host) runNode(f *follower, opened []*disk) {
	disks, err := startDisks(f, opened)
	for ; err != nil; disks, err = startDisks(f, opened) {
		f.Sleep(time.Second)
	}
	c, mux := h.newClients(f), rpc.NewMux()
	c.blobs.LocalNode = h.id
	h.services = testutil.MustSucceed(node.NewServices(fence.Dependencies{
		Environment: f.getEnvironment(), Controller: f.controller, Blobs: c.blobs, Records: c.records, Objects: c.objects,
		Disks: disks, GetUsage: c.listings.GetUsage,
	}, &observedMachine{history: h.history}, listing.ServerOptions{SplitThreshold: h.options.splitThreshold}, mux))
	control.PollMethod.Handle(mux, f.answerPeer)
	f.endpoint.Serve(mux)
	h.services.Records.Start()
	for ; ; f.Sleep(control.HeartbeatInterval) {
		var devices []control.DeviceHeartbeat
		for _, d := range opened {
			device := control.DeviceHeartbeat{Device: d.device, Position: readPosition(d.store), IsOffline: d.store.Status().IsOffline}
			devices = append(devices, device)
		}
		heartbeat := new(h.services.MakeHeartbeat(devices))
		heartbeat.Revision = f.current.Revision
		sentAt := f.Now()
		control.HeartbeatMethod.Send(f.endpoint, control.ControllerPeer(f.leaderID), heartbeat, sentAt.Add(control.HeartbeatInterval), func(reply *control.HeartbeatReply, err error) {
			if err == nil {
				f.lease.Renew(reply, sentAt, f.current.Revision)
			}
		})
	}
}
