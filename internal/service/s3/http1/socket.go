package http1

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/cpuload"
	"ringstore/internal/base/rawio"
	"ringstore/internal/base/sched"
)

// minProgressBytes is how much of a body a client must transfer in each StallTimeout.
const minProgressBytes = 8 << 10

// socket lies below TLS, and bounds the time for which the server waits for its client. Only Close may
// be called concurrently with another method.
type socket struct {
	*net.TCPConn
	input, output direction
	credit        deliveryCredit
	clock         inputClock
	// timestamp is the receipt of the input that was last read, in Unix nanoseconds, or 0.
	timestamp int64
	// unreadInput precedes the input that the kernel holds.
	unreadInput inputQueue
	// hasEndedInput means that no input follows unreadInput.
	hasEndedInput bool
	// onRead, if not nil, precedes each Read.
	onRead func()
	// batch, if not nil, collects the writes.
	batch *buffer.Buffer
	// writtenBytes counts the output, and acceptedBytes is its value after the last Write that succeeded.
	writtenBytes, acceptedBytes int64
	unsent                      unsentBodies
	// delayEndedAt is the time of the last Exchange.RecordServerDelay, or nil.
	delayEndedAt atomic.Pointer[time.Time]
}

// direction is the reading or the writing half of a socket.
//
// Invariant: while it waits, the deadline of the socket is at or before the end of its budget. An earlier
// deadline stays until it fires, so a busy connection updates its timer once per timeout, not per request.
type direction struct {
	transfer    func(descriptor uintptr, data []byte) (int, error)
	poll        func(attempt func(descriptor uintptr) bool) error
	setDeadline func(time.Time) error
	// attempt is attemptTransfer, bound once.
	attempt func(descriptor uintptr) bool
	// mayExtend, if not nil, reports whether to add renewal to a budget that is spent.
	mayExtend func() bool
	// isCanceled, if not nil, reports whether a deadline ends the wait although budget remains.
	isCanceled func() bool
	// onAttempt, if not nil, precedes each system call, which a wait repeats after each attemptInterval unless that is 0.
	onAttempt       func(descriptor uintptr)
	attemptInterval time.Duration

	// budget is the remaining time to wait. If renewal is not zero, it replaces budget after each minProgressBytes.
	budget, renewal time.Duration
	progressBytes   int
	deadline        time.Time

	// These fields hold the transfer in progress.
	data         []byte
	byteCount    int
	err          error
	waitingSince time.Time
}

func newSocket(accepted net.Conn, stallTimeout time.Duration) (*socket, error) {
	tcp, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("connection of type %T is not a TCP socket", accepted)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{
		TCPConn: tcp,
		input:   direction{poll: raw.Read, setDeadline: tcp.SetReadDeadline},
		output: direction{
			transfer: rawio.Write, poll: raw.Write, setDeadline: tcp.SetWriteDeadline, budget: stallTimeout, renewal: stallTimeout,
		},
	}
	s.input.attempt, s.output.attempt = s.input.attemptTransfer, s.output.attemptTransfer
	s.input.transfer, s.input.onAttempt = s.readWithTimestamp, s.sampleInput
	s.credit.raw, s.output.mayExtend = raw, s.credit.spendCredit
	return s, nil
}

// limitReads lets the following reads wait for timeout in total or, if isRenewed, for each minProgressBytes.
func (s *socket) limitReads(timeout time.Duration, isRenewed bool) {
	s.input.budget, s.input.renewal, s.input.progressBytes = timeout, 0, 0
	if isRenewed {
		s.input.renewal = timeout
	}
}

func (s *socket) Read(destination []byte) (int, error) {
	if s.onRead != nil {
		s.onRead()
	}
	if len(s.unreadInput.chunks) > 0 {
		var byteCount int
		byteCount, s.timestamp = s.unreadInput.readChunk(destination)
		return byteCount, nil
	}
	if s.hasEndedInput {
		return 0, io.EOF
	}
	return s.readFromKernel(destination)
}

