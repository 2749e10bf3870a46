// Package netfault makes the kernel drop the IPv4 TCP packets of child processes, without privileges, a
// proxy or their cooperation.
//
// It duplicates their sockets with pidfd_getfd and sets IP_TTL and IP_MINTTL: a socket drops each packet
// whose TTL is below its minimum. Accepted sockets inherit both values. A socket that a process dials
// during a cut works until the next scan.
package netfault

import (
	"context"
	"errors"
	"time"

	"ringstore/internal/base/sched"
)

const (
	scanInterval = 25 * time.Millisecond

	// A prepared peer drops the packets that are sent with droppedTTL.
	droppedTTL  = 1
	peerMinTTL  = 2
	defaultTTL  = 64
	blockingTTL = 255
	// A peer of a process with packet loss drops a share of the packets that are sent with lossyTTL.
	lossyTTL = 33
)

// Direction selects the packets that a cut drops.
type Direction uint8

// The directions, as seen from the process that is cut off.
const (
	Inbound Direction = 1 << iota
	Outbound
	Both = Inbound | Outbound
)

// socketOptions holds 0 for a value that stays unchanged.
type socketOptions struct {
	ttl, minTTL int
	loss        *lossFilter
}

// lossFilter drops percent of the inbound packets, or only of those with ttl unless that is 0.
type lossFilter struct{ percent, ttl uint32 }

var healedOptions = socketOptions{ttl: defaultTTL, minTTL: peerMinTTL}

func (d Direction) makeOptions() (options socketOptions) {
	if d&Inbound != 0 {
		options.minTTL = blockingTTL
	}
	if d&Outbound != 0 {
		options.ttl = droppedTTL
	}
	return options
}

// PreparePeer makes the current sockets of the child pid drop the packets of a process with an Outbound
// cut. It must not overlap with a cut of pid. It fails if the system does not permit cuts.
func PreparePeer(pid int) error { return setSocketOptions(pid, 0, socketOptions{minTTL: peerMinTTL}) }

// LosePackets drops percent of the packets between pid and peerPIDs in each direction until ctx ends, except on
// the local port exemptPort of pid. It attaches socket filters, which recent kernels permit only with CAP_NET_ADMIN.
func LosePackets(ctx context.Context, pid int, peerPIDs []int, percent uint32, exemptPort int) (err error) {
	setLoss := func(ttl int, percent uint32) error {
		err := setSocketOptions(pid, exemptPort, socketOptions{ttl: ttl, loss: &lossFilter{percent: percent}})
		for _, peer := range peerPIDs {
			err = errors.Join(err, setSocketOptions(peer, 0, socketOptions{loss: &lossFilter{percent: percent, ttl: lossyTTL}}))
		}
		return err
	}
	for isLossy := true; isLossy; isLossy = err == nil && sched.SleepContext(ctx, time.Second) {
		err = setLoss(lossyTTL, percent)
	}
	return errors.Join(err, setLoss(defaultTTL, 0))
}

// CutProcess drops packets of the child pid until ctx ends, except on its local port exemptPort.
func CutProcess(ctx context.Context, pid int, direction Direction, exemptPort int) (err error) {
	for isCut := true; isCut; isCut = err == nil && sched.SleepContext(ctx, scanInterval) {
		err = setSocketOptions(pid, exemptPort, direction.makeOptions())
	}
	// The later scans cover the sockets that were in the accept queue during the first.
	for _, delay := range []time.Duration{0, scanInterval, 10 * scanInterval} {
		time.Sleep(delay)
		err = errors.Join(err, setSocketOptions(pid, exemptPort, healedOptions))
	}
	return err
}
