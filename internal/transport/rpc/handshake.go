package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"
)

const (
	protocolVersion = 2
	helloMagic      = "RSRP"
	helloSize       = 8

	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
)

// lane is the purpose of a connection. The values are part of the wire format.
type lane uint8

const (
	laneDefault lane = iota
	laneBulk
	// laneStream carries raw bytes, not frames.
	laneStream
	// laneProbe ends after the hellos.
	laneProbe
)

var (
	errUnknownAddress   = errors.New("address is unknown")
	errUnsupportedHello = errors.New("unsupported hello")
)

// hello is the first message in each direction. The dialer sends its own first.
type hello struct {
	lane lane
	// isServing means that the sender answers requests on this connection.
	isServing bool
	// version is the highest one that the sender supports.
	version ClusterVersion
}

func writeHello(writer io.Writer, h hello) error {
	encoded := append([]byte(helloMagic), protocolVersion, byte(h.lane), 0, byte(h.version))
	if h.isServing {
		encoded[6] = 1
	}
	_, err := writer.Write(encoded)
	return err
}

func readHello(reader io.Reader) (hello, error) {
	var encoded [helloSize]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	h := hello{lane: lane(encoded[5]), isServing: encoded[6] == 1, version: ClusterVersion(encoded[7])}
	switch {
	case string(encoded[:4]) != helloMagic || h.lane > laneProbe:
		return hello{}, fmt.Errorf("%w: magic=%q lane=%d", errUnsupportedHello, encoded[:4], h.lane)
	case encoded[4] != protocolVersion:
		return hello{}, fmt.Errorf("%w: the peer has protocol_version=%d and this process has protocol_version=%d; "+
			"stop every process of the older release before you start the newer one", errUnsupportedHello, encoded[4], protocolVersion)
	}
	return h, nil
}

// runHandshake runs exchange under the handshake timeout, and closes s if it fails.
func runHandshake(ctx context.Context, s *socket, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = s.Close() })
	err := exchange()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = s.Close()
		return fmt.Errorf("handshake with address=%v: %w", s.RemoteAddr(), err)
	}
	return nil
}

// Dialer opens a connection that implements syscall.Conn.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	return dialer.DialContext(ctx, "tcp", address)
}

// SetDialer replaces TCP for a test, unless dialer is nil. It is called before the first request.
func (e *Endpoint) SetDialer(dialer Dialer) {
	if dialer != nil {
		e.dialer = dialer
	}
}

// dial returns an authenticated socket on which peer has accepted the lane.
func (e *Endpoint) dial(ctx context.Context, peer Peer, requested lane) (*socket, error) {
	address, found := e.resolve(peer)
	if !found {
		return nil, errUnknownAddress
	}
	dialCounter.Inc()
	startedAt := getInstant()
	conn, err := e.dialer(ctx, address)
	if err != nil {
		return nil, err
	}
	lowerRetransmissionTimeout(conn)
	s := &socket{Conn: conn}
	s.secure = tls.Client(s, e.credentials.ClientConfig(peer))
	return s, runHandshake(ctx, s, func() error {
		if err := writeHello(s.secure, hello{lane: requested, isServing: e.mux.Load() != nil, version: e.supportedVersion}); err != nil {
			return err
		}
		received, err := readHello(s.secure)
		if err != nil {
			return err
		}
		s.peerVersion, s.peerNonce = received.version, e.credentials.ReadPeerNonce(s.secure.ConnectionState())
		// TCP, TLS and the hello take one round trip each.
		now := getInstant()
		e.roundTrip.addSample((now-startedAt)/3, now)
		return e.checkNonce(peer, s.peerNonce)
	})
}

// ProbeAddress reports whether peer accepts a new connection at its address. A call cannot show that,
// because it may use a connection that peer has opened.
func (e *Endpoint) ProbeAddress(ctx context.Context, peer Peer) error {
	s, err := e.dial(ctx, peer, laneProbe)
	if err != nil {
		return fmt.Errorf("probe the address of %v: %w", peer, err)
	}
	return s.Close()
}

func (e *Endpoint) acceptConnection(conn net.Conn) {
	ctx, cancel := context.WithTimeout(e.lifetime, acceptQueueTimeout)
	permit, err := e.acquirePermit(ctx, e.accepts, e.self)
	cancel()
	if err != nil {
		e.logRefusal(fmt.Errorf("wait for one of handshake_count=%d to end: %w", maxAcceptCount, err))
		_ = conn.Close()
		return
	}
	lowerRetransmissionTimeout(conn)
	s := &socket{Conn: conn}
	s.secure = tls.Server(s, e.credentials.ServerConfig())
	var (
		peer     Peer
		received hello
		isJoin   bool
	)
	err = runHandshake(e.lifetime, s, func() (err error) {
		if err := s.secure.Handshake(); err != nil {
			return err
		}
		isJoin = s.secure.ConnectionState().NegotiatedProtocol == JoinProtocol && e.serveJoin != nil
		if isJoin {
			return nil
		}
		if received, err = readHello(s.secure); errors.Is(err, errUnsupportedHello) {
			// The reply lets the dialer report both versions.
			return errors.Join(err, writeHello(s.secure, hello{}))
		} else if err != nil {
			return err
		}
		if peer, err = e.credentials.IdentifyPeer(s.secure.ConnectionState()); err != nil {
			return err
		}
		if received.lane == laneStream && (peer.Role != RoleController || e.streams.Load() == nil) {
			return fmt.Errorf("stream from %v to %v is not permitted", peer, e.self)
		}
		s.peerVersion, s.peerNonce = received.version, e.credentials.ReadPeerNonce(s.secure.ConnectionState())
		s.isForeign = e.checkNonce(peer, s.peerNonce) != nil
		return writeHello(s.secure, hello{lane: received.lane, isServing: true, version: e.supportedVersion})
	})
	permit.releaseAfter(0)
	switch {
	case err != nil:
		e.logRefusal(err)
	case isJoin:
		defer context.AfterFunc(e.lifetime, func() { _ = s.Close() })()
		e.serveJoin(s.secure)
		_ = s.secure.Close()
	case received.lane == laneProbe:
		_ = s.Close()
	case received.lane == laneStream:
		e.streams.Load().deliver(s.secure)
	case s.isForeign:
		// The connection only delivers refusals. It must not affect the lanes or the health of the present holder of the ID.
		(&remotePeer{endpoint: e, peer: peer}).addInbound(s, hello{lane: received.lane})
	default:
		if tcp, isTCP := conn.(*net.TCPConn); isTCP {
			// A failure only leaves the kernel's probes enabled.
			_ = tcp.SetKeepAlive(false)
		}
		e.getRemotePeer(peer).addInbound(s, received)
	}
}

func (e *Endpoint) logRefusal(err error) {
	if !errors.Is(err, io.EOF) && e.lifetime.Err() == nil {
		e.refusalLog.Do(func() { slog.Warn("rpc: refused a connection", "error", err) })
	}
}
