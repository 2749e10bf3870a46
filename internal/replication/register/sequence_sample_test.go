package register_test

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// A restarted node counts from 0, so a sequence number of its previous process lies in the future of its new ballots.
func TestSlowReadDoesNotRestoreSequenceOfPreviousProcess(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	for value := range uint64(20) {
		c.writeValue(firstKey, value+1)
	}
	c.requireNoError(c.takeCheckpoint())
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from.Role == rpc.RoleGateway && method.Name == "register.probe" && to.ID != 1 {
			return 3 * time.Second, false
		}
		return 0, false
	}
	hasRead := false
	c.gateway.Process.Go(func() {
		_, err := c.gateway.Records.Read(firstKey, register.ReadOptions{})
		hasRead = err == nil
	})
	c.World.RunFor(10 * time.Millisecond)
	c.Restart(1)
	c.requireActive()
	c.writeValue(secondKey, 1)
	if hasRead || !c.World.RunUntil(time.Minute, func() bool { return hasRead }) {
		t.Fatal("the read must end after the write to the restarted node")
	}
	write := c.beginWrite(secondKey)
	c.requireNoError(c.commitWrite(write, 2, nil))
	var written register.ReadResult
	c.requireNoError(c.runTask(c.daemon, func() (err error) {
		written, err = c.daemon.Records.Read(secondKey, register.ReadOptions{})
		return err
	}))
	if start := write.Origin.UploadStartVersion; !start.Less(written.Record.Version) {
		t.Errorf("upload_start_version=%v, expected less than the version=%v of its write", start, written.Record.Version)
	}
}
