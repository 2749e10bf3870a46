package rpc

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Go listens with Multipath TCP by default, which lacks some socket options.
func TestRetransmissionTimeoutIsLoweredOnBothSides(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	if dialErr != nil {
		t.Fatal(dialErr)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	for _, conn := range []net.Conn{dialed, accepted} {
		lowerRetransmissionTimeout(conn)
		file, err := conn.(*net.TCPConn).File()
		if err != nil {
			t.Fatal(err)
		}
		microseconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		_ = file.Close()
		if errors.Is(err, unix.ENOPROTOOPT) && conn == dialed {
			t.Skip("the kernel lacks TCP_RTO_MIN_US")
		}
		if timeout := time.Duration(microseconds) * time.Microsecond; err != nil || timeout > slices.Max(minRetransmissionTimeouts[:]) {
			t.Errorf("is_accepted=%t: timeout=%v error=%v", conn == accepted, timeout, err)
		}
	}
}
