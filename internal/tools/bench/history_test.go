package bench

import (
	"strings"
	"testing"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"ringstore/internal/testing/testutil"
)

func finishRead(h *history, start tick, returned write) error {
	defer h.endRead(start)
	if !returned.Exists {
		return h.observeAbsence(start)
	}
	_, err := h.observeWrite(start, returned.Sequence, 0)
	return err
}

// TestHistoryScripts executes "put A" and "delete A", which begin write A, "ack A", "reject A",
// "begin R" and "end R A" for read R that returns A, and "get A" for both. "-" is absence.
func TestHistoryScripts(t *testing.T) {
	testCases := []struct {
		name, script string
		isValid      bool
	}{
		{"read overlaps an overwrite", "put a, ack a, begin r, put b, ack b, put c, ack c, end r a", true},
		{"read overlaps a short-lived write", "begin r, put b, ack b, put c, ack c, end r b", true},
		{"read begins after an overwrite", "put a, ack a, put b, ack b, get a", false},
		{"older read retains nothing for a newer one", "put a, ack a, begin r, put b, ack b, get a", false},
		{"concurrent writes in either order", "put a, put b, ack a, ack b, get a", true},
		{"concurrent writes alternate", "put a, put b, ack a, ack b, get a, get b", false},
		{"overlapping reads disagree on finished writes", "put a, put b, ack a, ack b, begin r, get a, end r b", false},
		{"read precedes an earlier read", "put a, ack a, put b, get b, get a", false},
		{"overlapping reads in either order", "put a, ack a, put b, begin r, get b, end r a", true},
		{"unknown write takes effect late", "put a, put b, ack b, get b, get a", true},
		{"unknown write takes effect twice", "put a, get a, put b, ack b, get a", false},
		{"revived delete", "put a, ack a, delete d, ack d, get a", false},
		{"revived after either of two unknown deletes", "put a, ack a, delete d, delete e, get -, get a", false},
		{"second unknown delete takes effect late", "put a, ack a, delete d, delete e, get -, put b, ack b, get -", true},
		{"unknown delete takes effect twice", "put a, ack a, delete d, get -, put b, ack b, get -", false},
		{"lost write", "put a, ack a, get -", false},
		{"rejected write is read", "put a, reject a, get a", false},
		{"read write is rejected", "put a, get a, reject a", false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var h history
			var err error
			writes, starts := map[string]write{}, map[string]tick{}
			for step := range strings.SplitSeq(testCase.script, ",") {
				testutil.RequireNoError(t, err)
				switch words := strings.Fields(step); words[0] {
				case "put", "delete":
					writes[words[1]] = h.beginWrite(write{Exists: words[0] == "put"})
				case "ack":
					err = h.acknowledgeWrite(writes[words[1]].Sequence, 0)
				case "reject":
					err = h.rejectWrite(writes[words[1]].Sequence)
				case "begin":
					starts[words[1]] = h.beginRead()
				case "end":
					err = finishRead(&h, starts[words[1]], writes[words[2]])
				case "get":
					err = finishRead(&h, h.beginRead(), writes[words[1]])
				}
			}
			if (err == nil) != testCase.isValid {
				t.Errorf("last step: err=%v, expected is_valid=%v", err, testCase.isValid)
			}
		})
	}
}

type registerOperation struct {
	isRead, isApplied bool
	value             write
	start             tick
	recordIndex       int
}

// registerModel has the sequence number of the stored put, or 0, as its state.
var registerModel = porcupine.Model{
	Init: func() any { return uint32(0) },
	Step: func(state, input, _ any) (bool, any) {
		executed, sequence := input.(*registerOperation), uint32(0)
		if executed.value.Exists {
			sequence = executed.value.Sequence
		}
		return !executed.isRead || state == sequence, sequence
	},
}

// simulateRegister interleaves four clients of a register that sometimes returns an arbitrary
// write. It returns the first error of the history.
func simulateRegister(t *rapid.T, hasDeletes bool) (records []porcupine.Operation, firstErr error) {
	const stepCount, neverTime = 70, 1 << 30
	var h history
	var stored write
	var clients [4]*registerOperation
	writes, now := []write{{}}, int64(0)
	drawChance := func(inverse int) bool { return rapid.Uint64().Draw(t, "chance")%uint64(inverse) == uint64(inverse-1) }
	advanceClient := func(index int, isRead bool) {
		now++
		var err error
		switch current := clients[index]; {
		case current == nil:
			current = &registerOperation{isRead: isRead, recordIndex: len(records)}
			if isRead {
				current.start = h.beginRead()
			} else {
				current.value = h.beginWrite(write{Exists: !hasDeletes || !drawChance(3)})
				writes = append(writes, current.value)
			}
			clients[index], records = current, append(records, porcupine.Operation{Input: current, Call: now, Return: neverTime})
		case !current.isApplied && current.isRead:
			current.isApplied, current.value = true, stored
			if drawChance(8) {
				current.value = rapid.SampledFrom(writes[max(0, len(writes)-4):]).Draw(t, "returned")
			}
		case !current.isApplied:
			current.isApplied, stored = true, current.value
		case current.isRead:
			clients[index], records[current.recordIndex].Return, err = nil, now, finishRead(&h, current.start, current.value)
		case drawChance(6):
			clients[index] = nil
		default:
			clients[index], records[current.recordIndex].Return, err = nil, now, h.acknowledgeWrite(current.value.Sequence, 0)
		}
		if firstErr == nil {
			firstErr = err
		}
	}
	for range stepCount {
		advanceClient(rapid.IntRange(0, len(clients)-1).Draw(t, "client"), drawChance(2))
	}
	for index := range clients {
		for clients[index] != nil {
			advanceClient(index, true)
		}
	}
	return records, firstErr
}

// Deletes are indistinguishable, so with them the check is sound, and without them also complete.
func TestHistoryAgreesWithPorcupine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, hasDeletes := range []bool{false, true} {
			records, err := simulateRegister(t, hasDeletes)
			isLinearizable := porcupine.CheckOperations(registerModel, records)
			if isLinearizable && err != nil || !isLinearizable && err == nil && !hasDeletes {
				t.Fatalf("has_deletes=%v is_linearizable=%v err=%v", hasDeletes, isLinearizable, err)
			}
		}
	})
}

func TestHistoryReleasesSupersededWrites(t *testing.T) {
	var h history
	start := h.beginRead()
	for range 1000 {
		value := h.beginWrite(write{Exists: true})
		testutil.RequireNoError(t, h.acknowledgeWrite(value.Sequence, 0))
		next := h.beginRead()
		testutil.RequireNoError(t, finishRead(&h, start, value))
		start = next
		if len(h.active.superseded) > 1 {
			t.Fatalf("superseded_count=%d, expected at most 1", len(h.active.superseded))
		}
	}
	h.endRead(start)
	if h.active != nil {
		t.Errorf("an idle key retains active=%+v", h.active)
	}
}

func BenchmarkHistoryRead(b *testing.B) {
	var h history
	value := h.beginWrite(write{Exists: true})
	for b.Loop() {
		if err := finishRead(&h, h.beginRead(), value); err != nil {
			b.Fatal(err)
		}
	}
}
