package blob

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// testCluster is a simulated cluster with one object key. Its methods address devices by their
// position in the initial list of that key.
type testCluster struct {
	t         testing.TB
	world     *sim.World
	network   *sim.Network
	publisher *sim.Publisher
	processes map[ring.DeviceID]*sim.Process
	stores    map[ring.DeviceID]*memstore.Store
	devices   map[ring.DeviceID]*Device
	gateway   *sim.Process
	client    *Client
	policy    ring.Policy
	owner     catalog.Key
	placement ring.Placement
	// format is that of the uploads.
	format Format
}

func newTestCluster(t testing.TB, seed uint64, policy ring.Policy, nodeCount int) *testCluster {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: nodeCount, SpareNodeCount: 1})
	world := sim.NewWorld(seed)
	t.Cleanup(world.Close)
	c := &testCluster{
		t: t, world: world, network: sim.NewNetwork(world), publisher: sim.NewPublisher(world, m), gateway: world.NewProcess(), policy: policy,
		processes: map[ring.DeviceID]*sim.Process{}, stores: map[ring.DeviceID]*memstore.Store{}, devices: map[ring.DeviceID]*Device{},
		owner: catalog.MakeObjectKey(catalogtest.HotBucket+catalog.BucketID(policy), fmt.Sprint("key-", seed)),
	}
	c.placement, _ = m.Locate(c.owner)
	for entry := range m.AllDevices() {
		process, mux := world.NewProcess(), rpc.NewMux()
		store := memstore.New(process, memstore.Options{MaxCommitLatency: time.Millisecond})
		device := NewDevice(entry.ID, 1, store)
		device.OnCorruptCopy = func(Address, error) {}
		environment, _ := sim.NewEnvironment(process, c.network, c.publisher, rpc.NodePeer(entry.Node), mux)
		NewServer(environment, []*Device{device}).Register(mux)
		c.processes[entry.ID], c.stores[entry.ID], c.devices[entry.ID] = process, store, device
	}
	environment, _ := sim.NewEnvironment(c.gateway, c.network, c.publisher, rpc.Peer{Role: rpc.RoleGateway}, nil)
	c.client = NewClient(environment)
	return c
}

// runForPolicies runs test on a cluster of 14 nodes for each policy.
func runForPolicies(t *testing.T, test func(t *testing.T, c *testCluster)) {
	for _, policy := range []ring.Policy{ring.Hot, ring.Cold} {
		t.Run(policy.String(), func(t *testing.T) {
			t.Parallel()
			test(t, newTestCluster(t, 1, policy, 14))
		})
	}
}

// runTask returns the error of task, which runs on the gateway.
func (c *testCluster) runTask(task func() error) (err error) {
	c.t.Helper()
	if !c.gateway.Run(time.Hour, func() { err = task() }) {
		c.t.Fatal("task did not return")
	}
	return err
}

func (c *testCluster) requireSuccess(task func() error) {
	c.t.Helper()
	if err := c.runTask(task); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) generateContents(size int) (ID, []byte) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], c.world.Random.Uint64())
	data := make([]byte, len(ID{})+size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return ID(data), data[len(ID{}):]
}

func (c *testCluster) tryUpload(size int) (upload *Upload, contents []byte, err error) {
	id, contents := c.generateContents(size)
	err = c.runTask(func() (err error) {
		if c.format == FormatEncrypted {
			upload, err = c.client.UploadCiphertext(c.owner, id, Origin{}, bytes.NewReader(contents), uint64(size), nil)
		} else {
			upload, err = c.client.UploadBytes(c.owner, id, Origin{}, contents)
		}
		return err
	})
	return upload, contents, err
}

// uploadBlob stores an inline blob on the primaries, as an Accept does.
func (c *testCluster) uploadBlob(size int) (*Upload, []byte) {
	c.t.Helper()
	upload, contents, err := c.tryUpload(size)
	if err != nil {
		c.t.Fatalf("upload size=%d: %v", size, err)
	}
	for position := 0; upload.Inline != nil && position < ring.Hot.CopyCount(); position++ {
		var batch storage.Batch
		if err := c.devices[c.placement.Current[position]].AddCopy(&batch, c.placement.Partition, c.owner, upload.Inline); err != nil {
			c.t.Fatal(err)
		}
		c.commitBatch(position, &batch)
	}
	c.checkReceipts(upload.Receipts)
	return upload, contents
}

