package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestColdReadsWaitForSeekOfPlainCopyHolder(t *testing.T) {
	t.Parallel()
	const seekTime, readCount = 20 * time.Millisecond, 500
	c := registertest.NewCluster(registertest.Options{Catalog: catalogtest.Options{NodeCount: 14, PartitionCount: 64}, Machine: swapMachine{}})
	t.Cleanup(c.Close)
	var holder rpc.Peer
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if to == holder && method.Name == "register.probe" {
			return seekTime, false
		}
		return 0, false
	}
	client, earlyCount := c.NewClient(rpc.RoleGateway), 0
	client.Process.Run(time.Hour, func() {
		for index := range readCount {
			key := catalog.MakeObjectKey(catalogtest.ColdBucket, fmt.Sprint(index))
			holder = c.Map().DevicePeer(testutil.MustSucceed(c.Map().Locate(key)).Current[0])
			startedAt := c.World.Now()
			testutil.MustSucceed(client.Records.Read(key, register.ReadOptions{WithBlob: true}))
			if c.World.Now().Sub(startedAt) < seekTime {
				earlyCount++
			}
			client.Process.Sleep(seekTime)
		}
	})
	if earlyCount > readCount/10 {
		t.Errorf("early_count=%d of read_count=%d have ended without the holder", earlyCount, readCount)
	}
}
