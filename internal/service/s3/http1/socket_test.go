package http1

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// A process that resumes after a stall may run its timers before it polls its sockets.
func TestInputThatArrivedDuringStallOfServerIsRead(t *testing.T) {
	listener := testutil.MustSucceed(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	client := testutil.MustSucceed(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	defer client.Close()
	s := testutil.MustSucceed(newSocket(testutil.MustSucceed(listener.Accept()), shortTimeout))
	defer s.Close()
	s.limitReads(shortTimeout, false)
	poll := s.input.poll
	s.input.poll = func(attempt func(descriptor uintptr) bool) error {
		s.input.poll = poll
		testutil.RequireNoError(t, poll(func(descriptor uintptr) bool { return !attempt(descriptor) }))
		testutil.MustSucceed(io.WriteString(client, "a"))
		time.Sleep(2 * shortTimeout)
		return os.ErrDeadlineExceeded
	}
	if byteCount, err := s.Read(make([]byte, 1)); byteCount != 1 || err != nil {
		t.Errorf("byte_count=%d error=%v, expected the byte that arrived in time", byteCount, err)
	}
}
