package continuity

import (
	"errors"
	"strings"
	"testing"

	"ringstore/internal/base/hostmemory"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/continuity/continuitytest"
)

type diskState struct {
	incarnation           catalog.Incarnation
	sequence              uint64
	isStopped, wasCurrent bool
}

// scriptedHost drives an Evidence as a node does.
type scriptedHost struct {
	memory      continuitytest.Memory
	evidence    *Evidence
	disk, image diskState
	issued      catalog.Incarnation
}

func (h *scriptedHost) runSteps(steps string) {
	for step := range strings.FieldsSeq(steps) {
		switch step {
		case "open":
			h.evidence = NewEvidence(&h.memory)
			h.evidence.ObserveSequence(h.disk.sequence)
		case "issue", "issue_lost":
			h.issued++
			h.evidence.RecordStart(Start{
				Found: h.disk.incarnation, Issued: h.issued, IsFirst: h.issued == 1, HasLostData: step == "issue_lost",
				IsStopped: h.disk.isStopped, WasCurrent: h.disk.wasCurrent,
			})
		case "start":
			h.runSteps("open issue write")
			h.disk = diskState{incarnation: h.issued, sequence: h.disk.sequence}
		case "write":
			h.disk.sequence++
			h.evidence.ObserveSequence(h.disk.sequence)
		case "write_unacknowledged":
			h.disk.sequence++
		case "recover":
			h.evidence.RecordRecovery(h.issued)
		case "recover_previous":
			h.evidence.RecordRecovery(h.issued - 1)
		case "stop":
			h.runSteps("write")
			h.disk.isStopped, h.disk.wasCurrent = true, h.evidence.IsCurrent()
		case "reboot":
			h.memory = continuitytest.Memory{}
		case "copy":
			h.image = h.disk
		case "revert":
			h.disk = h.image
		default:
			panic("unknown step=" + step)
		}
	}
}

func TestEvidenceThroughRestarts(t *testing.T) {
	// Each script follows the start of incarnation 1. A start without a stop follows a crash of the process.
	for steps, expectedSince := range map[string]catalog.Incarnation{
		"write start":                                  0,
		"write start start write start":                0,
		"write_unacknowledged start":                   0,
		"write open issue open issue start":            0,
		"write copy revert start":                      0,
		"write stop reboot start start":                0,
		"start stop reboot start":                      0,
		"reboot start recover start":                   0,
		"reboot start":                                 2,
		"reboot start start start":                     2,
		"reboot open issue start":                      2,
		"reboot start stop reboot start":               2,
		"reboot start recover_previous":                2,
		"copy write revert start":                      2,
		"copy write revert start start":                2,
		"copy write revert start stop start":           2,
		"copy write revert open write write start":     2,
		"copy write stop revert start":                 2,
		"copy start revert start":                      3,
		"write open issue_lost":                        2,
		"stop copy start write revert open issue_lost": 3,
		// Another host has written to the image.
		"copy start start revert write_unacknowledged write_unacknowledged start": 4,
	} {
		var h scriptedHost
		h.runSteps("start " + steps)
		for incarnation := range h.issued + 1 {
			if isCurrent := h.evidence.IsCurrentSince(incarnation); isCurrent != (incarnation >= expectedSince) {
				t.Errorf("steps=%q: IsCurrentSince(%d) = %t, expected since=%d", steps, incarnation, isCurrent, expectedSince)
			}
		}
	}
}

type readOnlyMemory struct{ *continuitytest.Memory }

func (readOnlyMemory) Store(hostmemory.Value) error { return errors.ErrUnsupported }

func TestFailedStoreRemovesTheEarlierPosition(t *testing.T) {
	var h scriptedHost
	h.runSteps("start copy")
	h.evidence = NewEvidence(readOnlyMemory{&h.memory})
	h.runSteps("write revert start")
	if h.evidence.IsCurrentSince(1) {
		t.Error("an image passed as current")
	}
}
