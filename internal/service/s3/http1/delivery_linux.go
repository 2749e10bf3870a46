package http1

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// readDelivery returns the zero delivery for a connection that has ended.
func readDelivery(raw syscall.RawConn) (state delivery) {
	// Control fails only for a closed socket.
	_ = raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.State != unix.BPF_TCP_CLOSE {
			state = delivery{acknowledgedBytes: int64(info.Bytes_acked), hasUnsentBytes: info.Notsent_bytes > 0}
		}
	})
	return state
}
