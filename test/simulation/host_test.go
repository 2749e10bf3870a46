package simulation

import (
	"encoding/binary"
	"fmt"
	"log/slog"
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

// host is a machine with one disk, a node and its daemon.
type host struct {
	*cluster
	id           ring.NodeID
	device       ring.DeviceID
	node, daemon *follower
	store        *memstore.Store
	// services is nil unless the node serves.
	services *node.Services
	// isDestroyed means that the node never starts again.
	isDestroyed bool
	// hasLostData holds from the loss of the disk until the device votes again or is on no list.
	hasLostData bool
}

func startHost(c *cluster, id ring.NodeID) *host {
	h := &host{cluster: c, id: id, device: ring.DeviceID(id), store: memstore.New(nil, memstore.Options{})}
	h.startNode()
	h.startDaemon()
	return h
}

// startNode does nothing while the node runs.
func (h *host) startNode() {
	if h.isDestroyed || h.node != nil && !h.node.IsKilled() {
		return
	}
	h.Tracef("start node=%d", h.id)
	h.node = h.startFollower(rpc.NodePeer(h.id), h.runNode)
	h.store = memstore.Open(h.node, h.store.Snapshot(), memstore.Options{
		MinCommitLatency: 100 * time.Microsecond, MaxCommitLatency: 2 * time.Millisecond,
		OnDurable: func(batch *storage.Batch) { h.disks.observeBatch(h.device, batch) },
	})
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
		h.store.Crash()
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

// replaceDisk kills the node and gives it image, or an empty disk if image is nil.
func (h *host) replaceDisk(image *memstore.Snapshot) {
	h.killNode()
	h.Tracef("replace the disk of node=%d has_image=%v", h.id, image != nil)
	if h.hasLostData, h.store = true, memstore.New(nil, memstore.Options{}); image != nil {
		h.store = memstore.Open(nil, image, memstore.Options{})
	}
	h.disks.removeDevice(h.device, true)
	h.disks.loadImage(h.device, h.store)
}

func (h *host) corruptCopy(fragment *storedFragment) bool {
	fragment.removeCopy(h.device, true)
	fragment.corrupt |= makeDeviceSet(h.device)
	return h.store.CorruptBlob(fragment.storageKey, h.world.Random.IntN(len(fragment.data)))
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
	for _, h := range c.hosts {
		if !h.isDestroyed && (!h.isActive() || c.getMap().IsDeviceDown(h.device)) {
			return fmt.Errorf("node=%d is not active: is_serving=%v is_down=%v", h.id, h.services != nil, c.getMap().IsDeviceDown(h.device))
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

// startDisk obtains, persists and confirms an incarnation.
func (h *host) startDisk(f *follower) (register.Disk, error) {
	reply, err := f.controller.StartDevices(f.current, []control.DevicePosition{{Device: h.device, Position: readPosition(h.store)}})
	if err != nil {
		return register.Disk{}, err
	}
	if !waitUntil(f, time.Minute, func() bool { return f.current.Revision >= reply.Revision }) {
		return register.Disk{}, fmt.Errorf("revision=%d did not arrive", reply.Revision)
	}
	started, batch := reply.Devices[0], &storage.Batch{UsesReserve: true}
	batch.Set(incarnationKey, binary.BigEndian.AppendUint32(nil, uint32(started.Incarnation)))
	if err = storage.CommitAndWait(f, h.store, batch); err == nil {
		err = f.controller.ConfirmDevices([]control.DevicePosition{{Device: h.device, Position: readPosition(h.store)}})
	}
	return register.Disk{
		ID: h.device, Incarnation: started.Incarnation, IsNew: started.IsFirst,
		Store: h.store, Blobs: blob.NewDevice(h.device, started.Incarnation, h.store),
	}, err
}

func (h *host) runNode(f *follower) {
	disk, err := h.startDisk(f)
	for ; err != nil; disk, err = h.startDisk(f) {
		f.Sleep(time.Second)
	}
	c, mux := h.newClients(f), rpc.NewMux()
	c.blobs.LocalNode = h.id
	h.services = testutil.MustSucceed(node.NewServices(fence.Dependencies{
		Environment: f.getEnvironment(), Controller: f.controller, Blobs: c.blobs, Records: c.records, Objects: c.objects,
		Disks: []register.Disk{disk}, GetUsage: c.listings.GetUsage,
	}, &observedMachine{history: h.history}, listing.ServerOptions{SplitThreshold: h.options.splitThreshold}, mux))
	control.PollMethod.Handle(mux, f.answerPeer)
	f.endpoint.Serve(mux)
	h.services.Records.Start()
	for ; ; f.Sleep(control.HeartbeatInterval) {
		device := control.DeviceHeartbeat{Device: h.device, Position: readPosition(h.store), IsOffline: h.store.Status().IsOffline}
		heartbeat := &control.Heartbeat{Revision: f.current.Revision, Devices: []control.DeviceHeartbeat{device}, Statistics: h.services.Statistics()}
		sentAt := f.Now()
		control.HeartbeatMethod.Send(f.endpoint, control.ControllerPeer(f.leaderID), heartbeat, sentAt.Add(control.HeartbeatInterval), func(reply *control.HeartbeatReply, err error) {
			if err == nil {
				f.lease.Renew(reply, sentAt, f.current.Revision)
			}
		})
	}
}
