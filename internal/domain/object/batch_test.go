package object

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
)

func TestDeleteManySendsOneRequestForEachPartitionFromVersion6(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []rpc.ClusterVersion{rpc.ClusterVersion5, rpc.ClusterVersion6} {
		runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
			const keyCount = 200
			m := catalogtest.Apply(f.cluster.Map(), catalog.Delta{})
			m.ClusterVersion = clusterVersion
			f.cluster.Publisher.Publish(m)
			f.runtime.Sleep(time.Second)
			deletions := make([]Deletion, keyCount)
			for index := range deletions {
				target := Target{Bucket: f.target.Bucket, Name: fmt.Sprint(index), Authorizer: f.target.Authorizer}
				_, err := f.gateway.Put(PutInput{Target: target, Payload: makePayload([]byte("contents"))})
				checkCode(t, err, "")
				deletions[index].Input.Target = target
			}
			counts := map[string]int{}
			f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				counts[method.Name]++
				return 0, false
			}
			f.gateway.DeleteMany(deletions)
			expectedSingleCount, expectedBatchCount := keyCount, 0
			if clusterVersion.Permits(rpc.GateVersion6) {
				expectedSingleCount, expectedBatchCount = 0, f.cluster.Map().Rings[0].PartitionCount()
			}
			checkEqual(t, "update_count", counts["register.update"], expectedSingleCount)
			checkEqual(t, "batch_count", counts["register.update_batch"], expectedBatchCount)
			for _, deletion := range deletions {
				checkCode(t, deletion.Err, "")
				_, err := f.gateway.Head(GetInput{Target: deletion.Input.Target})
				checkCode(t, err, CodeNoSuchKey)
			}
		})
	}
}
