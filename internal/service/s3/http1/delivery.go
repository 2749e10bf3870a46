package http1

import (
	"syscall"
	"time"
)

const (
	// maxCreditBytes bounds the acknowledged bytes for which a client is owed time.
	maxCreditBytes    = 256 << 10
	flushPollInterval = 100 * time.Millisecond
)

// delivery is the kernel's state of the output of a connection.
type delivery struct {
	acknowledgedBytes int64
	hasUnsentBytes    bool
}

// deliveryCredit measures the progress of a client that reads slowly. Completed writes do not show it: a socket
// becomes writable only when a third of its buffer is free, and the client's kernel reopens its window in steps
// of 64 KiB or more. So each minProgressBytes that the client has acknowledged earn it one stall timeout.
type deliveryCredit struct {
	raw                            syscall.RawConn
	acknowledgedBytes, creditBytes int64
}

// spendCredit reports whether the client has earned another stall timeout.
func (d *deliveryCredit) spendCredit() bool {
	if acknowledged := readDelivery(d.raw).acknowledgedBytes; acknowledged > d.acknowledgedBytes {
		d.creditBytes, d.acknowledgedBytes = min(d.creditBytes+acknowledged-d.acknowledgedBytes, maxCreditBytes), acknowledged
	}
	if d.creditBytes < minProgressBytes {
		return false
	}
	d.creditBytes -= minProgressBytes
	return true
}

// waitUntilSent precedes the close of a connection, after which the kernel drops the output of a slow client.
func (d *deliveryCredit) waitUntilSent(stallTimeout time.Duration) {
	for deadline := time.Now().Add(stallTimeout); readDelivery(d.raw).hasUnsentBytes; time.Sleep(flushPollInterval) {
		if time.Now().After(deadline) {
			if !d.spendCredit() {
				return
			}
			deadline = deadline.Add(stallTimeout)
		}
	}
}
