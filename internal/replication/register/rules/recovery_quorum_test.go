package rules

import (
	"slices"
	"strings"
	"testing"

	"ringstore/internal/cluster/ring"
)

// conditionLetters has the letter of each VoterCondition at its index: silent, down, declared lost, empty, unverified, trusted.
const conditionLetters = "sdleut"

// evaluateLetters gives device i the condition of the letter at index i-1.
func evaluateLetters(placement ring.Placement, letters string) (RecoveryOutcome, ring.List) {
	return EvaluateRecovery(placement, func(device ring.DeviceID) VoterCondition {
		return VoterCondition(strings.IndexByte(conditionLetters, letters[device-1]))
	})
}

var (
	hotPlacement  = ring.Placement{Partition: ring.MakePartitionID(ring.Hot, 0), Current: ring.List{1, 2, 3, 4, 5}}
	coldPlacement = ring.Placement{
		Partition: ring.MakePartitionID(ring.Cold, 0), Current: ring.List{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12},
	}
)

func TestEvaluateRecovery(t *testing.T) {
	hot, cold, joint := hotPlacement, coldPlacement, hotPlacement
	joint.Next = ring.List{3, 4, 5, 6, 7}
	for _, testCase := range []struct {
		name            string
		placement       ring.Placement
		letters         string
		expected        RecoveryOutcome
		expectedAwaited ring.List
	}{
		{"power loss of all voters", hot, "uuuuu", RecoveryPermitted, nil},
		{"power loss and an absent voter", hot, "uduuu", RecoveryAwaitsDown, ring.List{2}},
		{"two trusted voters are no quorum", hot, "uddtt", RecoveryAwaitsDown, ring.List{2, 3}},
		{"trusted quorum", hot, "tddtt", RecoveryPermitted, nil},
		{"trusted quorum beside an unverified voter", hot, "udttt", RecoveryPermitted, nil},
		{"one of two absent voters is declared lost", hot, "ulduu", RecoveryAwaitsDown, ring.List{3}},
		{"both absent voters are declared lost", hot, "ulluu", RecoveryPermitted, nil},
		{"empty replacements", hot, "ueeuu", RecoveryPermitted, nil},
		{"an empty disk is not trusted", hot, "uedtt", RecoveryAwaitsDown, ring.List{3}},
		{"a voter is not marked down", hot, "tsdtt", RecoveryAwaitsSilent, ring.List{2}},
		{"three lost disks", hot, "teelt", RecoveryLacksQuorum, nil},
		{"three absent voters", hot, "tdddt", RecoveryLacksQuorum, nil},
		{"cold: trusted quorum", cold, "ddddtttttddd", RecoveryPermitted, nil},
		{"cold: four trusted voters", cold, "duuuuttttttt", RecoveryAwaitsDown, ring.List{1}},
		{"cold: only voters are awaited", cold, "uuuuuuuuudds", RecoveryPermitted, nil},
		{"cold: five lost disks", cold, "llleettttttt", RecoveryLacksQuorum, nil},
		{"joint: both lists have a trusted quorum", joint, "ddtttdd", RecoveryPermitted, nil},
		{"joint: only the next list has one", joint, "duuttdt", RecoveryAwaitsDown, ring.List{1}},
		{"joint: only the current list has one", joint, "dtuttdu", RecoveryAwaitsDown, ring.List{6}},
		{"joint: one list is trusted and the other is complete", joint, "dtuttuu", RecoveryPermitted, nil},
		{"joint: a voter of both lists is absent", joint, "uuduuuu", RecoveryAwaitsDown, ring.List{3}},
		{"joint: the next list lacks a quorum", joint, "tttteee", RecoveryLacksQuorum, nil},
	} {
		outcome, awaited := evaluateLetters(testCase.placement, testCase.letters)
		if outcome != testCase.expected || !slices.Equal(awaited, testCase.expectedAwaited) {
			t.Errorf("%s: outcome=%s awaited=%v, expected %s and %v", testCase.name, outcome, awaited, testCase.expected, testCase.expectedAwaited)
		}
	}
}

// The rule is symmetric in the voters of a list, so the counts of their conditions enumerate all cases.
func TestPermittedRecoveryOmitsNoLastHolder(t *testing.T) {
	for _, placement := range []ring.Placement{hotPlacement, coldPlacement} {
		policy := placement.Partition.Policy()
		var checkExtensions func(letters, choices string)
		checkExtensions = func(letters, choices string) {
			if len(letters) < policy.VoterCount() {
				for index := range choices {
					checkExtensions(letters+choices[index:index+1], choices[index:])
				}
				return
			}
			// A record is only on an absent voter if all other members of its quorum are absent or may have lost it.
			mayMissRecord := strings.Contains(letters, "d") && len(letters)-strings.Count(letters, "t") >= policy.QuorumSize()
			hasIntactQuorum := strings.Count(letters, "t")+strings.Count(letters, "u") >= policy.QuorumSize()
			if outcome, _ := evaluateLetters(placement, letters); (outcome == RecoveryPermitted) != (hasIntactQuorum && !mayMissRecord) {
				t.Errorf("conditions=%s outcome=%s may_miss_record=%t has_intact_quorum=%t", letters, outcome, mayMissRecord, hasIntactQuorum)
			}
		}
		checkExtensions("", "dleut")
	}
}
