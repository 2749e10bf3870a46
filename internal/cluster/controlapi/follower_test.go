package controlapi

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
)

// muxTransport delivers the calls of one peer to the handlers of others.
type muxTransport struct {
	caller rpc.Peer
	muxes  map[rpc.Peer]*rpc.Mux
}

func (muxTransport) IsSuspected(rpc.Peer) bool { return false }

func (t muxTransport) Send(peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, _ time.Time, done func(rpc.Message, error)) {
	if mux := t.muxes[peer]; mux == nil {
		go done(nil, rpc.Errorf(rpc.CodeUnreachable, "%v is down", peer))
	} else if handler, err := mux.FindHandler(t.caller, method.ID); err != nil {
		go done(nil, err)
	} else {
		go handler.Serve(t.caller, request, done)
	}
}

func openFollower(t *testing.T, directory string) *Follower {
	t.Helper()
	follower, err := NewFollower(FollowerConfig{
		ControllerAddresses: []string{"unused"}, StateDirectory: directory, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(follower.Close)
	return follower
}

// startFollower starts a Follower from a controller that serves m and then stops leading.
func startFollower(t *testing.T, m *catalog.Map, caller rpc.Peer, directory string, holder *rpc.Mux) *Follower {
	t.Helper()
	var isDeposed atomic.Bool
	mux := rpc.NewMux()
	PollMethod.Handle(mux, func(rpc.Peer, *PollRequest) (*PollReply, error) {
		if isDeposed.Load() {
			return nil, MakeRedirect(1, 0)
		}
		return &PollReply{Revision: m.Revision}, nil
	})
	FetchSnapshotMethod.Handle(mux, func(rpc.Peer, *SnapshotRequest) (*SnapshotReply, error) {
		return &SnapshotReply{m.Revision, m.Snapshot().Encode(), true}, nil
	})
	follower := openFollower(t, directory)
	if err := follower.Start(t.Context(), muxTransport{
		caller, map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux, rpc.NodePeer(1): holder},
	}); err != nil {
		t.Fatal(err)
	}
	isDeposed.Store(true)
	return follower
}

func publishAccessKey(t *testing.T, follower *Follower, id string) {
	t.Helper()
	delta := catalog.Delta{Revision: follower.Current().Revision + 1, AccessKeys: []*catalog.AccessKey{{ID: id, Secret: "secret"}}}
	if err := follower.applyDeltas(&PollReply{Revision: delta.Revision, Deltas: [][]byte{delta.Encode()}}); err != nil {
		t.Fatal(err)
	}
}

func TestRevisionSpreadsWithoutControllers(t *testing.T) {
	initial, mux := catalogtest.NewMap(catalogtest.Options{}), rpc.NewMux()
	holder := startFollower(t, initial, rpc.NodePeer(1), t.TempDir(), nil)
	holder.RegisterHandlers(mux)
	publishAccessKey(t, holder, "new-key")
	for _, role := range []rpc.Role{rpc.RoleGateway, rpc.RoleDaemon} {
		follower := startFollower(t, initial, rpc.Peer{Role: role}, "", mux)
		if err := follower.Sync(); rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("Sync = %v, expected CodeUnavailable", err)
		}
		follower.RequestRevision(initial.Revision+1, rpc.NodePeer(1))
		m, err := follower.WaitUntil(t.Context(), func(m *catalog.Map) bool { return m.Revision > initial.Revision })
		if err != nil || (m.FindAccessKey("new-key").Secret != "") != (role == rpc.RoleGateway) {
			t.Errorf("role=%v: error=%v; expected only the gateway to receive the secret", role, err)
		}
	}
}

func TestPersistedCatalogSurvivesTornTail(t *testing.T) {
	directory := t.TempDir()
	follower := startFollower(t, catalogtest.NewMap(catalogtest.Options{}), rpc.NodePeer(1), directory, nil)
	publishAccessKey(t, follower, "first")
	publishAccessKey(t, follower, "second")
	follower.Close()
	if openFollower(t, directory).Current().FindAccessKey("second") == nil {
		t.Fatal("a published revision was not persisted")
	}
	path := filepath.Join(directory, catalogFileName)
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(path, info.Size()-1); err != nil {
		t.Fatal(err)
	}
	if revision, expected := openFollower(t, directory).Current().Revision, follower.Current().Revision-1; revision != expected {
		t.Errorf("revision=%d, expected %d", revision, expected)
	}
}