func (c *testCluster) commitBatch(position int, batch *storage.Batch) {
	c.requireSuccess(func() error { return storage.CommitAndWait(c.gateway, c.stores[c.placement.Current[position]], batch) })
}

func (c *testCluster) getLatestPlacement() ring.Placement {
	return catalogtest.GetPlacement(c.publisher.Latest(), c.placement.Partition)
}

func (c *testCluster) checkReceipts(receipts []Receipts) {
	c.t.Helper()
	if !CheckWriteRule(c.getLatestPlacement(), receipts, func(ring.DeviceID) catalog.Incarnation { return 1 }) {
		c.t.Fatalf("receipts=%v do not meet the write rule", receipts)
	}
}

// checkWriteRuleOnDisks does not rely on receipts.
func (c *testCluster) checkWriteRuleOnDisks(ref Ref) {
	c.t.Helper()
	for extent := range ref.CountExtents(c.policy) {
		var receipts Receipts
		for id, device := range c.devices {
			for fragment := range uint8(countFragments(c.policy)) {
				if device.VerifyCopy(Address{c.placement.Partition, c.owner, CopyID{ref.ID, uint32(extent), fragment}}) == nil {
					receipts = append(receipts, Receipt{id, 1, fragment})
				}
			}
		}
		c.checkReceipts([]Receipts{receipts})
	}
}

func (c *testCluster) readRange(ref Ref, offset, length int, copies ...Copy) ([]byte, error) {
	var output bytes.Buffer
	err := c.runTask(func() error {
		return c.client.ReadRange(&output, c.owner, []Ref{ref}, uint64(offset), uint64(length), copies)
	})
	return output.Bytes(), err
}

func (c *testCluster) checkRange(ref Ref, contents []byte, offset, length int, copies ...Copy) {
	c.t.Helper()
	if actual, err := c.readRange(ref, offset, length, copies...); err != nil || !bytes.Equal(actual, contents[offset:offset+length]) {
		c.t.Fatalf("size=%d offset=%d length=%d: read %d wrong bytes, error=%v", ref.Size, offset, length, len(actual), err)
	}
}

// checkContents reads the whole blob and some random ranges.
func (c *testCluster) checkContents(ref Ref, contents []byte) {
	c.t.Helper()
	c.checkRange(ref, contents, 0, len(contents))
	for range 3 {
		offset := c.world.Random.IntN(len(contents) + 1)
		c.checkRange(ref, contents, offset, c.world.Random.IntN(len(contents)-offset+1))
	}
}

func (c *testCluster) getProcess(position int) *sim.Process {
	return c.processes[c.placement.Current[position]]
}

func (c *testCluster) makeStorageKey(ref Ref, position int) []byte {
	return Address{c.placement.Partition, c.owner, CopyID{ref.ID, 0, GetPositionFragment(c.policy, position)}}.StorageKey()
}

func (c *testCluster) corruptCopy(ref Ref, position, offset int) {
	c.t.Helper()
	if !c.stores[c.placement.Current[position]].CorruptBlob(c.makeStorageKey(ref, position), offset) {
		c.t.Fatalf("position=%d has no copy", position)
	}
}

func (c *testCluster) deleteCopy(ref Ref, position int) {
	var batch storage.Batch
	batch.DeleteBlob(c.makeStorageKey(ref, position))
	c.commitBatch(position, &batch)
}

func (c *testCluster) surveyBlob(ref Ref) (status *Status) {
	c.requireSuccess(func() error {
		status = c.client.Survey(c.getLatestPlacement(), []Reference{{c.owner, ref}}, SurveyOptions{PageTimeout: time.Second, Verify: true})[0]
		return nil
	})
	return status
}

// recordReads returns the list to which every later read request is appended.
func (c *testCluster) recordReads() *[]*readRequest {
	var reads []*readRequest
	c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if read, isRead := request.(*readRequest); isRead {
			reads = append(reads, read)
		}
		return 0, false
	}
	return &reads
}
