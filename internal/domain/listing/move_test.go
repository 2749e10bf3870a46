package listing

import (
	"fmt"
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// TestMoveOfCoordinatorHidesNoWrite uses the production register, because the model has no placement epochs.
func TestMoveOfCoordinatorHidesNoWrite(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := registertest.NewCluster(registertest.Options{
			Seed: seed, Machine: &object.Machine{}, Catalog: catalogtest.Options{SpareNodeCount: 1, PartitionCount: 8},
			NewFeed: func(node *registertest.Node) register.Feed {
				return NewFeeder(node.Environment, node.Records, node.Records)
			},
			OnStart: func(node *registertest.Node) {
				NewServer(node.Environment, node.Server, node.Records, node.Mux, ServerOptions{})
			},
		})
		defer c.Close()
		gateway, daemon := c.NewClient(rpc.RoleGateway), c.NewClient(rpc.RoleDaemon)
		objects := object.NewService(gateway.Environment, gateway.Records, gateway.Blobs)
		client, sizes := NewClient(daemon.Environment, daemon.Records, objects), map[string]int64{}
		spare := ring.DeviceID(len(c.Nodes))
		partition := testutil.MustSucceed(client.locateShard(shardKey{bucket: testBucket, id: rootShard}))
		for index := range 6 {
			departing := catalogtest.GetPlacement(c.Map(), partition).Current[0]
			c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), partition, 0, spare))
			c.World.RunFor(2 * c.Publisher.MaxDelay)
			runTask(t, c.Node(1).Process, func() error {
				return c.Node(1).Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), partition))
			})
			runTask(t, gateway.Process, func() error {
				target := object.Target{Bucket: testBucket, Name: formatName(index), Authorizer: registertest.Authorizer{}}
				_, err := objects.Put(object.PutInput{Target: target, Payload: object.Payload{Reader: strings.NewReader("a"), Size: 1}})
				return err
			})
			sizes[formatName(index)], spare = 1, departing
			c.Publisher.Publish(catalogtest.CommitMove(c.Map(), partition))
			c.World.RunFor(c.Publisher.MaxDelay)
			runTask(t, daemon.Process, func() error {
				if err := checkIndex(client, sizes); err != nil {
					return fmt.Errorf("after move %d: %w", index, err)
				}
				return nil
			})
		}
	})
}
