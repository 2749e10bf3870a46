package object

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/registertest"
)

func TestOnlyConditionalWritesNeedSecondPrimary(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		input := PutInput{Target: f.target, Payload: makePayload(f.makeData(100)), Conditions: WriteConditions{IfMatch: "*"}}
		f.putObject(f.makeData(100))
		checkCode(t, (&registertest.Client{Records: f.nodeRecords}).TakeCheckpoint(f.partition), "")
		primaries := f.locateKey().Primaries()
		f.pauseNodes(ring.NodeID(primaries[1]), ring.NodeID(primaries[2]))
		_, err := f.gateway.Put(input)
		checkCode(t, err, CodeSlowDown)
		_, err = f.gateway.Delete(DeleteInput{Target: f.target, Conditions: DeleteConditions{IfMatch: "*"}})
		checkCode(t, err, CodeSlowDown)

		f.putObject(f.makeData(100))
		// No checkpoint covers that record, so the handoffs confirm it.
		input.Payload = makePayload(f.makeData(100))
		_, err = f.gateway.Put(input)
		checkCode(t, err, "")
	})
}
