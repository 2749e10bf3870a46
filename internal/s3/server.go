package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"ringstore/internal/buffer"
)

const (
	defaultStallTimeout = 30 * time.Second
	idleTimeout         = 2 * time.Minute
	minProgressBytes    = 8 << 10
	maxHeaderBytes      = 16 << 10
)

// ServerOptions configures a Server. The zero value serves plain HTTP.
type ServerOptions struct {
	// CertificateFile and KeyFile are PEM files that turn TLS on. Changes to them are loaded without a restart.
	CertificateFile, KeyFile string
	// StallTimeout bounds the time to receive a request's headers, and to transfer each 8 KiB of a
	// body in either direction. The default is 30 s. A transfer has no total limit.
	StallTimeout time.Duration
}

// Server serves a Handler over HTTP/1.1, the only version that S3 offers.
type Server struct {
	server       http.Server
	tlsConfig    *tls.Config
	stallTimeout time.Duration
}

// NewServer returns an error if the certificate cannot be loaded.
func NewServer(handler *Handler, options ServerOptions) (*Server, error) {
	stallTimeout := cmp.Or(options.StallTimeout, defaultStallTimeout)
	s := &Server{stallTimeout: stallTimeout, server: http.Server{
		Handler:           handler,
		ReadHeaderTimeout: stallTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(handler.logger.Handler(), slog.LevelWarn),
		ConnContext:       attachConnection,
	}}
	if options.CertificateFile != "" || options.KeyFile != "" {
		loader, err := newCertificateLoader(options.CertificateFile, options.KeyFile, handler.logger)
		if err != nil {
			return nil, err
		}
		s.tlsConfig = &tls.Config{GetCertificate: loader.getCertificate, NextProtos: []string{"http/1.1"}}
	}
	return s, nil
}

// Serve accepts connections from listener. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	listener = &connectionListener{listener, s.stallTimeout}
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting connections and waits for the requests in progress until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error { return s.server.Shutdown(ctx) }

// Close closes the listeners and all connections at once.
func (s *Server) Close() error { return s.server.Close() }

type connectionListener struct {
	net.Listener
	stallTimeout time.Duration
}

func (l *connectionListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &connection{Conn: socket, stallTimeout: l.stallTimeout}, nil
}

type connectionKey struct{}

func attachConnection(ctx context.Context, socket net.Conn) context.Context {
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, socket)
}

// connection lies below TLS. It bounds stalled writes, and can join the writes of one response,
// which net/http splits at 4 KiB.
type connection struct {
	net.Conn
	stallTimeout time.Duration

	// mutex guards batch: crypto/tls may write an alert from another goroutine.
	mutex sync.Mutex
	batch *buffer.Buffer
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.writeAll(data)
	}
	c.batch.Data = append(c.batch.Data, data...)
	return len(data), nil
}

// writeAll fails only if the client takes longer than stallTimeout to accept minProgressBytes.
func (c *connection) writeAll(data []byte) (int, error) {
	for total := 0; ; {
		if err := c.SetWriteDeadline(time.Now().Add(c.stallTimeout)); err != nil {
			return total, err
		}
		byteCount, err := c.Conn.Write(data[total:])
		if total += byteCount; byteCount < minProgressBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
	}
}

// progressMeter sums the time that reads have waited for the client since it last completed minProgressBytes.
type progressMeter struct {
	byteCount int
	waitTime  time.Duration
}

func (m *progressMeter) recordTransfer(byteCount int, startedAt time.Time) {
	m.waitTime += time.Since(startedAt)
	if m.byteCount += byteCount; m.byteCount >= minProgressBytes {
		*m = progressMeter{}
	}
}

// startBatch holds back about size bytes of writes until flushBatch.
func (c *connection) startBatch(size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = buffer.Get(size)
	c.batch.Data = c.batch.Data[:0]
}

func (c *connection) flushBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.writeAll(c.batch.Data)
	c.batch.Release()
	c.batch = nil
	return err
}

// CloseWrite lets net/http deliver an error response before it closes a connection with an unread body.
func (c *connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}
