package register_test

import "testing"

func TestWriteOutvotesSilentlyOlderRecordOfCoordinator(t *testing.T) {
	const olderValue, latestValue = 1, 2
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, olderValue)
	key, older := c.readStoredRecord(1)
	c.writeValue(firstKey, latestValue)
	c.requireNoError(c.takeCheckpoint())
	c.overwriteStoredRecord(1, key, older)
	var replaced uint64
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		replaced, err = executeOperation(c.gateway, firstKey, operation{isWrite: true, value: 3})
		return err
	}))
	if replaced != latestValue {
		t.Errorf("the write has replaced value=%d, expected %d", replaced, latestValue)
	}
}
