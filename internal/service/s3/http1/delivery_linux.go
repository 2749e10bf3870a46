package http1

import (
	"syscall"

	"golang.org/x/sys/unix"

	"ringstore/internal/base/rawio"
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

// readSentBytes counts the output that has left the host, also after a reset. It returns 0 for a closed socket.
func readSentBytes(raw syscall.RawConn) (byteCount int64) {
	// Control fails only for a closed socket.
	_ = raw.Control(func(descriptor uintptr) {
		var info unix.TCPInfo
		if rawio.ReadTCPInfo(descriptor, &info) == nil {
			// Bytes_sent needs Linux 4.19.
			byteCount = int64(max(info.Bytes_sent-info.Bytes_retrans, info.Bytes_acked))
		}
	})
	return byteCount
}
