package object

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
)

type unconfirmedWriteCounter struct {
	Records
	writeCount int
}

func (c *unconfirmedWriteCounter) Abandon(write register.Write) {
	if write.IsUnconfirmed {
		c.writeCount++
	}
}

func TestOnlyConditionalWritesNeedSecondPrimary(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		// The blob is not inline, so the gateway abandons the refused write.
		input := PutInput{Target: f.target, Payload: makePayload(f.makeData(1 << 20)), Conditions: WriteConditions{IfMatch: "*", IsExplicit: true}}
		f.putObject(f.makeData(100))
		checkCode(t, (&registertest.Client{Records: f.nodeRecords}).TakeCheckpoint(f.partition), "")
		primaries := f.locateKey().Primaries()
		f.pauseNodes(ring.NodeID(primaries[1]), ring.NodeID(primaries[2]))
		recorder := &unconfirmedWriteCounter{Records: f.gateway.records}
		f.gateway.records = recorder
		_, err := f.gateway.Put(input)
		checkCode(t, err, CodeSlowDown)
		checkEqual(t, "abandonments that need a second primary", recorder.writeCount, 1)
		_, err = f.gateway.Delete(DeleteInput{Target: f.target, Conditions: DeleteConditions{IfMatch: "*"}})
		checkCode(t, err, CodeSlowDown)

		// The condition of a bucket log or an append-only key is not explicit.
		_, err = f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(f.makeData(100)), Conditions: WriteConditions{IfMatch: "*"}})
		checkCode(t, err, "")
		// No checkpoint covers that record, so the handoffs confirm it.
		input.Payload = makePayload(f.makeData(100))
		_, err = f.gateway.Put(input)
		checkCode(t, err, "")
	})
}
