package rpc_test

import (
	"crypto/tls"
	"io"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestHandshakeChecksIdentity(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	address, _ := f.resolveAddress(serverPeer)

	otherCluster := newFixture(t)
	otherCluster.addresses.Store(serverPeer, address)
	requireCode(t, pingServer(otherCluster.startClient(clientPeer, rpc.TestLimits{})), rpc.CodeUnreachable)

	f.addresses.Store(rpc.NodePeer(3), address)
	_, err := callEcho(f.startClient(clientPeer, rpc.TestLimits{}), rpc.NodePeer(3), &message{})
	requireCode(t, err, rpc.CodeUnreachable)

	requireCode(t, pingServer(f.startClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 1}, rpc.TestLimits{})), rpc.CodeForbidden)
	if count := f.echoCount.Load(); count != 0 {
		t.Fatalf("echo_count=%d, expected 0", count)
	}
}

// dialAndWrite sends data to the server over an authenticated connection.
func (f *fixture) dialAndWrite(data string) *tls.Conn {
	address, _ := f.resolveAddress(serverPeer)
	connection, err := tls.Dial("tcp", address, f.issueCredentials(clientPeer).ClientConfig(serverPeer))
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { connection.Close() })
	testutil.RequireNoError(f, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(connection, data)
	testutil.RequireNoError(f, err)
	return connection
}

const (
	clientHello  = "RSRP\x02\x00\x00\x02"
	serverHello  = "RSRP\x02\x00\x01\x06"
	refusalHello = "RSRP\x02\x00\x00\x00"
	olderHello   = "RSRP\x01\x00\x00\x00"
	newerHello   = "RSRP\x03\x00\x00\x00"
)

func TestServerClosesConnectionAfterProtocolError(t *testing.T) {
	testCases := []struct{ name, input, expectedOutput string }{
		{"older version", olderHello, refusalHello},
		{"newer version", newerHello, refusalHello},
		{"unknown frame kind", clientHello + "\x63" + strings.Repeat("\x00", 15), serverHello},
		{"oversized frame", clientHello + "\x01\x00\x01\x00\x01\x00\x00\x00" + strings.Repeat("\xff", 8), serverHello},
	}
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	for _, testCase := range testCases {
		if output, err := io.ReadAll(f.dialAndWrite(testCase.input)); err != nil || string(output) != testCase.expectedOutput {
			t.Errorf("%s: output=%q error=%v, expected %q", testCase.name, output, err, testCase.expectedOutput)
		}
	}
}

func TestPartialFrameReleasesCapacityWhenClientDies(t *testing.T) {
	f := newFixture(t)
	server := f.startServer(serverPeer, rpc.TestLimits{})
	// The last bytes and the end of the stream often arrive in one readiness event.
	for range 100 {
		connection := f.dialAndWrite(clientHello)
		_, err := io.ReadFull(connection, make([]byte, len(serverHello)))
		testutil.RequireNoError(t, err)
		_, err = io.WriteString(connection, "\x01\x00\x01\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x10\x00partial")
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, connection.NetConn().Close())
	}
	testutil.WaitUntil(t, testTimeout, "the server has freed the connections", func() bool {
		return server.ConnectionCount() == 0 && !server.HasReservedCapacity()
	})
}

func TestDialerReportsVersionMismatch(t *testing.T) {
	f := newFixture(t)
	listener := tls.NewListener(f.listenAs(serverPeer), f.issueCredentials(serverPeer).ServerConfig())
	defer listener.Close()
	client := f.startClient(clientPeer, rpc.TestLimits{})
	defer client.Close()
	results := sendRequest(client, echoMethod, &message{}, testTimeout)
	connection, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, olderHello)
	testutil.RequireNoError(t, err)
	err = (<-results).err
	requireCode(t, err, rpc.CodeUnreachable)
	if !strings.Contains(err.Error(), "protocol_version=1") {
		t.Fatalf("error=%v, expected it to name protocol_version=1", err)
	}
}

func TestOnlyControllersOpenStreams(t *testing.T) {
	f, controller := newFixture(t), rpc.Peer{Role: rpc.RoleController, ID: 1}
	listener := f.startServer(controller, rpc.TestLimits{}).ListenStreams(nil)
	if _, err := f.startClient(clientPeer, rpc.TestLimits{}).DialStream(t.Context(), controller); err == nil {
		t.Fatal("a node opened a stream")
	}
	outbound, err := f.startClient(rpc.Peer{Role: rpc.RoleController, ID: 2}, rpc.TestLimits{}).DialStream(t.Context(), controller)
	testutil.RequireNoError(t, err)
	_, err = io.WriteString(outbound, "entries")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, outbound.Close())
	inbound, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer inbound.Close()
	if data, err := io.ReadAll(inbound); err != nil || string(data) != "entries" {
		t.Fatalf("data=%q error=%v, expected %q", data, err, "entries")
	}
}
