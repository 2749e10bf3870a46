package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

type damagedStore struct{ storage.Store }

func (s damagedStore) Status() storage.Status {
	status := s.Store.Status()
	status.HasLostData = true
	return status
}

func TestOnlyAnUnchangedDiskResumesItsIncarnation(t *testing.T) {
	t.Parallel()
	opener := newTestOpener(time.Hour)
	opened := testutil.MustSucceed(opener.openDevice(config.Device{Name: "healthy", Directory: t.TempDir()}, nil))
	defer opened.store.Close()
	controller := grantingController{m: opener.getMap()}
	disks := testutil.MustSucceed(StartDisks(catalog.Environment{Runtime: sched.System{}, Maps: controller},
		controlapi.NewClient(sched.System{}, controller, 1), []register.Disk{opened.Disk}))
	opened.acknowledgeLoss()
	closed := getPosition(disks.ListDisks()[0])
	if disk, err := disks.resumeDisk(opened.Disk, closed); err != nil || disk.Incarnation != 1 || disk.IsNew {
		t.Fatalf("disk=%+v error=%v, expected incarnation=1 of a disk that is not new", disk, err)
	}
	requireRefusal := func(name string, disk register.Disk, position controlapi.DevicePosition) {
		if _, err := disks.resumeDisk(disk, position); err == nil {
			t.Errorf("%s: the disk resumed, expected a refusal", name)
		}
	}
	later, damaged, other := closed, opened.Disk, opened.Disk
	later.Position.Sequence += 1000
	requireRefusal("old image", opened.Disk, later)
	damaged.Store = damagedStore{damaged.Store}
	requireRefusal("lost data", damaged, closed)
	other.ID++
	requireRefusal("other device", other, closed)
	entry := controller.m.FindDevice(closed.Device)
	entry.IsDeclaredLost = true
	requireRefusal("declared loss", opened.Disk, closed)
	entry.IsDeclaredLost = false

	later.Position = controlapi.Position{Incarnation: 2}
	disks.owned.SetValue(closed.Device, later)
	requireRefusal("image of an earlier incarnation", opened.Disk, later)
	disks.owned.RemoveValue(closed.Device)
	requireRefusal("unfinished start", opened.Disk, closed)
}

func TestDeviceThatCannotResumeStaysDueWithoutControllers(t *testing.T) {
	t.Parallel()
	setting := config.Device{Name: "healthy", Directory: t.TempDir()}
	manager := &deviceManager{
		opener: newTestOpener(time.Hour), locks: map[string]*sched.Semaphore{}, settings: []config.Device{setting},
		connection: &member.Connection{Follower: new(controlapi.Follower)},
	}
	// The device has never started, so it has no incarnation to resume.
	manager.closeStore(testutil.MustSucceed(manager.opener.openDevice(setting, nil)), func() {}, true)
	manager.restartDevice(manager.restarts.takeDue()[0])
	isRunning, due := manager.findRunning(setting.Name) != nil, manager.restarts.takeDue()
	if isRunning || !slices.Equal(due, []string{setting.Name}) {
		t.Errorf("is_running=%t due=%v, expected an offline device that is due for another restart", isRunning, due)
	}
}

// unreachableController loses each request or its reply.
type unreachableController struct{ grantingController }

func (unreachableController) Send(_ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message, _ time.Time, done func(rpc.Message, error)) {
	go done(nil, rpc.Errorf(rpc.CodeUnreachable, "the connection was reset"))
}

func TestDiskResumesAfterAnUnansweredStartRequest(t *testing.T) {
	t.Parallel()
	opener := newTestOpener(time.Hour)
	opened := testutil.MustSucceed(opener.openDevice(config.Device{Name: "healthy", Directory: t.TempDir()}, nil))
	defer opened.store.Close()
	controller := grantingController{m: opener.getMap()}
	disks := testutil.MustSucceed(StartDisks(catalog.Environment{Runtime: sched.System{}, Maps: controller},
		controlapi.NewClient(sched.System{}, controller, 1), []register.Disk{opened.Disk}))
	opened.acknowledgeLoss()
	closed := getPosition(disks.ListDisks()[0])
	disks.removeDisk(closed.Device)
	testutil.MustSucceed(disks.resumeDisk(opened.Disk, closed))

	_, err := disks.startDisks(controlapi.NewClient(sched.System{}, unreachableController{controller}, 1), []register.Disk{opened.Disk})
	if !controlapi.IsControllerBusy(err) {
		t.Fatalf("startDisks() = %v, expected unavailable controllers", err)
	}
	disks.addDisk(testutil.MustSucceed(disks.resumeDisk(opened.Disk, closed)))

	// The request may have been committed, which is no reason to exit.
	controller.m.FindDevice(closed.Device).Incarnation = closed.Position.Incarnation + 1
	testutil.RequireNoError(t, disks.CheckNotSuperseded(controller.m))

	disks.removeDisk(closed.Device)
	testutil.MustSucceed(disks.startDisks(controlapi.NewClient(sched.System{}, controller, 1), []register.Disk{opened.Disk}))
	if _, err := disks.resumeDisk(opened.Disk, closed); err == nil || !strings.Contains(err.Error(), "another start may have superseded") {
		t.Errorf("resumeDisk() = %v after an answered start, expected a refusal", err)
	}
}
