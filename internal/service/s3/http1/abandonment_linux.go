package http1

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func readPeerState(raw syscall.RawConn) (state peerState) {
	// Control fails only for a closed socket.
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			state.isClosed = info.State != unix.BPF_TCP_ESTABLISHED
			state.idleDuration = time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond
			state.inputIdleDuration = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	state.isClosed = state.isClosed || controlErr != nil
	return state
}
