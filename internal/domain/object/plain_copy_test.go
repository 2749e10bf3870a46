package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestSmallColdGetReadsNoFragment(t *testing.T) {
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		const size = 32 << 10
		holder := f.cluster.Node(ring.NodeID(f.locateKey().Current[0])).Disk.Blobs
		holder.EnablePlainCopies(100 * size)
		readCount := 0
		f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "blob.read" {
				readCount++
			}
			return 0, false
		}
		for range 64 {
			data := f.makeData(size)
			f.putObject(data)
			f.checkContents(GetInput{}, data)
		}
		checkEqual(t, "read_count", readCount, 0)
		checkEqual(t, "holds_only_current_version", holder.PlainCopyStatistics().Size/size, 1)
	})
}
