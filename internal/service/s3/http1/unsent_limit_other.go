//go:build !linux

package http1

// LimitUnsentBytes leaves the limit to the size of the send buffer.
func (*Exchange) LimitUnsentBytes(int) {}
