//go:build !linux

package http1

import "syscall"

// readPeerState reports an open, active connection.
func readPeerState(syscall.RawConn) peerState { return peerState{} }
