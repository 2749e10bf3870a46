//go:build !linux

package http1

// queryPeerState reports an open, active connection.
func queryPeerState(uintptr) peerState { return peerState{} }
