package rpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeouts replace the kernel's 200 ms, for which one lost packet would delay every call on its
// connection. The kernel refuses less than two timer ticks. It adds the measured round trip, and delays no
// acknowledgment beyond this timeout.
var minRetransmissionTimeouts = [...]time.Duration{5 * time.Millisecond, 20 * time.Millisecond}

// maxRetransmissionTimeout is the least that the kernel accepts. Without it, a connection stays silent after a cut for up
// to as long as the cut has lasted. The kernel then closes a cut connection within 15 s, as the silence timeout does.
const maxRetransmissionTimeout = time.Second

// lowerRetransmissionTimeout has no effect before Linux 6.15.
func lowerRetransmissionTimeout(conn net.Conn) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	// The handshake reports a closed connection, and an old kernel keeps its defaults.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
		for _, timeout := range minRetransmissionTimeouts {
			if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds())) == nil {
				return
			}
		}
	})
}
