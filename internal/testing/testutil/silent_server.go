package testutil

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// StartHTTP2Server serves handler over TLS on a loopback address until the test ends. After silenceConnections, the open
// connections send nothing and are not reset, as after a failover. New connections work.
func StartHTTP2Server(t *testing.T, handler http.Handler) (server *httptest.Server, silenceConnections func()) {
	server = httptest.NewUnstartedServer(handler)
	listener := &failoverListener{Listener: server.Listener}
	server.Listener, server.EnableHTTP2 = listener, true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, func() { listener.generation.Add(1) }
}

type failoverListener struct {
	net.Listener
	generation atomic.Int64
}

func (l *failoverListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return &failoverConnection{Conn: accepted, listener: l, generation: l.generation.Load()}, err
}

type failoverConnection struct {
	net.Conn
	listener   *failoverListener
	generation int64
}

func (c *failoverConnection) Write(data []byte) (int, error) {
	if c.generation != c.listener.generation.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
