package http1

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// delayedListener keeps each connection in the accept queue for some time.
type delayedListener struct{ *net.TCPListener }

func (l delayedListener) Accept() (net.Conn, error) {
	time.Sleep(20 * time.Millisecond)
	return l.TCPListener.Accept()
}

func TestRefuseConnectionsServesTheAcceptQueue(t *testing.T) {
	listener := testutil.MustSucceed(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	address := listener.Addr().(*net.TCPAddr)
	s := &Server{Handle: handleTestRequest, StallTimeout: testTimeout, Logger: slog.New(slog.DiscardHandler)}
	defer s.Close()
	served := make(chan error, 1)
	go func() { served <- s.Serve(delayedListener{listener}) }()
	var clients []*net.TCPConn
	for range 4 {
		client := testutil.MustSucceed(net.DialTCP("tcp", nil, address))
		defer client.Close()
		clients = append(clients, client)
	}
	expectResponse(t, clients[0], nextRequest, "200 /next")
	s.RefuseConnections()
	if _, err := net.DialTCP("tcp", nil, address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("error=%v, expected a refused connection", err)
	}
	for _, client := range clients {
		expectResponse(t, client, nextRequest, "200 /next")
	}
	testutil.RequireNoError(t, <-served)
}
