package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// monitorInterval is the time without a response after which an endpoint is probed.
const monitorInterval = 250 * time.Millisecond

// endpoint is one server address. It is dead while it gives no HTTP response, of any status, to an
// unauthenticated request on a new connection.
type endpoint struct {
	host, address string
	// tlsConfig is nil for HTTP.
	tlsConfig    *tls.Config
	probeTimeout time.Duration

	isDead, hasResponded atomic.Bool
	// connections has the open *connection values as keys.
	connections sync.Map
	// dials has the *context.CancelFunc of each connection that is being opened as keys.
	dials sync.Map

	probeMutex sync.Mutex
	probeStart time.Time
	probeErr   error
}

type connection struct {
	net.Conn
	endpoint *endpoint
	// isAborted is set when the connection is closed because its endpoint is dead.
	isAborted atomic.Bool
}

func parseEndpoint(text string, options *Options) (*endpoint, error) {
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || len(parsed.Path) > 1 || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("endpoint=%q is neither host:port nor an http or https URL without a path", text)
	}
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))
	e := &endpoint{host: parsed.Host, address: address, probeTimeout: options.ProbeTimeout}
	if parsed.Scheme == "https" {
		e.tlsConfig = cmp.Or(options.TLS, &tls.Config{})
	}
	return e, nil
}

func (e *endpoint) dialSocket(ctx context.Context, timeout time.Duration) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout}
	if e.tlsConfig != nil {
		return (&tls.Dialer{NetDialer: dialer, Config: e.tlsConfig}).DialContext(ctx, "tcp", e.address)
	}
	return dialer.DialContext(ctx, "tcp", e.address)
}

func (e *endpoint) openConnection(timeout time.Duration) (*connection, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	e.dials.Store(&cancel, nil)
	defer e.dials.Delete(&cancel)
	socket, err := e.dialSocket(ctx, timeout)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, endpoint: e}
	e.connections.Store(c, nil)
	return c, nil
}

func (c *connection) Close() error {
	c.endpoint.connections.Delete(c)
	return c.Conn.Close()
}

// checkLiveness returns the result of a probe that began after the call. If the probe fails, it
// aborts the dials and requests in progress, so that a paused server does not hold them until their timeout.
func (e *endpoint) checkLiveness() error {
	callTime := time.Now()
	e.probeMutex.Lock()
	defer e.probeMutex.Unlock()
	if e.probeStart.After(callTime) {
		return e.probeErr
	}
	e.probeStart = time.Now()
	e.probeErr = e.sendProbe()
	e.isDead.Store(e.probeErr != nil)
	if e.probeErr != nil {
		for cancel := range e.dials.Range {
			(*cancel.(*context.CancelFunc))()
		}
		for element := range e.connections.Range {
			c := element.(*connection)
			c.isAborted.Store(true)
			c.Close()
		}
	}
	return e.probeErr
}

func (e *endpoint) sendProbe() error {
	socket, err := e.dialSocket(context.Background(), e.probeTimeout)
	if err != nil {
		return err
	}
	defer socket.Close()
	if err := socket.SetDeadline(time.Now().Add(e.probeTimeout)); err != nil {
		return err
	}
	if _, err := io.WriteString(socket, "HEAD / HTTP/1.1\r\nHost: "+e.host+"\r\nConnection: close\r\n\r\n"); err != nil {
		return err
	}
	_, err = io.ReadAtLeast(socket, make([]byte, 1024), 1)
	return err
}

func (e *endpoint) monitorLiveness(ctx context.Context) {
	for sleepFor(ctx, monitorInterval) {
		if !e.hasResponded.Swap(false) {
			_ = e.checkLiveness() // The result is stored in isDead.
		}
	}
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	// Unlike a select on ctx.Done, time.Sleep neither allocates nor takes a lock shared by all workers.
	const maxStep = 20 * time.Millisecond
	for deadline := time.Now().Add(duration); duration > 0 && ctx.Err() == nil; duration = time.Until(deadline) {
		time.Sleep(min(duration, maxStep))
	}
	return ctx.Err() == nil
}