func TestRevisionIsNotPublishedUnlessPersisted(t *testing.T) {
	initial := catalogtest.NewMap(catalogtest.Options{})
	follower := startFollower(t, initial, rpc.NodePeer(1), t.TempDir(), nil)
	if err := follower.file.file.Close(); err != nil {
		t.Fatal(err)
	}
	delta := catalog.Delta{Revision: initial.Revision + 1}
	reply := &PollReply{Revision: delta.Revision, Deltas: [][]byte{delta.Encode()}}
	if err := follower.applyDeltas(reply); err == nil || follower.Current().Revision != initial.Revision {
		t.Fatalf("after a failed write: error=%v revision=%d, expected an error and %d", err, follower.Current().Revision, initial.Revision)
	}
	if err := follower.applyDeltas(reply); err != nil || follower.Current().Revision != delta.Revision {
		t.Errorf("after a retry: error=%v revision=%d, expected %d", err, follower.Current().Revision, delta.Revision)
	}
}

func TestClientRepeatsRequestUnderOneID(t *testing.T) {
	var controllerIDs []uint32
	requestIDs, muxes := map[RequestID]bool{}, map[rpc.Peer]*rpc.Mux{}
	for _, id := range []uint32{2, 3, 4} {
		muxes[ControllerPeer(id)] = rpc.NewMux()
		ChangeBucketMethod.Handle(muxes[ControllerPeer(id)], func(_ rpc.Peer, change *BucketChange) (*ChangeReply, error) {
			controllerIDs, requestIDs[change.ID] = append(controllerIDs, id), true
			if id != 4 {
				return nil, MakeRedirect(id, 4)
			}
			return &ChangeReply{}, nil
		})
	}
	_, err := NewClient(sched.System{}, muxTransport{rpc.NodePeer(1), muxes}, 5).ChangeBucket(BucketChange{})
	if expected := []uint32{2, 4}; err != nil || !slices.Equal(controllerIDs, expected) || len(requestIDs) != 1 {
		t.Errorf("error=%v controllers=%v request_id_count=%d, expected controllers=%v and one ID", err, controllerIDs, len(requestIDs), expected)
	}
}

func TestHistoryIsBoundedAndConsecutive(t *testing.T) {
	var history History
	const last = maxHistoryLength + 10
	for revision := catalog.Revision(1); revision <= last; revision++ {
		history.Append(&catalog.Delta{Revision: revision}, []byte{0})
	}
	if history.ListDeltas(9, last, rpc.RoleNode) != nil || len(history.ListDeltas(10, last, rpc.RoleNode)) != maxHistoryLength {
		t.Errorf("expected exactly the last %d deltas", maxHistoryLength)
	}
	history.Append(&catalog.Delta{Revision: last + 2}, []byte{0})
	if history.ListDeltas(last, last+2, rpc.RoleNode) != nil {
		t.Error("ListDeltas spans a gap")
	}
}

// timeoutTransport delivers each request and then lets its call time out.
type timeoutTransport struct{ recordRequest func(rpc.Peer) }

func (timeoutTransport) IsSuspected(rpc.Peer) bool { return false }

func (t timeoutTransport) Send(peer rpc.Peer, _ *rpc.Descriptor, _ rpc.Message, deadline time.Time, done func(rpc.Message, error)) {
	t.recordRequest(peer)
	time.AfterFunc(time.Until(deadline), func() { done(nil, rpc.Errorf(rpc.CodeNoReply, "timeout")) })
}

func TestLeaderReceivesEveryHeartbeatWhenRepliesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const intervalCount = 9
		var heartbeatCount atomic.Int64
		follower := openFollower(t, "")
		follower.client = NewClient(sched.System{}, timeoutTransport{func(peer rpc.Peer) {
			if peer == ControllerPeer(1) {
				heartbeatCount.Add(1)
			}
		}}, 3)
		time.AfterFunc(intervalCount*HeartbeatInterval, follower.Close)
		follower.RunHeartbeat(func() Heartbeat { return Heartbeat{} })
		if count := heartbeatCount.Load(); count < intervalCount {
			t.Errorf("heartbeat_count=%d, expected at least %d", count, intervalCount)
		}
	})
}

func TestStartOutlastsOverloadedController(t *testing.T) {
	m, mux := catalogtest.NewMap(catalogtest.Options{NodeCount: 5}), rpc.NewMux()
	PollMethod.Handle(mux, func(rpc.Peer, *PollRequest) (*PollReply, error) { return &PollReply{Revision: m.Revision}, nil })
	var hasRefused atomic.Bool
	FetchSnapshotMethod.Handle(mux, func(rpc.Peer, *SnapshotRequest) (*SnapshotReply, error) {
		if hadRefused := hasRefused.Swap(true); !hadRefused {
			return nil, rpc.Errorf(rpc.CodeOverloaded, "too many calls are in progress")
		}
		return &SnapshotReply{Revision: m.Revision, Data: m.Snapshot().Encode(), IsLast: true}, nil
	})
	transport := muxTransport{caller: rpc.Peer{Role: rpc.RoleDaemon, ID: 1}, muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux}}
	if err := openFollower(t, "").Start(t.Context(), transport); err != nil {
		t.Error(err)
	}
}
