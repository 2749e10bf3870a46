package register_test

import (
	"testing"
	"time"

	"ringstore/internal/transport/rpc"
)

// The read finds the last write on a minority, and the client knows only the coordinator whose disk has failed.
func TestReadOutlastsFailedDiskOfCoordinator(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	write := c.beginWrite(firstKey)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.accept" && to.ID == 3
	}
	c.requireNoError(c.commitWrite(write, 2, nil))
	c.Network.Intercept = nil
	c.Node(1).Store.SetOffline(true)
	c.requireValue(firstKey, 2)
}
