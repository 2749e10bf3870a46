package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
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

// multiDeviceController grants a start of any number of devices.
type multiDeviceController struct{ grantingController }

func (c multiDeviceController) Send(to rpc.Peer, method *rpc.Descriptor, request rpc.Message, end time.Time, done func(rpc.Message, error)) {
	if start, isStart := request.(*controlapi.StartRequest); isStart {
		go done(&controlapi.StartReply{Devices: slices.Repeat([]controlapi.StartedDevice{{Incarnation: 1}}, len(start.Devices))}, nil)
	} else {
		c.grantingController.Send(to, method, request, end, done)
	}
}

// commitErrorStore refuses every commit with err.
type commitErrorStore struct {
	storage.Store
	err error
}

func (s commitErrorStore) Commit(*storage.Batch, func(error)) error { return s.err }

// openWithLateDevice returns a manager that runs first, and has abandoned the opening of another device.
func openWithLateDevice(t *testing.T) (manager *deviceManager, first *device) {
	opener := newTestOpener(150 * time.Millisecond)
	controller := multiDeviceController{grantingController{m: opener.getMap()}}
	var openCount atomic.Int32
	abandoned := make(chan struct{})
	defer close(abandoned)
	opener.getMap = func() *catalog.Map {
		if openCount.Add(1) > 1 {
			<-abandoned
		}
		return controller.m
	}
	manager = &deviceManager{
		opener: opener, running: map[string]*device{}, locks: map[string]*sched.Semaphore{},
		settings: []config.Device{{Name: "hung", Directory: t.TempDir()}, {Name: "healthy", Directory: t.TempDir()}},
		connection: &member.Connection{
			Environment: catalog.Environment{Runtime: sched.System{}, Maps: controller},
			Client:      controlapi.NewClient(sched.System{}, controller, 1),
		},
	}
	testutil.RequireNoError(t, manager.openInitialDevices(t.Context(), true))
	t.Cleanup(func() {
		for _, setting := range manager.settings {
			testutil.RequireNoError(t, manager.waitUntilUnlocked(setting.Name))
		}
		testutil.RequireNoError(t, manager.close())
	})
	return manager, manager.listRunning()[0]
}

func TestLateDeviceReplacesOneThatCannotStart(t *testing.T) {
	for name, commitErr := range map[string]error{"hang": storage.ErrStalled, "I/O error": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			manager, first := openWithLateDevice(t)
			first.Store = commitErrorStore{first.Store, commitErr}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			testutil.RequireNoError(t, manager.startInitialDisks(ctx))
			if disks := manager.disks.ListDisks(); len(disks) != 1 || disks[0].ID == first.ID {
				t.Errorf("disks=%v, expected only the late device", disks)
			}
		})
	}
}

func TestLateDeviceReplacesOneThatCannotLoad(t *testing.T) {
	t.Parallel()
	manager, _ := openWithLateDevice(t)
	testutil.RequireNoError(t, manager.startInitialDisks(t.Context()))
	var diskCounts []int
	_, err := manager.loadInitialServices(t.Context(), func() (*Services, error) {
		diskCounts = append(diskCounts, len(manager.disks.ListDisks()))
		return nil, syscall.EIO
	})
	if due := manager.restarts.takeDue(); !errors.Is(err, syscall.EIO) || !slices.Equal(diskCounts, []int{1, 2}) || len(due) > 0 {
		t.Errorf("error=%v disk_counts=%v due=%v, expected EIO after a second load with the late device", err, diskCounts, due)
	}
}

func TestUnusedLateDeviceIsRestarted(t *testing.T) {
	t.Parallel()
	manager, _ := openWithLateDevice(t)
	testutil.RequireNoError(t, manager.startInitialDisks(t.Context()))
	testutil.MustSucceed(manager.loadInitialServices(t.Context(), func() (*Services, error) { return new(Services), nil }))
	testutil.WaitUntil(t, time.Minute, "the late device is due", func() bool { return len(manager.restarts.takeDue()) == 1 })
}
