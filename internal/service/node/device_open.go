package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/storage"
)

// diskStallTimeout is the time without a completed disk operation after which a node continues without a device.
const diskStallTimeout = 15 * time.Second

// stallIntervalCount waits make up a stall timeout. A pause of the process ends only one, so it costs no healthy disk.
const stallIntervalCount = 15

// deviceOpener opens the devices of one node.
type deviceOpener struct {
	getMap     func() *catalog.Map
	node       ring.NodeID
	allowEmpty bool
	// openTimeout is the time without progress after which an opening is abandoned.
	openTimeout time.Duration
	// stallTimeout is the storage.Options.StallTimeout of each device.
	stallTimeout time.Duration
	// memoryBytes is the storage.Options.MemoryBytes of each device. The rings balance the load, so the shares are equal.
	memoryBytes int64
	indexPool   *storage.IndexPool
	// mountPoints maps each directory that has opened to its mount point at that time.
	mountPoints *sync.Map
	evidence    *evidenceSet
	// mustWait, unless it is nil, reports whether an opening continues after openTimeout.
	// Once it is false, an opening that makes progress has only openTimeout left.
	mustWait func() bool
	// mustStayOpen is the storage.Options.MustWait of each device.
	mustStayOpen func() bool
	// offerLateDevice, unless it is nil, reports whether it has taken ownership of the result of an abandoned opening.
	offerLateDevice func(*device) bool
}

// openAll fails only if no device opens, so that one dead, hung or slow disk does not keep the others down.
// It passes the openResult.lateClose of each abandoned opening to awaitClose. It abandons none until a device opens or ctx ends.
func (o deviceOpener) openAll(
	ctx context.Context, settings []config.Device, awaitClose func(string, <-chan struct{}),
) (devices []*device, err error) {
	var hasDevice atomic.Bool
	o.mustWait = func() bool { return !hasDevice.Load() && ctx.Err() == nil }
	results := make([]openResult, len(settings))
	var group sync.WaitGroup
	for index, setting := range settings {
		group.Go(func() {
			results[index] = o.openUnlessStalled(setting)
			hasDevice.CompareAndSwap(false, results[index].err == nil)
		})
	}
	group.Wait()
	for index, result := range results {
		if result.lateClose != nil {
			awaitClose(settings[index].Name, result.lateClose)
		}
		if result.err == nil {
			devices = append(devices, result.device)
		} else {
			err = errors.Join(err, fmt.Errorf("device=%q: %w", settings[index].Name, result.err))
		}
	}
	if len(devices) == 0 {
		return nil, err
	}
	if err != nil {
		slog.Error("starting without some devices", "error", err)
	}
	return devices, nil
}

type openResult struct {
	device *device
	err    error
	// lateClose is nil unless the opening was abandoned. It is closed once that holds no file.
	lateClose <-chan struct{}
}

// openUnlessStalled cannot interrupt a system call, so it offers or closes a device that opens after the timeout.
func (o deviceOpener) openUnlessStalled(setting config.Device) openResult {
	progress, opened, abandoned := make(chan struct{}, 1), make(chan openResult), make(chan struct{})
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		d, err := o.openDevice(setting, func() {
			select {
			case progress <- struct{}{}:
			default:
			}
		})
		select {
		case opened <- openResult{device: d, err: err}:
		case <-abandoned:
			if err == nil {
				isAdopted := o.offerLateDevice != nil && o.offerLateDevice(d)
				if isAdopted {
					return
				}
				err = d.store.Close()
				d.store.WaitUntilClosed()
			}
			slog.Warn("a hung disk answers again", "directory", setting.Directory, "error", err)
		}
	}()
	abandon := func(reason string) openResult {
		close(abandoned)
		paths := fmt.Sprintf("directory=%q", setting.Directory)
		if setting.IndexDirectory != "" {
			paths += fmt.Sprintf(" index_directory=%q", setting.IndexDirectory)
		}
		return openResult{err: fmt.Errorf("open device: %s: %s for %v", paths, reason, o.openTimeout), lateClose: closed}
	}
	ticks := time.Tick(o.openTimeout / stallIntervalCount)
	for silentCount, delayCount := 0, 0; ; {
		select {
		case result := <-opened:
			return result
		case <-progress:
			silentCount = 0
		case <-ticks:
			silentCount++
			if o.mustWait != nil {
				if o.mustWait() {
					if silentCount%stallIntervalCount == 0 {
						slog.Warn("waiting for a disk that does not answer", "directories", setting.ListDirectories())
					}
					continue
				}
				delayCount++
			}
			// The first interval of each count can be incomplete.
			if silentCount > stallIntervalCount {
				return abandon("the disk has not answered")
			}
			if delayCount > stallIntervalCount {
				return abandon("the device will start later, because it has delayed the node")
			}
		}
	}
}

func (o deviceOpener) openDevice(setting config.Device, observeProgress func()) (*device, error) {
	m := o.getMap()
	entry := m.FindDeviceByName(o.node, setting.Name)
	if entry == nil {
		return nil, fmt.Errorf("node_id=%d has no such device in the cluster; run `ringstore device add` first", o.node)
	}
	opened, err := o.openEntry(m, entry, setting, observeProgress)
	for _, earlier := range m.ListNodeDevices(o.node) {
		// A removed device holds partitions until it is drained, even if a new one has taken its name.
		if errors.Is(err, storage.ErrWrongIdentity) && earlier != entry && earlier.Name == entry.Name && !earlier.IsDrained {
			opened, err = o.openEntry(m, earlier, setting, observeProgress)
		}
	}
	return opened, err
}

func (o deviceOpener) openEntry(m *catalog.Map, entry *catalog.Device, setting config.Device, observeProgress func()) (*device, error) {
	formatErr, evidence := o.checkMayFormat(setting), o.evidence.getEvidence(m.ClusterID, entry.ID)
	store, err := storage.Open(storage.Options{
		Directory: setting.Directory, IndexDirectory: setting.IndexDirectory, ClusterID: m.ClusterID, DeviceID: uint32(entry.ID),
		DeviceNonce: entry.Nonce, AllowEmpty: formatErr == nil || o.allowEmpty,
		CapacityBytes: uint64(setting.CapacityBytes), CacheBytes: setting.CacheBytes, ObserveSequence: evidence.ObserveSequence,
		ObserveCommit: newCommitObserver(setting.Name), ObserveProgress: observeProgress, StallTimeout: o.stallTimeout, MustWait: o.mustStayOpen,
		PermitsFormat5: func() bool { return true }, MemoryBytes: o.memoryBytes, WALBytes: setting.WALBytes, IndexPool: o.indexPool,
	})
	if errors.Is(err, storage.ErrEmptyDirectory) {
		return nil, fmt.Errorf("%w; %w", err, formatErr)
	} else if err != nil {
		return nil, err
	}
	o.recordOpening(setting)
	disk := register.Disk{ID: entry.ID, Store: store, Continuity: evidence, Tables: versiontable.Options{MaxBytes: store.VersionTableBytes()}}
	return &device{Disk: disk, store: store, setting: setting}, nil
}
