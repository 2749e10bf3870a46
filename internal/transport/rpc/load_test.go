package rpc_test

import (
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// callHeld has the handler take at least handlerTime.
func (f *fixture) callHeld(client *rpc.Endpoint, handlerTime time.Duration) (times rpc.ReplyTimes, latency time.Duration) {
	results, sentAt := make(chan result, 1), time.Now()
	rpc.SendTimed(client, serverPeer, &holdMethod.Descriptor, &message{number: 7}, sentAt.Add(testTimeout), &times,
		func(reply rpc.Message, err error) {
			received, _ := reply.(*message)
			results <- result{received, err}
		})
	respond := <-f.responders
	time.Sleep(handlerTime)
	respond()
	received := <-results
	testutil.RequireNoError(f, received.err)
	if received.reply.number != 7 {
		f.Fatalf("number=%d, expected 7", received.reply.number)
	}
	return times, time.Since(sentAt)
}

func TestReplyStatesTimesAndLoad(t *testing.T) {
	const handlerTime = 20 * time.Millisecond
	f := newFixture(t)
	server, client := f.startServer(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})
	server.Load().RecordDelay(time.Second, time.Second)
	for name, caller := range map[string]*rpc.Endpoint{"remote": client, "local": server} {
		times, latency := f.callHeld(caller, handlerTime)
		// The report rounds each time up to a microsecond.
		if times.Handler < handlerTime || times.Queue+times.Handler > latency+2*time.Microsecond ||
			(times.ServerDelay-server.Load().Delay()).Abs() > time.Millisecond {
			t.Errorf("caller=%s times=%+v latency=%v, expected server_delay=%v", name, times, latency, server.Load().Delay())
		}
	}
	if !client.Load().IsDelayed(serverPeer.ID) {
		t.Error("the client has not recorded the delay of the server")
	}
}

func TestErrorStatesLoad(t *testing.T) {
	f := newFixture(t)
	server, client := f.startServer(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})
	server.Load().RecordDelay(time.Second, time.Second)
	_, err := callEcho(client, serverPeer, &message{number: -1})
	requireCode(t, err, rpc.CodeStaleMap)
	if !client.Load().IsDelayed(serverPeer.ID) {
		t.Error("the client has not recorded the delay of the server")
	}
}

func TestCallerOfVersion5GetsNoLoadReport(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	client := f.startClient(clientPeer, rpc.TestLimits{})
	client.SetClusterVersions(rpc.ClusterVersion5, func() rpc.ClusterVersion { return rpc.ClusterVersion5 })
	if times, _ := f.callHeld(client, time.Millisecond); times != (rpc.ReplyTimes{}) {
		t.Errorf("times=%+v, expected none", times)
	}
}
