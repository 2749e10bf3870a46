package rpc

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/cpuload"
	"ringstore/internal/base/rawio"
)

const (
	tlsHeaderSize          = 5
	maxRecordPlaintextSize = 16 << 10
	// socketBufferSize is the most that one system call reads or writes.
	socketBufferSize = 256 << 10
)

// wouldBlockError is temporary, so crypto/tls keeps the connection and its partial record intact.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "socket has no bytes to read" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

var errWouldBlock error = wouldBlockError{}

// socket lies between crypto/tls and TCP. It is an ordinary blocking net.Conn until startBatching.
// From then on one system call moves many TLS records, through pooled buffers that are held only while
// there are bytes to move.
type socket struct {
	// encodedCount counts the encoded frames. Its load before a callback orders the encoding of the request before the
	// caller's reuse of it. The reply does so too, but neither the memory model nor the race detector knows the network.
	encodedCount atomic.Uint64

	net.Conn
	secure *tls.Conn
	// peerVersion is the one in the hello of the other side.
	peerVersion ClusterVersion
	// peerNonce is the one in the certificate of the other side. isForeign means that it was wrong when the socket was accepted.
	peerNonce uint64
	isForeign bool
	// raw is nil until startBatching.
	raw syscall.RawConn

	// The reading goroutine owns these fields.
	descriptor      uintptr
	input, unread   []byte
	recordHeader    [tlsHeaderSize]byte
	recordHeaderEnd int
	recordRemaining int
	isDrained       bool

	// isLastRecord means that a flush follows the next record, which therefore needs no buffer if it is alone.
	isLastRecord atomic.Bool
	// outputMutex is needed because crypto/tls writes alerts from the reading goroutine.
	outputMutex  sync.Mutex
	output       *buffer.Buffer
	unwritten    []byte
	writeOnce    func(descriptor uintptr)
	writeTimeout time.Duration
}

func (s *socket) startBatching(writeTimeout time.Duration) (err error) {
	provider, isSocket := s.Conn.(syscall.Conn)
	if !isSocket {
		return fmt.Errorf("connection of type %T is not a TCP socket", s.Conn)
	}
	s.writeTimeout = writeTimeout
	s.writeOnce = func(descriptor uintptr) {
		// The blocking write that follows a failure reports the error.
		if count, err := rawio.Write(descriptor, s.unwritten); err == nil {
			s.unwritten = s.unwritten[count:]
		}
	}
	s.raw, err = provider.SyscallConn()
	return err
}

// runReadLoop calls consume whenever the socket is readable, until it returns an error other than
// errWouldBlock. consume reads from s.secure until that fails.
//
// Only EAGAIN proves that it is safe to wait. A short read does not, because the end of the stream may
// share its readiness edge.
func (s *socket) runReadLoop(consume func(io.Reader) error) error {
	var consumeErr error
	err := s.raw.Read(func(descriptor uintptr) bool {
		input := buffer.Get(socketBufferSize)
		s.descriptor, s.input, s.isDrained = descriptor, input.Data, false
		consumeErr = consume(s.secure)
		s.input, s.unread = nil, nil
		input.Release()
		return consumeErr != errWouldBlock //nolint:errorlint // It is never wrapped.
	})
	if err != nil {
		return err
	}
	return consumeErr
}

// Read never crosses the end of a TLS record. Otherwise crypto/tls grows its input buffer, which it
// never shrinks, to several records.
func (s *socket) Read(destination []byte) (int, error) {
	if s.recordRemaining > 0 {
		count, err := s.readBytes(destination[:min(len(destination), s.recordRemaining)])
		s.recordRemaining -= count
		return count, err
	}
	count, err := s.readBytes(destination[:min(len(destination), tlsHeaderSize-s.recordHeaderEnd)])
	s.recordHeaderEnd += copy(s.recordHeader[s.recordHeaderEnd:], destination[:count])
	if s.recordHeaderEnd == tlsHeaderSize {
		s.recordHeaderEnd, s.recordRemaining = 0, int(binary.BigEndian.Uint16(s.recordHeader[3:]))
		// Adding the buffered part of the body saves crypto/tls a second read, which allocates.
		bodyCount := copy(destination[count:], s.unread[:min(len(s.unread), s.recordRemaining)])
		s.unread, s.recordRemaining, count = s.unread[bodyCount:], s.recordRemaining-bodyCount, count+bodyCount
	}
	return count, err
}

func (s *socket) readBytes(destination []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Read(destination)
	}
	for len(s.unread) == 0 {
		if s.isDrained && cpuload.GetValue('a') > 0 {
			return 0, errWouldBlock
		}
		count, err := rawio.Read(s.descriptor, s.input)
		switch {
		case err == syscall.EAGAIN: //nolint:errorlint // It is never wrapped.
			return 0, errWouldBlock
		case err == syscall.EINTR: //nolint:errorlint // It is never wrapped.
		case err != nil:
			return 0, os.NewSyscallError("read", err)
		case count == 0:
			return 0, io.EOF
		default:
			s.unread, s.isDrained = s.input[:count], count < len(s.input)
		}
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// Write buffers one TLS record until flush.
func (s *socket) Write(record []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Write(record)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil && s.isLastRecord.Load() {
		return len(record), s.writeBytesLocked(record)
	}
	if s.output != nil && len(s.output.Data)+len(record) > cap(s.output.Data) {
		if err := s.flushLocked(); err != nil {
			return 0, err
		}
	}
	if s.output == nil {
		s.output = buffer.Get(socketBufferSize)
		s.output.Data = s.output.Data[:0]
	}
	s.output.Data = append(s.output.Data, record...)
	return len(record), nil
}

// writeAndFlush blocks until the kernel has accepted the buffered records and those of plaintext.
func (s *socket) writeAndFlush(plaintext []byte) error {
	s.isLastRecord.Store(len(plaintext) <= maxRecordPlaintextSize)
	_, err := s.secure.Write(plaintext)
	s.isLastRecord.Store(false)
	if err != nil {
		return err
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return s.flushLocked()
}

func (s *socket) flushLocked() error {
	if s.output == nil {
		return nil
	}
	err := s.writeBytesLocked(s.output.Data)
	s.output.Release()
	s.output = nil
	return err
}

func (s *socket) writeBytesLocked(data []byte) error {
	s.unwritten = data
	defer func() { s.unwritten = nil }()
	if err := s.raw.Control(s.writeOnce); err != nil || len(s.unwritten) == 0 {
		return err
	}
	// Only a write that has to wait pays for a timer.
	if err := s.SetWriteDeadline(time.Now().Add(s.writeTimeout)); err != nil {
		return err
	}
	if _, err := s.Conn.Write(s.unwritten); err != nil {
		return err
	}
	return s.SetWriteDeadline(time.Time{})
}
