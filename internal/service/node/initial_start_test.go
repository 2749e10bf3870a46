package node

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// grantingController is the transport and the catalog of a node whose controller grants each start of one device.
type grantingController struct {
	catalog.Source
	m *catalog.Map
}

func (c grantingController) Current() *catalog.Map   { return c.m }
func (grantingController) IsSuspected(rpc.Peer) bool { return false }

func (grantingController) Send(_ rpc.Peer, _ *rpc.Descriptor, request rpc.Message, _ time.Time, done func(rpc.Message, error)) {
	if _, isStart := request.(*controlapi.StartRequest); isStart {
		go done(&controlapi.StartReply{Devices: []controlapi.StartedDevice{{Incarnation: 1}}}, nil)
	} else {
		go done(&rpc.Empty{}, nil)
	}
}

// stallingStore refuses stallCount commits with the error of a timeout in mapDisks.
type stallingStore struct {
	storage.Store
	stallCount int
}

func (s *stallingStore) Commit(batch *storage.Batch, done func(error)) error {
	if s.stallCount > 0 {
		s.stallCount--
		return storage.ErrStalled
	}
	return s.Store.Commit(batch, done)
}

func TestInitialStartIsRepeatedUntilOnlyDiskAnswers(t *testing.T) {
	t.Parallel()
	opener := newTestOpener(time.Hour)
	opened := testutil.MustSucceed(opener.openDevice(config.Device{Name: "healthy", Directory: t.TempDir()}, nil))
	opened.Store = &stallingStore{Store: opened.Store, stallCount: 2}
	controller := grantingController{m: opener.getMap()}
	manager := &deviceManager{running: map[string]*device{"healthy": opened}, connection: &member.Connection{
		Environment: catalog.Environment{Runtime: sched.System{}, Maps: controller},
		Client:      controlapi.NewClient(sched.System{}, controller, 1),
	}}
	if err := manager.startInitialDisks(t.Context()); err != nil || len(manager.disks.ListDisks()) != 1 {
		t.Errorf("startInitialDisks() = %v, expected a start with the disk", err)
	}
	testutil.RequireNoError(t, manager.close())
}
