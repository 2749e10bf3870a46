package simulation

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/replication/continuity"
	"ringstore/internal/replication/continuity/continuitytest"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/daemon"
	"ringstore/internal/service/node"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

var incarnationKey = []byte{storage.PrefixNode, 'i'}

// disk is the medium of one device.
type disk struct {
	owner  *host
	device ring.DeviceID
	store  *memstore.Store
	// memory is the part of the host's memory that outlives a process. evidence belongs to the running one.
	memory   continuitytest.Memory
	evidence *continuity.Evidence
	// hasLostData holds from the loss of the disk until the device votes again or is on no list.
	hasLostData bool
	// isDetached means that the disk was discarded while its node stays.
	isDetached bool
	// servedUntil is the time at which the device last stopped serving.
	servedUntil time.Time
}

// host is a machine with its disks, a node and its daemon.
type host struct {
	*cluster
	// disk is the first of attached, and the only one in a run without an operator.
	*disk
	attached []*disk
	// opened holds the disks that the latest process uses.
	opened       []*disk
	id           ring.NodeID
	node, daemon *follower
	// services is nil unless the node serves.
	services *node.Services
	diskSet  *node.DiskSet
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
		d.openStore()
	}
}

func (d *disk) openStore() {
	h := d.owner
	if d.evidence == nil {
		d.evidence = continuity.NewEvidence(&d.memory)
	}
	d.evidence.ObserveSequence(d.store.Status().Sequence)
	d.store = memstore.Open(h.node, d.store.Snapshot(), memstore.Options{
		MinCommitLatency: 100 * time.Microsecond, MaxCommitLatency: 2 * time.Millisecond, HasCostlySeeks: h.id%2 == 0,
		HasFormat5: h.id%4 != 3,
		OnDurable: func(batch *storage.Batch) {
			d.evidence.ObserveSequence(d.store.Status().Sequence)
			h.disks.observeDisk(d, batch)
		},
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
		for _, d := range h.opened {
			d.recordServiceEnd()
			d.evidence = nil
			d.store.Crash()
		}
		h.node.Kill()
		h.services = nil
	}
}

// inlineRuntime makes a Store commit before Commit returns.
type inlineRuntime struct{ sched.System }

func (inlineRuntime) Go(task func()) { task() }

// stopNode is killNode, after which the disks are as node.DiskSet.MarkStopped leaves them.
func (h *host) stopNode() {
	isServing := h.services != nil
	h.killNode()
	if !isServing {
		return
	}
	for _, served := range h.diskSet.ListDisks() {
		d := h.devices[served.ID-1]
		d.store = memstore.Open(inlineRuntime{}, d.store.Snapshot(), memstore.Options{})
		batch, isCurrent := h.diskSet.MakeStopBatch(served)
		if isCurrent {
			d.memory = continuitytest.Memory{}
		}
		if err := d.store.Commit(batch, func(error) {}); err != nil {
			h.reportViolation("record the stop of device=%d: %v", d.device, err)
		}
	}
}

func (h *host) killProcesses() {
	h.killNode()
	h.daemon.Kill()
}

func (h *host) cutPower() {
	h.killProcesses()
	for _, d := range h.attached {
		d.memory = continuitytest.Memory{}
	}
	h.mayAwaitDevices = h.mayAwaitDevices || !h.isDestroyed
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
	d.owner.killNode()
	d.replaceContents(image)
}

// replaceContents requires that no process uses d.
func (d *disk) replaceContents(image *memstore.Snapshot) {
	h := d.owner
	h.Tracef("replace device=%d of node=%d has_image=%v", d.device, h.id, image != nil)
	d.hasLostData, d.store = true, memstore.New(nil, memstore.Options{})
	if image != nil {
		d.store, h.mayAwaitDevices = memstore.Open(nil, image, memstore.Options{}), true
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
		h.verifyVersionTables()
		statistics := h.services.Records.Statistics()
		h.Counts["register.checkpoint"] += int(statistics.CheckpointCount)
		h.Counts["register.install"] += int(statistics.InstallCount)
		h.Counts["register.recovery"] += int(statistics.RecoveryCount)
		h.Counts["register.reproposal"] += int(statistics.ReproposalCount)
	}
}

func (h *host) verifyVersionTables() {
	if !h.options.verifiesTables || h.services == nil {
		return
	}
	tableCount, err := h.services.Records.VerifyVersionTables()
	if err != nil {
		h.reportViolation("node=%d: %w", h.id, err)
	}
	h.Counts["register.verified_table"] += tableCount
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

func readPosition(store *memstore.Store) controlapi.Position {
	position := controlapi.Position{Sequence: store.Status().Sequence}
	// An offline store has no readable incarnation.
	if encoded, _ := store.Get(incarnationKey); encoded != nil {
		position.Incarnation = catalog.Incarnation(binary.BigEndian.Uint32(encoded))
	}
	return position
}

func (h *host) runNode(f *follower, attached []*disk) {
	var opened []register.Disk
	for _, d := range attached {
		opened = append(opened, register.Disk{ID: d.device, Store: d.store, Continuity: d.evidence, Tables: h.options.tables})
	}
	disks, err := node.StartDisks(f.getEnvironment(), f.controller, opened)
	for ; err != nil; disks, err = node.StartDisks(f.getEnvironment(), f.controller, opened) {
		f.Sleep(time.Second)
	}
	c, mux := h.newClients(f), rpc.NewMux()
	c.blobs.LocalNode, h.diskSet = h.id, disks
	h.services = testutil.MustSucceed(node.NewServices(node.Dependencies{
		Environment: f.getEnvironment(), Controller: f.controller, Blobs: c.blobs, Records: c.records, Objects: c.objects,
		Disks: disks.ListDisks(), GetUsage: c.listings.GetUsage, OpenConsumer: h.makeConsumerOpener(f),
		MeasureUsage: h.options.measureUsage,
		// The cache is small, and absent from every third node, so that most reads still need the fragments.
		PlainCopyBytes: max(int(h.id%3)*2048, h.options.plainCopyBytes),
	}, &observedMachine{history: h.history}, listing.ServerOptions{SplitThreshold: h.options.splitThreshold}, mux))
	if count := h.options.maxPendingEventCount; count > 0 {
		h.services.Events.MaxPendingCount = count
	}
	imports := h.newImportServer(c, mux)
	controlapi.PollMethod.Handle(mux, f.answerPeer)
	disks.Register(mux)
	f.endpoint.Serve(mux)
	h.services.Records.Start()
	if h.options.recordsEvidence {
		f.Go(func() {
			for recorder := (node.EvidenceRecorder{Disks: disks, Controller: f.controller}); ; f.Sleep(100 * time.Millisecond) {
				// The next pass repeats one that fails.
				_ = recorder.RecordEvidence()
			}
		})
	}
	var clock controlapi.LeaderClock
	for ; ; f.Sleep(controlapi.HeartbeatInterval) {
		h.restartIfDeclaredLost(f)
		h.verifyVersionTables()
		imports.Supervise()
		heartbeat := new(h.services.MakeHeartbeat(disks))
		heartbeat.Revision, heartbeat.CollectedAt = f.current.Revision, clock.ComputeTime(f.Now())
		sentAt := f.Now()
		controlapi.HeartbeatMethod.Send(f.endpoint, controlapi.ControllerPeer(f.leaderID), heartbeat, sentAt.Add(controlapi.HeartbeatInterval),
			func(reply *controlapi.HeartbeatReply, err error) {
				if err == nil {
					clock.RecordReply(reply, f.Now())
					f.lease.Renew(reply, sentAt, f.current.Revision)
				}
			})
	}
}
