package diskcheck

import (
	"sort"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// newOfflineService returns a Service whose ListReferences reads pages, manifests and parts from disks.
func newOfflineService(m *catalog.Map, disks []*Disk, entries []register.Entry) *object.Service {
	mux := rpc.NewMux()
	environment := catalog.Environment{Runtime: sched.System{}, Transport: localTransport{mux}, Maps: FixedSource{m}}
	var devices []*blob.Device
	for _, d := range disks {
		devices = append(devices, d.blobs)
	}
	blob.NewServer(environment, devices).Register(mux)
	return object.NewService(environment, sortedRecords{entries: entries}, blob.NewClient(environment))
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
type localTransport struct{ mux *rpc.Mux }

func (localTransport) IsSuspected(rpc.Peer) bool { return false }

func (t localTransport) Send(_ rpc.Peer, method *rpc.Descriptor, request rpc.Message, _ time.Time, done func(rpc.Message, error)) {
	caller := rpc.Peer{Role: rpc.RoleAdmin}
	if handler, err := t.mux.FindHandler(caller, method.ID); err != nil {
		go done(nil, err)
	} else {
		go handler.Serve(caller, request, done)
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
