package devclustertest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

// processorsPerCluster keeps a loaded cluster from missing the timeouts of production.
const processorsPerCluster = 4

const pollInterval = 50 * time.Millisecond

var (
	// reservations holds the names of the tests of this process that have processors.
	reservations sync.Map
	// waiterMutex lets one test of this process wait for processors at a time.
	waiterMutex sync.Mutex
)

// ReserveProcessors waits until the machine has processors for another cluster, and holds them until t ends.
// `go test` runs packages in parallel, so the reservations of all its child processes count. Start calls it.
func ReserveProcessors(t testing.TB) {
	t.Helper()
	if _, isReserved := reservations.LoadOrStore(t.Name(), true); isReserved {
		return
	}
	t.Cleanup(func() { reservations.Delete(t.Name()) })
	// The holder of queueLock is served next. The next test of this process waits until the other processes have polled that lock,
	// so a package with many parallel tests cannot starve one whose tests run in turn.
	waiterMutex.Lock()
	defer func() { time.AfterFunc(2*pollInterval, waiterMutex.Unlock) }()
	queueLock := acquireAnyLock(t, "queue", 1)
	defer queueLock.Close()
	lock := acquireAnyLock(t, "processors", max(1, runtime.GOMAXPROCS(0)/processorsPerCluster))
	t.Cleanup(func() { lock.Close() })
}

// acquireAnyLock binds one of lockCount abstract socket addresses, which leave no file and end with the process.
func acquireAnyLock(t testing.TB, name string, lockCount int) net.Listener {
	t.Helper()
	for ; ; time.Sleep(pollInterval) {
		for index := range lockCount {
			listener, err := net.Listen("unix", fmt.Sprintf("@ringstore-test-%d-%s-%d", os.Getppid(), name, index))
			if err == nil {
				return listener
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatal(err)
			}
		}
	}
}
