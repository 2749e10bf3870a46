package quorum

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

var testMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](rpc.RegisterMethods, "test", rpc.RoleGateway)

type testRound = Round[*rpc.Empty, *rpc.Empty]

// answer is the scripted result of one request. The zero code is a success.
type answer struct {
	delay time.Duration
	code  rpc.Code
}

// scriptedVoters is the Runtime and the Transport of one Round on a hot partition.
type scriptedVoters struct {
	*sim.Process
	placement ring.Placement
	// script holds the answers of each position. The last one repeats, and the default is a prompt success.
	script          map[int][]answer
	calledPositions []int
	waitCount       int
}

type countingSignal struct {
	sched.Signal
	waitCount *int
}

func (s countingSignal) Wait(deadline time.Time) bool {
	*s.waitCount++
	return s.Signal.Wait(deadline)
}

func (v *scriptedVoters) NewSignal() sched.Signal {
	return countingSignal{Signal: v.Process.NewSignal(), waitCount: &v.waitCount}
}

func (v *scriptedVoters) IsSuspected(rpc.Peer) bool { return false }

func (v *scriptedVoters) Send(peer rpc.Peer, _ *rpc.Descriptor, _ rpc.Message, _ time.Time, done func(rpc.Message, error)) {
	position := slices.Index(v.placement.Current, ring.DeviceID(peer.ID))
	v.calledPositions = append(v.calledPositions, position)
	next := answer{delay: time.Duration(1+position) * time.Millisecond}
	if answers := v.script[position]; answers != nil {
		next, v.script[position] = answers[0], answers[min(1, len(answers)-1):]
	}
	v.Go(func() {
		v.Sleep(next.delay)
		if next.code != 0 {
			done(nil, rpc.Errorf(next.code, "scripted failure"))
			return
		}
		done(&rpc.Empty{}, nil)
	})
}

func TestRound(t *testing.T) {
	const hour = time.Hour
	markSlow := func(r *testRound, position int) {
		for range maxScore {
			r.Hedge.RecordReply(r.placement.Current[position], time.Second)
		}
	}
	for name, testCase := range map[string]struct {
		script    map[int][]answer
		configure func(r *testRound)
		// The positions are in the order of the requests, and of the votes.
		expectedCalls, expectedVotes []int
		expectedCode                 rpc.Code
		// expectedWaitCount, unless zero, is the number of timers and of wake-ups.
		expectedWaitCount int
	}{
		"prompt primaries": {expectedCalls: []int{0, 1, 2}, expectedVotes: []int{0, 1, 2}, expectedWaitCount: 1},
		"late primary": {
			script:        map[int][]answer{1: {{delay: hour}}},
			expectedCalls: []int{0, 1, 2, 3}, expectedVotes: []int{0, 2, 3}, expectedWaitCount: 2,
		},
		"late primary answers before its replacement": {
			script:        map[int][]answer{1: {{delay: minHedgeDelay * 3 / 2}}, 3: {{delay: hour}}},
			expectedCalls: []int{0, 1, 2, 3}, expectedVotes: []int{0, 1, 2}, expectedWaitCount: 2,
		},
		"slow primary is replaced at once": {
			script: map[int][]answer{1: {{delay: hour}}}, configure: func(r *testRound) { markSlow(r, 1) },
			expectedCalls: []int{0, 1, 2, 3}, expectedVotes: []int{0, 2, 3}, expectedWaitCount: 1,
		},
		"refusal is not repeated": {
			script:        map[int][]answer{0: {{code: rpc.CodeNoSpace}}, 1: {{code: rpc.CodeNoSpace}}, 2: {{code: rpc.CodeNoSpace}}},
			configure:     func(r *testRound) { r.Targets = r.placement.Primaries() },
			expectedCalls: []int{0, 1, 2}, expectedCode: rpc.CodeUnavailable,
		},
		"transient failure is repeated": {
			script:        map[int][]answer{1: {{code: rpc.CodeOverloaded}, {code: rpc.CodeNoReply}, {}}},
			configure:     func(r *testRound) { r.Targets = r.placement.Primaries() },
			expectedCalls: []int{0, 1, 2, 1, 1}, expectedVotes: []int{0, 1, 2},
		},
		"check precedes a repetition": {
			script: map[int][]answer{1: {{code: rpc.CodeStaleMap}}},
			configure: func(r *testRound) {
				r.Check = func(*catalog.Map) error { return rpc.Errorf(rpc.CodeForbidden, "revoked") }
			},
			expectedCalls: []int{0, 1, 2}, expectedCode: rpc.CodeForbidden,
		},
		"higher ballot": {
			script:        map[int][]answer{1: {{code: rpc.CodeNotLeader}}},
			expectedCalls: []int{0, 1, 2}, expectedCode: rpc.CodeNotLeader,
		},
		"rejected quorum": {
			configure: func(r *testRound) {
				r.IsSufficient = func(votes Votes[*rpc.Empty]) bool { return votes.Contains(r.placement.Current[4]) }
			},
			expectedCalls: []int{0, 1, 2, 3, 4}, expectedVotes: []int{0, 1, 2, 3, 4},
		},
		"no quorum before the deadline": {
			script:        map[int][]answer{0: {{delay: hour}}, 1: {{delay: hour}}, 4: {{delay: hour}}},
			expectedCalls: []int{0, 1, 2, 3, 4}, expectedCode: rpc.CodeUnavailable,
		},
		"failed local request": {
			configure:     func(r *testRound) { r.BeginLocalRequest(r.placement.Current[0])(errors.New("disk failure")) },
			expectedCalls: []int{1, 2, 3}, expectedVotes: []int{1, 2, 3},
		},
	} {
		t.Run(name, func(t *testing.T) {
			world, m := sim.NewWorld(1), catalogtest.NewMap(catalogtest.Options{NodeCount: 5})
			defer world.Close()
			placement := catalogtest.GetPlacement(m, ring.MakePartitionID(ring.Hot, 0))
			voters := &scriptedVoters{Process: world.NewProcess(), placement: placement, script: testCase.script}
			environment := catalog.Environment{Runtime: voters, Transport: voters, Maps: sim.NewPublisher(world, m).NewSource(voters.Process)}
			r := NewRound(environment, testMethod, placement, voters.Now().Add(10*time.Second))
			r.Hedge = &Hedge{}
			var votes Votes[*rpc.Empty]
			var err error
			hasReturned := voters.Run(time.Minute, func() {
				if testCase.configure != nil {
					testCase.configure(r)
				}
				votes, err = r.Run(func(*catalog.Map, ring.DeviceID) *rpc.Empty { return &rpc.Empty{} })
			})
			var votedPositions []int
			for _, vote := range votes {
				votedPositions = append(votedPositions, slices.Index(placement.Current, vote.Device))
			}
			if !hasReturned || rpc.GetCode(err) != testCase.expectedCode || !slices.Equal(votedPositions, testCase.expectedVotes) {
				t.Errorf("has_returned=%t votes=%v error=%v, expected votes=%v code=%d",
					hasReturned, votedPositions, err, testCase.expectedVotes, testCase.expectedCode)
			}
			if !slices.Equal(voters.calledPositions, testCase.expectedCalls) {
				t.Errorf("calls=%v, expected %v", voters.calledPositions, testCase.expectedCalls)
			}
			if testCase.expectedWaitCount != 0 && voters.waitCount != testCase.expectedWaitCount {
				t.Errorf("wait_count=%d, expected %d", voters.waitCount, testCase.expectedWaitCount)
			}
		})
	}
}
