package controlapi

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// slowLeaderTransport has three controllers. Controller 1 answers after delay, and leads until electedAt unless that is zero.
// Controller 2 leads from then on.
type slowLeaderTransport struct {
	delay     time.Duration
	electedAt time.Time
	reply     rpc.Message
}

func (slowLeaderTransport) IsSuspected(rpc.Peer) bool { return false }

func (s slowLeaderTransport) Send(peer rpc.Peer, _ *rpc.Descriptor, _ rpc.Message, deadline time.Time, done func(rpc.Message, error)) {
	switch {
	case peer.ID == 1 && s.delay < time.Until(deadline):
		time.AfterFunc(s.delay, func() { done(s.reply, nil) })
	case peer.ID == 1:
		time.AfterFunc(time.Until(deadline), func() { done(nil, rpc.Errorf(rpc.CodeNoReply, "timeout")) })
	case s.electedAt.IsZero() || time.Now().Before(s.electedAt):
		go done(nil, MakeRedirect(peer.ID, 1))
	case peer.ID == 2:
		go done(s.reply, nil)
	default:
		go done(nil, MakeRedirect(peer.ID, 2))
	}
}

func TestCallOutlastsASlowLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testutil.MustSucceed(NewClient(sched.System{}, slowLeaderTransport{delay: 8 * time.Second, reply: new(Status)}, 3).GetStatus())
	})
}

func TestStoppedLeaderExtendsNoAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		transport := slowLeaderTransport{delay: time.Hour, electedAt: startedAt.Add(3 * time.Second), reply: new(rpc.Empty)}
		testutil.RequireNoError(t, NewClient(sched.System{}, transport, 3).RenewLease(Lease{}))
		if elapsed := time.Since(startedAt); elapsed > 2*queryAttemptTimeout+leaderBackoff.Max {
			t.Errorf("elapsed=%v, expected two attempts of %v", elapsed, queryAttemptTimeout)
		}
	})
}

func TestFollowerOutlastsASlowLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := slowLeaderTransport{
			delay: 5 * time.Second,
			reply: &PollReply{Revision: 1, Deltas: [][]byte{(&catalog.Delta{Revision: 1}).Encode()}, WaitDuration: 5 * time.Second},
		}
		addresses := []string{"a:1", "b:1", "c:1"}
		testutil.MustSucceed(FetchMap(transport, addresses))
		follower := testutil.MustSucceed(NewFollower(FollowerConfig{ControllerAddresses: addresses, Logger: slog.New(slog.DiscardHandler)}))
		// The last poll must end before the bubble does.
		defer time.Sleep(time.Minute)
		defer follower.Close()
		ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
		defer cancel()
		testutil.RequireNoError(t, follower.Start(ctx, transport))
		testutil.WaitUntil(t, time.Minute, "a held poll timed out", func() bool { return !follower.IsConnected() })
		testutil.WaitUntil(t, time.Minute, "the follower reconnected", follower.IsConnected)
	})
}
