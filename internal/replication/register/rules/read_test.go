package rules

import (
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
)

func makeVersion(sequence uint64) version.Version { return version.Version{Sequence: sequence} }

func TestCheckFloor(t *testing.T) {
	for floor, isErrorExpected := range map[uint64]bool{4: false, 5: false, 6: true} {
		if err := CheckFloor(record.Markers{Floor: makeVersion(floor), CompleteThrough: makeVersion(5)}); (err != nil) != isErrorExpected {
			t.Errorf("floor=%d checkpoint=5: err=%v", floor, err)
		}
	}
}

// Three of five voters reply. Version 0 is an absent key.
func TestSelectVote(t *testing.T) {
	type perVoter = [3]uint64
	const none = -1
	for _, testCase := range []struct {
		name                  string
		versions, checkpoints perVoter
		// markedIndex is the vote with IsChosen.
		markedIndex, expectedIndex int
		expectedChosen             bool
	}{
		{"a quorum agrees", perVoter{7, 7, 7}, perVoter{}, none, 0, true},
		{"no voter has the key", perVoter{}, perVoter{}, none, none, true},
		{"a minority has a later version", perVoter{7, 8, 7}, perVoter{}, none, 1, false},
		{"a holder knows that the later version was chosen", perVoter{7, 8, 8}, perVoter{}, 2, 1, true},
		{"only the earlier version is known to be chosen", perVoter{7, 8, 7}, perVoter{}, 0, 1, false},
		{"a checkpoint covers the record", perVoter{3, 7, 3}, perVoter{0, 9, 0}, none, 1, true},
		{"a voter has missed a reclaimed tombstone", perVoter{7, 0, 0}, perVoter{0, 9, 9}, none, none, true},
		{"a version above the checkpoint is never void", perVoter{10, 7, 7}, perVoter{0, 9, 9}, none, 0, false},
	} {
		var votes []Vote
		var checkpoint version.Version
		for index, sequence := range testCase.versions {
			vote := Vote{
				Device: ring.DeviceID(index + 1), Version: makeVersion(sequence),
				IsChosen: index == testCase.markedIndex, CompleteThrough: makeVersion(testCase.checkpoints[index]),
			}
			votes, checkpoint = append(votes, vote), version.Max(checkpoint, vote.CompleteThrough)
		}
		index, isChosen := SelectVote(hotPlacement, votes, checkpoint)
		if index != testCase.expectedIndex || isChosen != testCase.expectedChosen {
			t.Errorf("%s: index=%d is_chosen=%t, expected %d and %t", testCase.name, index, isChosen, testCase.expectedIndex, testCase.expectedChosen)
		}
	}
}
