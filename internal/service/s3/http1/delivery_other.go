//go:build !linux

package http1

import "syscall"

// readDelivery reports no progress, so only completed writes renew the timeout.
func readDelivery(syscall.RawConn) delivery { return delivery{} }
