package http1

import "golang.org/x/sys/unix"

// LimitUnsentBytes makes Write wait while the kernel holds byteCount bytes that it cannot send yet. Bytes in flight do not
// count, so the limit costs no throughput on a long path. 0 restores the default of the system.
func (e *Exchange) LimitUnsentBytes(byteCount int) {
	// Both calls fail only for a closed socket.
	_ = e.connection.socket.credit.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}
