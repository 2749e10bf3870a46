package rules

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
)

func TestDecideProposal(t *testing.T) {
	unknown, disproved := ProposalEvidence{}, ProposalEvidence{IsDisproved: true}
	missing := ProposalEvidence{IsDisproved: true, IsPredecessorMissing: true}
	rebuilt := ProposalEvidence{IsDisproved: true, IsPredecessorMissing: true, MayLosePredecessor: true}
	for _, testCase := range []struct {
		name string
		// voters has a letter for each voter: holds the proposal, lower version, lower version but unclean, silent.
		voters   string
		policy   DropPolicy
		evidence ProposalEvidence
		expected ProposalOutcome
	}{
		{"a trusted quorum lacks the proposal", "hhlll", DropIfProven, unknown, ProposalDropped},
		{"a disk image may have accepted it", "hhllu", DropAwaitsSilent, unknown, ProposalCompleted},
		{"a readable write awaits no voter", "hhlls", DropIfProven, unknown, ProposalCompleted},
		{"a silent voter can complete the proof", "hhlls", DropAwaitsSilent, unknown, ProposalAwaitsSilent},
		{"the silent voters cannot complete the proof", "hhhss", DropAwaitsSilent, unknown, ProposalCompleted},
		{"obsolete, with a trusted quorum", "hhlll", DropObsolete, disproved, ProposalDropped},
		{"obsolete, without a trusted quorum", "hhllu", DropObsolete, disproved, ProposalNeedsPredecessor},
		{"one silent voter may have the predecessor", "hhhhs", DropObsolete, missing, ProposalAwaitsSilent},
		{"no voter has the predecessor", "hhllu", DropObsolete, missing, ProposalAwaitsPredecessor},
		{"a rebuild accepts the loss of the predecessor", "hhllu", DropObsolete, rebuilt, ProposalCompleted},
		{"no voter has the predecessor, and none is lost", "hhllu", DropObsolete,
			ProposalEvidence{IsDisproved: true, IsPredecessorMissing: true, HasNoAbsentVoter: true}, ProposalAwaitsPredecessor},
		{"the holders of the predecessor are declared lost", "hll", DropObsolete,
			ProposalEvidence{IsDisproved: true, IsPredecessorMissing: true, HasNoAbsentVoter: true, HasDeclaredLoss: true}, ProposalCompleted},
		{"only one absent voter is declared lost", "hll", DropObsolete,
			ProposalEvidence{MayRepeatObsolete: true, HasDeclaredLoss: true}, ProposalAwaitsPredecessor},
		{"the absent voters have returned with empty disks", "hll", DropObsolete,
			ProposalEvidence{MayRepeatObsolete: true, HasNoAbsentVoter: true}, ProposalCompleted},
		{"a lost blob does not block its key", "hhllu", DropLostBlob, missing, ProposalCompleted},
		{"refuted, and all voters have crashed", "huuuu", DropAwaitsIntact, ProposalEvidence{IsRefuted: true}, ProposalDropped},
		{"refuted, and a silent voter can be trusted", "hlusu", DropAwaitsIntact, ProposalEvidence{IsRefuted: true}, ProposalAwaitsSilent},
		{"refuted, but a quorum may have chosen it", "hllhh", DropAwaitsIntact, ProposalEvidence{IsRefuted: true}, ProposalCompleted},
		{"refuted and obsolete", "hlssl", DropObsolete, ProposalEvidence{IsRefuted: true, IsDisproved: true}, ProposalAwaitsSilent},
		{"a re-proposal of obsolete contents", "hhhhs", DropObsolete, ProposalEvidence{MayRepeatObsolete: true}, ProposalAwaitsSilent},
	} {
		devices := map[rune]ring.List{}
		for index, letter := range testCase.voters {
			devices[letter] = append(devices[letter], ring.DeviceID(index+1))
		}
		evidence := testCase.evidence
		evidence.Policy, evidence.Lower = testCase.policy, slices.Concat(devices['l'], devices['u'])
		evidence.Unclean, evidence.Silent = devices['u'], devices['s']
		if outcome := DecideProposal(hotPlacement, evidence); outcome != testCase.expected {
			t.Errorf("%s: outcome=%s, expected %s", testCase.name, outcome, testCase.expected)
		}
	}
}

// Voter 1 holds the proposal, version 9. Voter 2 holds version 5. Voter 3 holds version 3 and has skipped the key.
func TestSelectLowerVoters(t *testing.T) {
	for _, testCase := range []struct {
		name                           string
		skipped                        record.SkippedKey
		expectedLower, expectedUnclean ring.List
	}{
		{"another voter holds the skipped version", record.SkippedKey{Version: makeVersion(5), HasLostData: true}, ring.List{2, 3}, nil},
		{"skipped by a settlement", record.SkippedKey{Version: makeVersion(9), IsIntact: true}, ring.List{2, 3}, nil},
		{"skipped after an unclean start", record.SkippedKey{Version: makeVersion(9)}, ring.List{2, 3}, ring.List{3}},
		{"skipped after a loss of data", record.SkippedKey{Version: makeVersion(9), HasLostData: true}, ring.List{2}, nil},
	} {
		lower, unclean := SelectLowerVoters([]Vote{
			{Device: 1, Version: makeVersion(9)},
			{Device: 2, Version: makeVersion(5)},
			{Device: 3, Version: makeVersion(3), SkippedKeys: []record.SkippedKey{testCase.skipped}},
		}, makeVersion(9))
		if !slices.Equal(lower, testCase.expectedLower) || !slices.Equal(unclean, testCase.expectedUnclean) {
			t.Errorf("%s: lower=%v unclean=%v, expected %v and %v", testCase.name, lower, unclean, testCase.expectedLower, testCase.expectedUnclean)
		}
	}
}

// makeView returns the record that has one write at each of sequences, or an absent key.
func makeView(checkpoint uint64, sequences ...uint64) View {
	view, history := View{Markers: record.Markers{CompleteThrough: makeVersion(checkpoint)}}, &record.History{}
	for _, sequence := range sequences {
		history.Writes = append(history.Writes, record.AppliedWrite{ID: blob.ID{byte(sequence)}, Version: makeVersion(sequence)})
		view.Record = &record.Record{Version: makeVersion(sequence), History: history}
	}
	return view
}

// The proposal adds the write at version 9.
func TestIsPredecessor(t *testing.T) {
	proposed, trimmed := makeView(0, 3, 5, 9), makeView(0, 9)
	trimmed.Record.History.AcknowledgedThrough = makeVersion(5)
	for _, testCase := range []struct {
		name            string
		lower, proposed View
		expected        bool
	}{
		{"has exactly the earlier writes", makeView(0, 3, 5), proposed, true},
		{"lacks a write", makeView(0, 3), proposed, false},
		{"has another write", makeView(0, 3, 5, 7), proposed, false},
		{"has the write that left the history", makeView(0, 3, 5), trimmed, true},
		{"lacks the write that left the history", makeView(0, 3), trimmed, false},
		{"is void under the proposal's checkpoint", makeView(0, 3, 5), makeView(6, 3, 5, 9), false},
		{"is absent before the first write", makeView(0), makeView(0, 9), true},
		{"is absent although writes precede", makeView(0), proposed, false},
		{"is absent after a reclaimed tombstone", makeView(6), proposed, true},
	} {
		if result := IsPredecessor(testCase.lower, testCase.proposed, makeVersion(9)); result != testCase.expected {
			t.Errorf("lower record %s: IsPredecessor=%t", testCase.name, result)
		}
	}
}
