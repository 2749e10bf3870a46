package rpc_test

import (
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestDeadPeerIsSuspectedUntilItReturnsAtNewAddress(t *testing.T) {
	f := newFixture(t)
	server, client := f.startServer(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})
	f.startProxy()
	results := sendRequest(client, holdMethod, &message{}, time.Hour)
	<-f.responders
	server.Close()
	requireCode(t, (<-results).err, rpc.CodeNoReply)
	if !client.IsSuspected(serverPeer) {
		t.Fatal("a closed peer is not suspected")
	}
	requireCode(t, pingServer(client), rpc.CodeUnreachable)

	f.startServer(serverPeer, rpc.TestLimits{})
	testutil.WaitUntil(t, testTimeout, "the suspicion ends without a call", func() bool { return !client.IsSuspected(serverPeer) })
	testutil.RequireNoError(t, pingServer(client))
	if len(f.responders) > 0 || f.echoCount.Load() != 1 {
		t.Fatal("a failed request was sent after the reconnection")
	}
}

func TestPausedPeerIsSuspectedUntilItResumes(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	proxy, client := f.startProxy(), f.startClient(clientPeer, rpc.TestLimits{})
	for _, stage := range []string{"during the handshake", "after the handshake"} {
		proxy.pause()
		results := sendRequest(client, echoMethod, &message{}, testTimeout)
		testutil.WaitUntil(t, testTimeout, "the peer is suspected "+stage, func() bool { return client.IsSuspected(serverPeer) })
		proxy.resume()
		testutil.RequireNoError(t, (<-results).err)
		testutil.WaitUntil(t, testTimeout, "the suspicion ends "+stage, func() bool { return !client.IsSuspected(serverPeer) })
	}
}

func TestRequestThatExpiresInQueueIsNeverSent(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	proxy, client := f.startProxy(), f.startClient(clientPeer, rpc.TestLimits{})
	proxy.pause()
	requireCode(t, (<-sendRequest(client, echoMethod, &message{}, 20*time.Millisecond)).err, rpc.CodeUnreachable)
	proxy.resume()
	testutil.RequireNoError(t, pingServer(client))
	if count := f.echoCount.Load(); count != 1 {
		t.Fatalf("echo_count=%d, expected 1", count)
	}
}

func TestSilenceTimeoutAppliesToPeerAndNotToHandler(t *testing.T) {
	t.Parallel()
	const silenceTimeout = time.Second
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	proxy, client := f.startProxy(), f.startClient(clientPeer, rpc.TestLimits{SilenceTimeout: silenceTimeout})
	results := sendRequest(client, holdMethod, &message{}, time.Hour)
	time.Sleep(silenceTimeout * 3 / 2)
	(<-f.responders)()
	testutil.RequireNoError(t, (<-results).err)

	proxy.pause()
	requireCode(t, (<-sendRequest(client, echoMethod, makeMessage(24<<20), time.Hour)).err, rpc.CodeNoReply)
	proxy.resume()
	testutil.WaitUntil(t, testTimeout, "a call succeeds again", func() bool { return pingServer(client) == nil })
}

func TestPeersShareOneConnectionAndCloseItWhenIdle(t *testing.T) {
	t.Parallel()
	f, limits := newFixture(t), rpc.TestLimits{IdleTimeout: time.Second}
	server, client := f.startServer(serverPeer, limits), f.startServer(clientPeer, limits)
	f.addresses.Delete(clientPeer)
	testutil.RequireNoError(t, pingServer(client))
	_, err := callEcho(server, clientPeer, &message{})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, testTimeout, "both sides have closed", func() bool { return server.ConnectionCount()+client.ConnectionCount() == 0 })
	if client.IsSuspected(serverPeer) || server.IsSuspected(clientPeer) {
		t.Fatal("closing an idle connection caused a suspicion")
	}
	testutil.RequireNoError(t, pingServer(client))
}

func TestUnknownAddressIsNotCached(t *testing.T) {
	f := newFixture(t)
	client := f.startClient(clientPeer, rpc.TestLimits{})
	requireCode(t, pingServer(client), rpc.CodeUnreachable)
	f.startServer(serverPeer, rpc.TestLimits{})
	testutil.RequireNoError(t, pingServer(client))
}

func TestLongPollPingsOnlyAfterItsDeadline(t *testing.T) {
	t.Parallel()
	f, pollMethod := newFixture(t), *holdMethod
	f.startServer(serverPeer, rpc.TestLimits{})
	proxy, client := f.startProxy(), f.startClient(clientPeer, rpc.TestLimits{SilenceTimeout: time.Second})
	results := sendRequest(client, pollMethod.AsLongPoll(), &message{}, testTimeout)
	respond := <-f.responders
	byteCount := proxy.uploadedBytes.Load()
	time.Sleep(300 * time.Millisecond)
	respond()
	testutil.RequireNoError(t, (<-results).err)
	if extraCount := proxy.uploadedBytes.Load() - byteCount; extraCount != 0 {
		t.Fatalf("uploaded_bytes=%d during the poll, expected 0", extraCount)
	}

	proxy.pause()
	requireCode(t, (<-sendRequest(client, &pollMethod, &message{}, 500*time.Millisecond)).err, rpc.CodeNoReply)
	testutil.WaitUntil(t, testTimeout, "the dead connection is closed", func() bool { return client.ConnectionCount() == 0 })
}

func TestOnlyClosedListenerRefusesConnections(t *testing.T) {
	for _, hasListener := range []bool{false, true} {
		f := newFixture(t)
		server, client := f.startServer(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})
		if hasListener {
			// The proxy accepts each connection, and closes it once the server is gone.
			f.startProxy()
		}
		testutil.RequireNoError(t, pingServer(client))
		server.Close()
		if !hasListener {
			testutil.WaitUntil(t, testTimeout, "the connection is refused", func() bool { return rpc.IsConnectionRefused(pingServer(client)) })
			continue
		}
		for range 20 {
			if err := pingServer(client); err == nil || rpc.IsConnectionRefused(err) {
				t.Fatalf("error=%v, expected a failure other than a refused connection", err)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}
