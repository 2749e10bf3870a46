package http1

import (
	"time"

	"golang.org/x/sys/unix"

	"ringstore/internal/base/rawio"
)

func queryPeerState(descriptor uintptr) peerState {
	var info unix.TCPInfo
	if rawio.ReadTCPInfo(descriptor, &info) != nil {
		return peerState{}
	}
	return peerState{
		isClosed:          info.State != unix.BPF_TCP_ESTABLISHED,
		idleDuration:      time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond,
		inputIdleDuration: time.Duration(info.Last_data_recv) * time.Millisecond,
	}
}
