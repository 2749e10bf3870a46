package register_test

import (
	"testing"

	"ringstore/internal/replication/register"
)

// The command applies in the trial, and no longer after its intent, as if its permit had lapsed in between.
func TestReadReplacesIntentThatIsKnownToBeChosen(t *testing.T) {
	evaluationCount := 0
	c := newScriptedCluster(t, machineFunc(func(input register.Input) (register.Outcome, error) {
		evaluationCount++
		if evaluationCount > 2 {
			return register.Outcome{}, nil
		}
		return swapMachine{}.Apply(input)
	}))
	c.writeValue(firstKey, 1)
	write, node := c.beginWrite(firstKey), &c.Node(2).Client
	c.requireNoError(c.runTask(node, func() error {
		_, err := node.Records.Commit(write, register.Change{Command: operation{value: 2}.encode()})
		return err
	}))
	c.requireValue(firstKey, 1)
	if count := c.Node(1).Server.Statistics().ReproposalCount; count != 1 {
		t.Errorf("reproposal_count=%d, expected 1", count)
	}
}
