package rpc

import (
	"context"
	"fmt"
	"net"
)

// DialStream opens a raw authenticated byte stream to the StreamListener of peer, for Raft. Both sides
// must be controllers. ctx bounds only the dial. The caller closes the stream.
func (e *Endpoint) DialStream(ctx context.Context, peer Peer) (net.Conn, error) {
	if peer.Role != RoleController {
		return nil, fmt.Errorf("dial stream to %v: only controllers accept streams", peer)
	}
	s, err := e.dial(ctx, peer, laneStream)
	if err != nil {
		return nil, fmt.Errorf("dial stream to %v: %w", peer, err)
	}
	return s.secure, nil
}

// ListenStreams returns the listener for the streams that controllers open to the port of Serve. Its Addr
// is advertised. It is called at most once, and closing the listener does not affect calls.
func (e *Endpoint) ListenStreams(advertised net.Addr) net.Listener {
	listener := &streamListener{address: advertised, streams: make(chan net.Conn)}
	listener.lifetime, listener.cancel = context.WithCancel(e.lifetime)
	e.streams.Store(listener)
	return listener
}

type streamListener struct {
	address  net.Addr
	streams  chan net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

func (l *streamListener) deliver(stream net.Conn) {
	ctx, cancel := context.WithTimeout(l.lifetime, handshakeTimeout)
	defer cancel()
	select {
	case l.streams <- stream:
	case <-ctx.Done():
		_ = stream.Close()
	}
}

func (l *streamListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *streamListener) Close() error {
	l.cancel()
	return nil
}

func (l *streamListener) Addr() net.Addr { return l.address }
