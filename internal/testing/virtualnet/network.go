// Package virtualnet is an in-memory network for a testing/synctest bubble. A goroutine that waits for a TCP socket
// stops the bubble's clock, but one that waits for a listener or connection of this package does not.
package virtualnet

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"syscall"
)

const (
	backlogLength = 1024
	// firstPort is invalid in TCP, so code that dials the real network by mistake fails before it sends anything.
	firstPort = 100_000
)

// Network belongs to one bubble. Its zero value has no listeners.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*listener
	portCount int
}

type listener struct {
	network *Network
	address *net.TCPAddr
	// backlog is closed by Close, under the mutex of network.
	backlog chan net.Conn
}

// Listen takes an IP address and port. It selects a port that has never been selected if that is 0.
func (n *Network) Listen(address string) (net.Listener, error) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.Atoi(portText)
	if err := cmp.Or(splitErr, portErr); err != nil {
		return nil, err
	}
	parsed := &net.TCPAddr{IP: net.ParseIP(host), Port: port}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if port == 0 {
		parsed.Port = firstPort + n.portCount
		n.portCount++
	}
	if n.listeners[parsed.String()] != nil {
		return nil, fmt.Errorf("listen on address=%v: %w", parsed, syscall.EADDRINUSE)
	}
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	l := &listener{n, parsed, make(chan net.Conn, backlogLength)}
	n.listeners[parsed.String()] = l
	return l, nil
}

// Dial connects to the listener of address, without delay.
func (n *Network) Dial(_ context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[address]
	if l == nil || len(l.backlog) == backlogLength {
		return nil, fmt.Errorf("dial address=%s: %w", address, syscall.ECONNREFUSED)
	}
	dialed, accepted, err := newConnectionPair(l.address)
	if err != nil {
		return nil, err
	}
	l.backlog <- accepted
	return dialed, nil
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.network.listeners[l.address.String()] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.address.String())
	close(l.backlog)
	for pending := range l.backlog {
		_ = pending.Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
