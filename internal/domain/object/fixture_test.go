package object

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

var seed = flag.Uint64("seed", 1, "seed of the simulated clusters")

const (
	lifecycleDay   = time.Minute
	trashRetention = 5 * time.Minute
	orphanAge      = 3 * time.Minute
)

// fixture is one key in a simulated cluster of production register and blob servers.
type fixture struct {
	t       testing.TB
	cluster *registertest.Cluster
	runtime sched.Runtime
	// gateway and node have those roles, and run in the same process.
	gateway, node *Service
	nodeRecords   *register.Client
	stateMachine  *fixtureMachine

	target      Target
	key         catalog.Key
	partition   ring.PartitionID
	otherBucket catalog.BucketID
	isGarbage   map[blob.ID]bool
}

func runWithBothPolicies(t *testing.T, test func(t *testing.T, f *fixture)) {
	for _, bucket := range []catalog.BucketID{catalogtest.HotBucket, catalogtest.ColdBucket} {
		name := map[catalog.BucketID]string{catalogtest.HotBucket: "hot", catalogtest.ColdBucket: "cold"}[bucket]
		t.Run(fmt.Sprintf("%s,seed=%d", name, *seed), func(t *testing.T) {
			t.Parallel()
			runInCluster(t, bucket, func(f *fixture) { test(t, f) })
		})
	}
}

func runInCluster(t testing.TB, bucket catalog.BucketID, test func(f *fixture)) {
	settings := []string{
		"lifecycle-day=" + lifecycleDay.String(), "trash-retention=" + trashRetention.String(), "orphan-age=" + orphanAge.String(),
	}
	stateMachine := &fixtureMachine{}
	cluster := registertest.NewCluster(registertest.Options{
		Seed: *seed, Machine: stateMachine, Catalog: catalogtest.Options{NodeCount: 14, PartitionCount: 4, Settings: settings},
	})
	defer cluster.Close()
	client := cluster.NewClient(rpc.RoleGateway)
	nodeEnvironment, _ := sim.NewEnvironment(client.Process, cluster.Network, cluster.Publisher, rpc.NodePeer(999), nil)
	nodeBlobs := blob.NewClient(nodeEnvironment)
	f := &fixture{
		t: t, cluster: cluster, stateMachine: stateMachine, runtime: client.Process, isGarbage: map[blob.ID]bool{},
		gateway:     NewService(client.Environment, client.Records, client.Blobs),
		nodeRecords: register.NewClient(nodeEnvironment, nodeBlobs),
		target:      Target{Bucket: bucket, Name: "a//b", Authorizer: registertest.Authorizer{}},
		otherBucket: catalogtest.HotBucket + catalogtest.ColdBucket - bucket,
	}
	f.node, f.key = NewService(nodeEnvironment, f.nodeRecords, nodeBlobs), catalog.MakeObjectKey(bucket, f.target.Name)
	f.partition = f.locateKey().Partition
	if !client.Process.Run(time.Hour, func() { test(f) }) {
		t.Fatal("the test did not finish in one simulated hour")
	}
}

func (f *fixture) locateKey() ring.Placement {
	placement, err := f.cluster.Map().Locate(f.key)
	checkCode(f.t, err, "")
	return placement
}

// updateBucket returns once every process has the change.
func (f *fixture) updateBucket(update func(*catalog.Bucket)) {
	f.cluster.Publisher.Publish(catalogtest.UpdateBucket(f.cluster.Map(), f.target.Bucket, update))
	f.runtime.Sleep(10 * f.cluster.Publisher.MaxDelay)
}

func (f *fixture) makeData(size int) []byte {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], f.runtime.Uint64())
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // ChaCha8.Read never fails.
	return data
}

func makePayload(data []byte) Payload {
	return Payload{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

func (f *fixture) putObject(data []byte) PutOutput {
	f.t.Helper()
	output, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(data)})
	checkCode(f.t, err, "")
	return output
}

func (f *fixture) deleteVersion(id VersionID) DeleteOutput {
	f.t.Helper()
	output, err := f.gateway.Delete(DeleteInput{Target: f.target, VersionID: id})
	checkCode(f.t, err, "")
	return output
}

func (f *fixture) checkHead(id VersionID, expected Code) GetOutput {
	f.t.Helper()
	output, err := f.gateway.Head(GetInput{Target: f.target, VersionID: id})
	checkCode(f.t, err, expected)
	return output
}

func (f *fixture) checkContents(input GetInput, expected []byte) GetOutput {
	f.t.Helper()
	input.Target = f.target
	output, err := f.gateway.Get(input)
	checkCode(f.t, err, "")
	defer output.Body.Close()
	actual := bytes.NewBuffer(make([]byte, 0, len(expected)))
	byteCount, err := output.Body.WriteTo(actual)
	checkCode(f.t, err, "")
	_, isInMemory := output.Body.Bytes()
	if !bytes.Equal(actual.Bytes(), expected) || byteCount != output.Length || isInMemory != (byteCount <= maxBufferedSize) {
		f.t.Fatalf("byte_count=%d length=%d is_in_memory=%t data=%.16x, expected %d bytes: %.16x",
			byteCount, output.Length, isInMemory, actual.Bytes(), len(expected), expected)
	}
	return output
}

func (f *fixture) readRecord() *register.Record {
	f.t.Helper()
	read, err := f.nodeRecords.Read(f.key, register.ReadOptions{WithHistory: true})
	checkCode(f.t, err, "")
	return read.Record
}

func (f *fixture) readValue() (value machine.Value) {
	f.t.Helper()
	checkCode(f.t, value.DecodeRecord(f.readRecord()), "")
	return value
}

func (f *fixture) listReferences() References {
	f.t.Helper()
	references, err := f.node.ListReferences(f.key, f.readRecord())
	checkCode(f.t, err, "")
	return references
}

// listStoredBlobs reads the disks.
func (f *fixture) listStoredBlobs() map[blob.ID]blob.Origin {
	origins := map[blob.ID]blob.Origin{}
	for _, node := range f.cluster.Nodes {
		device := blob.NewDevice(ring.DeviceID(node.ID), 1, node.Store)
		checkCode(f.t, device.ScanCopies(f.partition, f.key, f.key.PrefixEnd(), func(stored blob.CopyInfo) bool {
			origins[stored.Header.ID] = stored.Header.Origin
			return true
		}), "")
	}
	return origins
}

type verdictCounts [Garbage + 1]int

// classifyBlobs counts the verdicts on the stored blobs of the key, and checks that no garbage becomes referenced.
func (f *fixture) classifyBlobs() (counts verdictCounts) {
	f.t.Helper()
	origins := f.listStoredBlobs()
	references := f.listReferences()
	for id, origin := range origins {
		verdict := references.Classify(id, origin, f.node.maps.ClusterTime(), orphanAge)
		if f.isGarbage[id] && verdict == Referenced {
			f.t.Fatalf("blob=%x was garbage and is referenced", id)
		}
		f.isGarbage[id] = f.isGarbage[id] || verdict == Garbage
		counts[verdict]++
	}
	return counts
}
