package diskcheck

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// maxOpenDiskCount bounds the open files: a cluster can have more devices than a process has descriptors.
// Only the holders of a single key can exceed it.
const maxOpenDiskCount = 16

// offlineService is a Service whose ListReferences reads pages, manifests and parts from disks, after openHolders.
type offlineService struct {
	*object.Service
	server  *blob.Server
	holders map[catalog.Key][]*Disk
	stores  map[*Disk]*storage.Device
	// requestMutex is read-locked by each request, because a hedged read can outlast ListReferences.
	requestMutex sync.RWMutex
}

func newOfflineService(m *catalog.Map, disks []*Disk, entries []register.Entry) *offlineService {
	s := &offlineService{holders: map[catalog.Key][]*Disk{}, stores: map[*Disk]*storage.Device{}}
	for _, d := range disks {
		for _, stored := range d.Copies {
			if !slices.Contains(s.holders[stored.Owner], d) {
				s.holders[stored.Owner] = append(s.holders[stored.Owner], d)
			}
		}
	}
	mux := rpc.NewMux()
	environment := catalog.Environment{Runtime: sched.System{}, Transport: localTransport{mux, &s.requestMutex}, Maps: FixedSource{m}}
	// NewServer requires a device, but this one has no open store.
	s.server = blob.NewServer(environment, []*blob.Device{blob.NewDevice(disks[0].ID, latestIncarnation, nil)})
	s.server.RemoveDevice(disks[0].ID)
	s.server.Register(mux)
	s.Service = object.NewService(environment, sortedRecords{entries: entries}, blob.NewClient(environment))
	return s
}

// openHolders opens every disk that has a copy of entry.Key, if its record references a page or a manifest.
func (s *offlineService) openHolders(entry register.Entry) error {
	if !hasMetadataBlobs(entry.Record) {
		return nil
	}
	holders := s.holders[entry.Key]
	closedCount := len(slices.DeleteFunc(slices.Clone(holders), func(d *Disk) bool { return s.stores[d] != nil }))
	if len(s.stores)+closedCount > maxOpenDiskCount {
		if err := s.closeDisks(); err != nil {
			return err
		}
	}
	for _, d := range holders {
		if s.stores[d] != nil {
			continue
		}
		store, err := d.openStore()
		if err != nil {
			return err
		}
		s.stores[d] = store
		s.server.AddDevice(blob.NewDevice(d.ID, latestIncarnation, store))
	}
	return nil
}

func (s *offlineService) closeDisks() (err error) {
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	for d, store := range s.stores {
		s.server.RemoveDevice(d.ID)
		err = errors.Join(err, store.Close())
	}
	clear(s.stores)
	return err
}

// hasMetadataBlobs returns false for a malformed record, which ListReferences reports.
func hasMetadataBlobs(record *register.Record) bool {
	var value machine.Value
	if err := value.DecodeRecord(record); err != nil {
		return false
	}
	return len(value.Pages)+len(value.TrashPages)+len(value.UploadPages) > 0 ||
		slices.ContainsFunc(slices.Concat(value.Versions, value.Trash), func(version machine.Descriptor) bool { return version.PartCount > 0 })
}

// FixedSource is a catalog.Source with one Map and the local clock.
type FixedSource struct{ Map *catalog.Map }

// Current implements catalog.Source.
func (s FixedSource) Current() *catalog.Map { return s.Map }

// RequestRevision implements catalog.Source.
func (FixedSource) RequestRevision(catalog.Revision, rpc.Peer) {}

// IsConnected implements catalog.Source. The down marks of the Map apply.
func (FixedSource) IsConnected() bool { return true }

// HoldsCatalogLease implements catalog.Source.
func (FixedSource) HoldsCatalogLease() bool { return false }

// ClusterTime implements catalog.Source.
func (FixedSource) ClusterTime() time.Time { return time.Now() }

// ProjectedClusterTime implements catalog.Source.
func (s FixedSource) ProjectedClusterTime() time.Time { return s.ClusterTime() }

// ReferenceTime implements catalog.Source.
func (FixedSource) ReferenceTime() time.Time { return time.Now() }

// localTransport serves the requests to every peer in this process.
type localTransport struct {
	mux          *rpc.Mux
	requestMutex *sync.RWMutex
}

func (localTransport) IsSuspected(rpc.Peer) bool { return false }

func (t localTransport) Send(_ rpc.Peer, method *rpc.Descriptor, request rpc.Message, _ time.Time, done func(rpc.Message, error)) {
	caller := rpc.Peer{Role: rpc.RoleAdmin}
	if handler, err := t.mux.FindHandler(caller, method.ID); err != nil {
		go done(nil, err)
	} else {
		go func() {
			t.requestMutex.RLock()
			handler.Serve(caller, request, func(reply rpc.Message, err error) {
				t.requestMutex.RUnlock()
				done(reply, err)
			})
		}()
	}
}

// sortedRecords has the only method of object.Records that ListReferences calls.
type sortedRecords struct {
	object.Records
	entries []register.Entry
}

func (r sortedRecords) Scan(
	_ ring.PartitionID, lower, upper catalog.Key, _ int, _ register.ReadOptions,
) ([]register.Entry, catalog.Key, error) {
	findIndex := func(key catalog.Key) int {
		return sort.Search(len(r.entries), func(index int) bool { return r.entries[index].Key >= key })
	}
	return r.entries[findIndex(lower):findIndex(upper)], "", nil
}
