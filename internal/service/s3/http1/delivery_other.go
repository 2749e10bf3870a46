//go:build !linux

package http1

import (
	"math"
	"syscall"
)

// readDelivery reports no progress, so only completed writes renew the timeout.
func readDelivery(syscall.RawConn) delivery { return delivery{} }

// readSentBytes counts every completed write as sent.
func readSentBytes(syscall.RawConn) int64 { return math.MaxInt64 }
