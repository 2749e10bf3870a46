package http1

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	acceptQueueTimeout      = time.Second
	acceptQueuePollInterval = 100 * time.Microsecond
)

// RefuseConnections makes the listeners refuse new connections, which a load balancer can repeat at another server.
// The connections that were established are still served.
func (s *Server) RefuseConnections() {
	s.isRefusing.Store(true)
	s.mutex.Lock()
	listeners := s.listeners
	s.mutex.Unlock()
	for _, listener := range listeners {
		stopListening(listener)
	}
}

// stopListening waits until Serve has emptied the accept queue, because the kernel resets the connections in it.
// Close would let more arrive until the goroutine in Accept has run. Each call fails only for a listener that is closed.
func stopListening(listener net.Listener) {
	rawListener, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = rawListener.Control(func(descriptor uintptr) {
		for deadline := time.Now().Add(acceptQueueTimeout); time.Now().Before(deadline); time.Sleep(acceptQueuePollInterval) {
			if !isReadable(descriptor) {
				break
			}
		}
		_ = unix.Shutdown(int(descriptor), unix.SHUT_RD)
	})
}

// isReadable reports whether a read or an accept would return at once. It is also true if the query fails.
func isReadable(descriptor uintptr) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return count != 0
		}
	}
}
