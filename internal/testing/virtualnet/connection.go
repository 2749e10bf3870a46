package virtualnet

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// connection is one end of a non-blocking socket pair, because package rpc makes its own system calls. It waits on channels
// in place of the runtime's poller. That is exact, because the kernel delivers the bytes of a Unix socket within the write.
// At most one goroutine may wait in each direction.
type connection struct {
	// file keeps the descriptor open during each call of raw.Control.
	file          *os.File
	raw           syscall.RawConn
	address       net.Addr
	peer          *connection
	isClosed      atomic.Bool
	input, output direction
}

type direction struct {
	// ready holds a value if an attempt may have another result than the last one.
	ready    chan struct{}
	deadline atomic.Pointer[time.Time]
}

func (d *direction) notify() {
	select {
	case d.ready <- struct{}{}:
	default:
	}
}

func (d *direction) setDeadline(deadline time.Time) error {
	d.deadline.Store(&deadline)
	d.notify()
	return nil
}

func newConnectionPair(address net.Addr) (first, second *connection, err error) {
	// ForkLock keeps a child process from inheriting the descriptors.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	first, firstErr := newConnection(descriptors[0], address)
	second, secondErr := newConnection(descriptors[1], address)
	first.peer, second.peer = second, first
	return first, second, errors.Join(firstErr, secondErr)
}

func newConnection(descriptor int, address net.Addr) (c *connection, err error) {
	syscall.CloseOnExec(descriptor)
	// The descriptor still blocks, so NewFile does not add it to the poller.
	c = &connection{file: os.NewFile(uintptr(descriptor), address.String()), address: address}
	c.input.ready, c.output.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	c.raw, err = c.file.SyscallConn()
	return c, errors.Join(err, syscall.SetNonblock(descriptor, true))
}

// retryUntilDone calls attempt whenever own is ready, and notifies opposite, which is the same direction at the peer.
func (c *connection) retryUntilDone(own, opposite *direction, attempt func(descriptor uintptr) (isDone bool)) error {
	for {
		var expiry <-chan time.Time
		if deadline := own.deadline.Load(); deadline != nil && !deadline.IsZero() {
			if time.Until(*deadline) <= 0 {
				return os.ErrDeadlineExceeded
			}
			expiry = time.After(time.Until(*deadline))
		}
		isDone := false
		if c.isClosed.Load() || c.raw.Control(func(descriptor uintptr) { isDone = attempt(descriptor) }) != nil {
			return net.ErrClosed
		}
		// A write that has to wait has moved no bytes. If it woke the reader, the two would wake each other forever.
		if isDone || own == &c.input {
			opposite.notify()
		}
		if isDone {
			return nil
		}
		select {
		case <-own.ready:
		case <-expiry:
		}
	}
}

// transferBytes waits until call, which is syscall.Read or syscall.Write, has a result.
func (c *connection) transferBytes(own, opposite *direction, call func(int, []byte) (int, error), data []byte) (count int, err error) {
	waitErr := c.retryUntilDone(own, opposite, func(descriptor uintptr) bool {
		count, err = call(int(descriptor), data)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if waitErr != nil {
		return 0, waitErr
	}
	return max(count, 0), err
}

func (c *connection) Read(destination []byte) (int, error) {
	count, err := c.transferBytes(&c.input, &c.peer.output, syscall.Read, destination)
	if count == 0 && err == nil && len(destination) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *connection) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = c.transferBytes(&c.output, &c.peer.input, syscall.Write, data[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}

func (c *connection) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	// A running attempt delays the close of the descriptor, but the peer must see the end of the stream when it wakes.
	err := c.raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	for _, d := range []*direction{&c.input, &c.output, &c.peer.input, &c.peer.output} {
		d.notify()
	}
	return errors.Join(err, c.file.Close())
}

func (c *connection) LocalAddr() net.Addr                      { return c.address }
func (c *connection) RemoteAddr() net.Addr                     { return c.address }
func (c *connection) SetReadDeadline(deadline time.Time) error { return c.input.setDeadline(deadline) }
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.output.setDeadline(deadline)
}
func (c *connection) SyscallConn() (syscall.RawConn, error) { return rawConnection{c}, nil }

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// rawConnection implements syscall.RawConn.
type rawConnection struct{ *connection }

func (c rawConnection) Read(attempt func(uintptr) bool) error {
	return c.retryUntilDone(&c.input, &c.peer.output, attempt)
}

func (c rawConnection) Write(attempt func(uintptr) bool) error {
	return c.retryUntilDone(&c.output, &c.peer.input, attempt)
}

// Control assumes that call has written.
func (c rawConnection) Control(call func(uintptr)) error {
	defer c.peer.input.notify()
	return c.raw.Control(call)
}