func (s *socket) readFromKernel(destination []byte) (int, error) {
	byteCount, err := s.input.transferOnce(destination)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		byteCount, err = s.readWithoutWaiting(destination)
	}
	if startedAt := s.getWaitStart(); !startedAt.IsZero() {
		s.clock.recordWait(startedAt)
	}
	s.clock.idleSince = time.Time{}
	s.clock.recordBytes(byteCount)
	if byteCount == 0 && err == nil && len(destination) > 0 {
		err = io.EOF
	}
	return byteCount, err
}

func (s *socket) Write(data []byte) (total int, err error) {
	if s.batch != nil {
		s.batch.Data = append(s.batch.Data, data...)
		return len(data), nil
	}
	for byteCount := 0; total < len(data) && err == nil; total += byteCount {
		byteCount, err = s.output.transferOnce(data[total:])
	}
	s.writtenBytes += int64(total)
	if err == nil {
		s.acceptedBytes = s.writtenBytes
	}
	return total, err
}

// transferOnce waits until one system call has moved bytes or failed.
func (d *direction) transferOnce(data []byte) (int, error) {
	d.data, d.byteCount, d.waitingSince = data, 0, time.Time{}
	err := d.poll(d.attempt)
	for errors.Is(err, os.ErrDeadlineExceeded) && d.mayWaitLonger() {
		d.deadline = time.Time{}
		if err = d.setDeadline(d.deadline); err == nil {
			err = d.poll(d.attempt)
		}
	}
	d.data = nil
	if err == nil {
		err = d.err
	}
	cpuload.RecordTransfer(d.byteCount)
	if isRenewed := d.recordProgress(d.byteCount); !isRenewed && !d.waitingSince.IsZero() {
		d.budget -= time.Since(d.waitingSince)
	}
	return d.byteCount, err
}

// readWithoutWaiting follows a timeout, and ignores the deadline. If this process was stalled, the peer may have been in time.
func (s *socket) readWithoutWaiting(destination []byte) (byteCount int, err error) {
	controlErr := s.credit.raw.Control(func(descriptor uintptr) { byteCount, err = s.input.transfer(descriptor, destination) })
	if controlErr != nil || err != nil {
		return 0, cmp.Or(controlErr, os.ErrDeadlineExceeded)
	}
	s.input.recordProgress(byteCount)
	return byteCount, nil
}

// recordProgress reports whether byteCount has renewed the budget.
func (d *direction) recordProgress(byteCount int) bool {
	d.progressBytes += byteCount
	if d.renewal == 0 || d.progressBytes < minProgressBytes {
		return false
	}
	d.budget, d.progressBytes = d.renewal, d.progressBytes%minProgressBytes
	return true
}

func (d *direction) mayWaitLonger() bool {
	if d.isCanceled != nil && d.isCanceled() {
		return false
	}
	return d.waitingSince.IsZero() || time.Since(d.waitingSince) < d.budget || d.extendBudget()
}

func (d *direction) extendBudget() bool {
	if d.mayExtend == nil || !d.mayExtend() {
		return false
	}
	d.budget += d.renewal
	return true
}

// attemptTransfer returns false to wait until the descriptor is ready.
func (d *direction) attemptTransfer(descriptor uintptr) bool {
	if d.onAttempt != nil {
		d.onAttempt(descriptor)
	}
	for d.err = syscall.EINTR; d.err == syscall.EINTR; { //nolint:errorlint // It is never wrapped.
		d.byteCount, d.err = d.transfer(descriptor, d.data)
	}
	if d.err != syscall.EAGAIN { //nolint:errorlint // It is never wrapped.
		return true
	}
	if d.waitingSince.IsZero() {
		d.waitingSince = time.Now()
	}
	limit := d.waitingSince.Add(d.budget)
	if d.attemptInterval > 0 {
		limit = sched.Earliest(limit, time.Now().Add(d.attemptInterval))
	}
	if d.deadline.IsZero() || limit.Before(d.deadline) {
		d.deadline, d.err = limit, d.setDeadline(limit)
		return d.err != nil
	}
	return false
}
