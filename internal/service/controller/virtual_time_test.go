package controller

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/testing/virtualnet"
	"ringstore/internal/transport/rpc"
)

// testHost is the network and the clock of a testCluster. Its zero value has the real ones.
type testHost struct{ network *virtualnet.Network }

// virtualHosts maps the test of a bubble to its testHost.
var virtualHosts sync.Map

// runInVirtualTime runs a parallel test, whose clusters no stall of the machine can affect.
//
// A goroutine that waits for a sync.Mutex stops the clock. So the test blocks if it makes two requests at the same time
// which the leader orders with a mutex, and the first has to wait for a timer.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	testutil.SetTimeout(t, 10*time.Minute)
	defer func() {
		// Raft never resolves some futures after its shutdown, which leaves a goroutine of waitForRaft.
		if value := recover(); value != nil && !strings.Contains(fmt.Sprint(value), "main bubble goroutine has exited") {
			panic(value)
		}
	}()
	start := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// A bubble starts in the year 2000, and package rpc counts time from the start of the process.
		time.Sleep(time.Until(start))
		virtualHosts.Store(t, testHost{new(virtualnet.Network)})
		test(t)
	})
}

func getHost(t testing.TB) testHost {
	value, _ := virtualHosts.Load(t)
	host, _ := value.(testHost)
	return host
}

func (h testHost) listen(address string) (net.Listener, error) {
	if h.network == nil {
		return net.Listen("tcp", address)
	}
	return h.network.Listen(address)
}

func (h testHost) getDialer() rpc.Dialer {
	if h.network == nil {
		return nil
	}
	return h.network.Dial
}

func (h testHost) getRuntime() sched.Runtime {
	if h.network == nil {
		return sched.System{}
	}
	return bubbleRuntime{}
}

type bubbleRuntime struct{ sched.System }

func (bubbleRuntime) BootNow() time.Time { return time.Now() }
