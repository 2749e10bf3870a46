package node

import (
	"errors"
	"os"
	"testing"
	"time"

	"ringstore/internal/base/hostmemory"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// issuingController issues incarnation, and takes every disk for intact.
type issuingController struct {
	grantingController
	incarnation catalog.Incarnation
}

func (c issuingController) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	c.grantingController.Send(peer, method, request, deadline, func(reply rpc.Message, err error) {
		if started, isStart := reply.(*controlapi.StartReply); isStart {
			started.Devices[0] = controlapi.StartedDevice{Incarnation: c.incarnation, IsFirst: c.incarnation == 1}
		}
		done(reply, err)
	})
}

func TestDeviceIsCurrentOnlyWithItsPositionOrItsStop(t *testing.T) {
	t.Parallel()
	var settings config.Node
	settings.CredentialsPath = t.TempDir()
	eraseMemory := func() { testutil.RequireNoError(t, hostmemory.RemoveRecords("", settings.CredentialsPath)) }
	defer eraseMemory()
	directory, image := t.TempDir(), t.TempDir()
	var incarnation catalog.Incarnation
	// runProcess starts the device, calls serve, and ends as a crash does unless that returns the stopped disks.
	runProcess := func(name string, expectedIsCurrent bool, serve func(*DiskSet) []register.Disk) {
		opener := newTestOpener(time.Hour)
		opener.evidence = testutil.MustSucceed(openEvidenceSet(settings))
		opener.getMap().ClusterVersion = rpc.SupportedClusterVersion
		opened := testutil.MustSucceed(opener.openDevice(config.Device{Name: "healthy", Directory: directory}, nil))
		incarnation++
		controller := issuingController{grantingController{m: opener.getMap()}, incarnation}
		disks := testutil.MustSucceed(StartDisks(catalog.Environment{Runtime: sched.System{}, Maps: controller},
			controlapi.NewClient(sched.System{}, controller, 1), []register.Disk{opened.Disk}))
		if isCurrent := opened.Continuity.IsCurrent(); isCurrent != expectedIsCurrent {
			t.Errorf("%s: is_current=%t, expected %t", name, isCurrent, expectedIsCurrent)
		}
		stopped := serve(disks)
		testutil.RequireNoError(t, errors.Join(opened.store.Close(), opener.evidence.closeRecords(stopped)))
	}
	crash, stop := func(*DiskSet) []register.Disk { return nil }, (*DiskSet).MarkStopped
	runProcess("first start", true, crash)
	runProcess("after a crash", true, stop)
	eraseMemory()
	runProcess("after a stop and a reboot", true, func(disks *DiskSet) []register.Disk {
		disk := disks.ListDisks()[0]
		testutil.RequireNoError(t, disk.Store.(*storage.Device).Close())
		testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(directory)))
		return nil
	})
	runProcess("after a second crash", true, crash)
	directory = image
	runProcess("image", false, stop)
	runProcess("image after its stop", false, func(disks *DiskSet) []register.Disk {
		disks.ListDisks()[0].Continuity.RecordRecovery(incarnation)
		return nil
	})
	runProcess("after a recovery and a crash", true, crash)
	eraseMemory()
	runProcess("after a power loss", false, crash)
}

func TestConfiguredMemoryDirectoryMustBeUsable(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.Chmod(directory, 0o777))
	if _, err := openEvidenceSet(config.Node{MemoryDirectory: directory}); err == nil {
		t.Errorf("memory_directory=%q opened, although every user can write it", directory)
	}
}
