package rpc_test

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	testTimeout = 20 * time.Second
	// deliveryTimeout is for a request that must arrive before it expires, also while the host stalls.
	deliveryTimeout = 5 * time.Second
)

var (
	serverPeer = rpc.NodePeer(1)
	clientPeer = rpc.NodePeer(2)

	echoMethod = rpc.NewMethod[message, message](rpc.TransportMethods+1, "test.echo", rpc.RoleNode)
	holdMethod = rpc.NewMethod[message, message](rpc.TransportMethods+2, "test.hold", rpc.RoleNode)
)

type message struct {
	rpc.Payload
	number int
	isBulk bool
}

func (m *message) IsBulk() bool { return m.isBulk }
func (m *message) Msgsize() int { return msgp.IntSize }

func (m *message) MarshalMsg(destination []byte) ([]byte, error) {
	return msgp.AppendInt(destination, m.number), nil
}

func (m *message) UnmarshalMsg(source []byte) (rest []byte, err error) {
	m.number, rest, err = msgp.ReadIntBytes(source)
	return rest, err
}

func makeMessage(payloadSize int) *message {
	return &message{Payload: rpc.Payload{Data: make([]byte, payloadSize)}}
}

type fixture struct {
	testing.TB
	authority *pki.Authority
	addresses sync.Map
	echoCount atomic.Int64
	// responders receives, for each request of holdMethod, the function that answers it.
	responders chan func()
}

func newFixture(t testing.TB) *fixture {
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	return &fixture{TB: t, authority: authority, responders: make(chan func(), 1024)}
}

func (f *fixture) issueCredentials(peer rpc.Peer) *pki.Credentials {
	credentials, err := f.authority.Issue(peer)
	testutil.RequireNoError(f, err)
	return credentials
}

func (f *fixture) resolveAddress(peer rpc.Peer) (string, bool) {
	value, _ := f.addresses.Load(peer)
	address, found := value.(string)
	return address, found
}

func (f *fixture) startClient(peer rpc.Peer, limits rpc.TestLimits) *rpc.Endpoint {
	endpoint := rpc.NewLimitedEndpoint(f.issueCredentials(peer), f.resolveAddress, limits)
	f.Cleanup(endpoint.Close)
	return endpoint
}

func (f *fixture) listenAs(peer rpc.Peer) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(f, err)
	f.addresses.Store(peer, listener.Addr().String())
	return listener
}

func (f *fixture) startServer(peer rpc.Peer, limits rpc.TestLimits) *rpc.Endpoint {
	mux := rpc.NewMux()
	echoMethod.HandleAsync(mux, func(_ rpc.Peer, request *message, respond func(*message, error)) {
		f.echoCount.Add(1)
		if request.number < 0 {
			respond(nil, &rpc.Error{Code: rpc.CodeStaleMap, Message: "number is negative", Revision: 7})
			return
		}
		request.Owner.Retain()
		respond(request, nil)
	})
	holdMethod.HandleAsync(mux, func(_ rpc.Peer, request *message, respond func(*message, error)) {
		f.responders <- func() { respond(&message{number: request.number}, nil) }
	})
	endpoint := f.startClient(peer, limits)
	endpoint.Serve(f.listenAs(peer), mux)
	return endpoint
}

// proxy forwards TCP connections to the server. To its clients, a paused proxy is a stopped process.
type proxy struct {
	// Connections with an index at or above pausedFrom forward nothing.
	pausedFrom, connectionCount, uploadedBytes atomic.Int64
}

func (p *proxy) pause()  { p.pausedFrom.Store(0) }
func (p *proxy) resume() { p.pausedFrom.Store(1 << 30) }

func (f *fixture) startProxy() *proxy {
	target, _ := f.resolveAddress(serverPeer)
	listener, p := f.listenAs(serverPeer), new(proxy)
	p.resume()
	f.Cleanup(func() { listener.Close(); p.resume() })
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", target)
			if err != nil {
				downstream.Close()
				continue
			}
			index := p.connectionCount.Add(1) - 1
			go p.forwardBytes(index, upstream, downstream, &p.uploadedBytes)
			go p.forwardBytes(index, downstream, upstream, new(atomic.Int64))
		}
	}()
	return p
}

func (p *proxy) forwardBytes(index int64, destination io.WriteCloser, source io.Reader, byteCount *atomic.Int64) {
	defer destination.Close()
	data := make([]byte, 64<<10)
	for {
		count, readErr := source.Read(data)
		for index >= p.pausedFrom.Load() {
			time.Sleep(time.Millisecond)
		}
		byteCount.Add(int64(count))
		if _, err := destination.Write(data[:count]); err != nil || readErr != nil {
			return
		}
	}
}

type result struct {
	reply *message
	err   error
}

func sendRequest(client *rpc.Endpoint, method *rpc.Method[*message, *message], request *message, timeout time.Duration) <-chan result {
	results := make(chan result, 1)
	method.Send(client, serverPeer, request, time.Now().Add(timeout), func(reply *message, err error) {
		results <- result{reply, err}
		// A second callback panics.
		close(results)
	})
	return results
}

func callEcho(client *rpc.Endpoint, peer rpc.Peer, request *message) (*message, error) {
	return echoMethod.Call(sched.System{}, client, peer, request, time.Now().Add(testTimeout))
}

func pingServer(client *rpc.Endpoint) error {
	_, err := callEcho(client, serverPeer, &message{})
	return err
}

func requireCode(t testing.TB, err error, expected rpc.Code) {
	t.Helper()
	if code := rpc.GetCode(err); code != expected {
		t.Fatalf("code=%d error=%v, expected code=%d", code, err, expected)
	}
}
