package blob

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

func TestReadToleratesFaultTolerance(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(getMaxExtentSize(c.policy) + 300_000)
		for position := range c.policy.FaultTolerance() {
			deviceFaults[[]string{"killed", "paused"}[position%2]](c, position)
		}
		c.checkContents(upload.Ref, contents)
		c.getProcess(c.policy.FaultTolerance()).Kill()
		if _, err := c.readRange(upload.Ref, 0, len(contents)); rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("error=%v, expected CodeUnavailable", err)
		}
	})
}

func TestReadUsesBothFragmentsOfOneDevice(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold, 12)
	c.getProcess(0).Pause()
	upload, contents := c.uploadBlob(4096)
	for position := range 5 {
		c.getProcess(position).Kill()
	}
	c.checkContents(upload.Ref, contents)
}

func TestReadNeverReturnsCorruptBytes(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(1 << 20)
		for position := range c.policy.FaultTolerance() {
			c.corruptCopy(upload.Ref, position, storedBlockSize+position)
		}
		c.checkContents(upload.Ref, contents)
		c.corruptCopy(upload.Ref, c.policy.FaultTolerance(), storedBlockSize)
		if actual, err := c.readRange(upload.Ref, 0, len(contents)); rpc.GetCode(err) != rpc.CodeUnavailable ||
			!bytes.HasPrefix(contents, actual) {
			t.Errorf("read %d bytes with error=%v, expected a correct prefix and CodeUnavailable", len(actual), err)
		}
		c.checkRange(upload.Ref, contents, 0, blockSize)

		var owners []CorruptOwner
		c.requireSuccess(func() (err error) {
			owners, err = c.client.ListCorruptOwners(ring.NodeID(c.placement.Current[0]), c.gateway.Now().Add(time.Second))
			return err
		})
		if expected := []CorruptOwner{{c.placement.Partition, c.owner, 1}}; !reflect.DeepEqual(owners, expected) {
			t.Errorf("corrupt owners=%v, expected %v", owners, expected)
		}
	})
}

// observedWriter calls onFirstWrite before it stores the first bytes.
type observedWriter struct {
	written      []byte
	onFirstWrite func()
}

func (w *observedWriter) Write(data []byte) (int, error) {
	if len(w.written) == 0 {
		w.onFirstWrite()
	}
	w.written = append(w.written, data...)
	return len(data), nil
}

func TestReadOfBlobErasedDuringTransferEndsWithCorrectPrefix(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		// The erased extent lies beyond the read-ahead, and the extent after it stays readable.
		const erasedExtent = readWindow + 1
		extentSize := getMaxExtentSize(c.policy)
		replaced, contents := c.uploadBlob((erasedExtent+1)*extentSize + 1)
		c.uploadBlob(len(contents))
		writer := &observedWriter{onFirstWrite: func() {
			for position, device := range c.placement.Current[:c.policy.CopyCount()] {
				var batch storage.Batch
				batch.DeleteBlob(Address{
					c.placement.Partition, c.owner, CopyID{replaced.Ref.ID, erasedExtent, GetPositionFragment(c.policy, position)},
				}.StorageKey())
				if err := storage.CommitAndWait(c.gateway, c.stores[device], &batch); err != nil {
					t.Error(err)
				}
			}
		}}
		err := c.runTask(func() error {
			return c.client.ReadRange(writer, c.owner, []Ref{replaced.Ref}, 0, replaced.Ref.Size, nil)
		})
		if expected := contents[:erasedExtent*extentSize]; rpc.GetCode(err) != rpc.CodeUnavailable || !bytes.Equal(writer.written, expected) {
			t.Errorf("byte_count=%d error=%v, expected the first %d bytes and CodeUnavailable", len(writer.written), err, len(expected))
		}
	})
}

func TestRangedReadFetchesOnlyItsBlocks(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(4 << 20)
		// The range crosses the boundary between the first two cold fragments.
		reads := c.recordReads()
		c.checkRange(upload.Ref, contents, len(contents)/8-10, 20)
		blockCount := 0
		for _, read := range *reads {
			blockCount += int(read.BlockCount)
		}
		if blockCount != 2 {
			t.Errorf("block_count=%d, expected 2", blockCount)
		}
	})
}

func TestReadVerifiesAndUsesProbedCopies(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(4096)
		other, _ := c.uploadBlob(4096)
		checkReadCount := func(probed *Copy, expectedCount int) {
			t.Helper()
			reads := c.recordReads()
			c.checkRange(upload.Ref, contents, 0, len(contents), *probed)
			if len(*reads) != expectedCount {
				t.Errorf("read_count=%d, expected %d", len(*reads), expectedCount)
			}
		}
		device := c.devices[c.placement.Current[1]]
		probed, _ := device.ReadSmallCopy(c.publisher.Latest(), c.placement.Partition, c.owner, upload.Ref.ID)
		checkReadCount(probed, CountDataFragments(c.policy)-1)
		probed.Data[0]++
		checkReadCount(probed, CountDataFragments(c.policy))
		probed, _ = device.ReadSmallCopy(c.publisher.Latest(), c.placement.Partition, c.owner, other.Ref.ID)
		checkReadCount(probed, CountDataFragments(c.policy))
	})
}

func TestDegradedReadSkipsProbedDevices(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold, 14)
	upload, contents := c.uploadBlob(4096)
	var probed []Copy
	for _, device := range c.placement.Current[:ring.Cold.QuorumSize()] {
		found, _ := c.devices[device].ReadSmallCopy(c.publisher.Latest(), c.placement.Partition, c.owner, upload.Ref.ID)
		probed = append(probed, *found)
	}
	c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), ring.NodeID(c.placement.Current[len(probed)]), true))
	c.world.RunFor(2 * c.publisher.MaxDelay)
	reads := c.recordReads()
	c.checkRange(upload.Ref, contents, 0, len(contents), probed...)
	if expectedCount := CountDataFragments(ring.Cold) - len(probed); len(*reads) != expectedCount {
		t.Errorf("read_count=%d, expected %d", len(*reads), expectedCount)
	}
}

func TestFetchInline(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, _ := c.uploadBlob(MaxInlineSize)
	c.corruptCopy(upload.Ref, 0, 0)
	c.deleteCopy(upload.Ref, 1)
	var fetched *Copy
	fetch := func() (err error) {
		fetched, err = c.client.FetchInline(c.owner, upload.Ref.ID, c.gateway.Now().Add(time.Second))
		return err
	}
	c.requireSuccess(fetch)
	encoded, _ := fetched.MarshalMsg(nil)
	decoded := &Copy{Buffer: upload.Inline.Buffer}
	if _, err := decoded.UnmarshalMsg(encoded); err != nil || !reflect.DeepEqual(decoded, upload.Inline) {
		t.Errorf("fetched copy differs from the uploaded one: error=%v", err)
	}
	c.deleteCopy(upload.Ref, 2)
	if err := c.runTask(fetch); rpc.GetCode(err) != rpc.CodeUnavailable {
		t.Errorf("error=%v, expected CodeUnavailable", err)
	}
}

func TestRangeSpansSeveralBlobs(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		var refs []Ref
		var contents []byte
		for _, size := range []int{0, 70_000, 0, 1, 1<<20 + 5, 0} {
			upload, part := c.uploadBlob(size)
			refs, contents = append(refs, upload.Ref), append(contents, part...)
		}
		for _, bounds := range [][2]int{{0, len(contents)}, {69_999, 70_002}, {70_000, 70_001}, {70_001, len(contents) - 1}} {
			var output bytes.Buffer
			c.requireSuccess(func() error {
				return c.client.ReadRange(&output, c.owner, refs, uint64(bounds[0]), uint64(bounds[1]-bounds[0]), nil)
			})
			if !bytes.Equal(output.Bytes(), contents[bounds[0]:bounds[1]]) {
				t.Errorf("bounds=%v: read %d wrong bytes", bounds, output.Len())
			}
		}
		if c.client.ReadRange(nil, c.owner, refs, 1, uint64(len(contents)), nil) == nil {
			t.Error("a range beyond the last blob was accepted")
		}
	})
}

func TestReadWithStaleRouteDoesNotWaitForSilentDevice(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(4096)
		c.getProcess(0).Pause()
		c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), ring.NodeID(c.placement.Current[0]), true))
		c.world.RunFor(2 * c.publisher.MaxDelay)
		// The move starts while the requests are in transit.
		transitEnd := c.gateway.Now().Add(2 * c.publisher.MaxDelay)
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return max(transitEnd.Sub(c.gateway.Now()), 0), false
		}
		next := append(ring.List{15}, c.placement.Current[1:]...)
		c.publisher.Publish(catalogtest.SetPlacement(c.publisher.Latest(), c.placement.Partition, c.placement.Current, next))
		c.checkContents(upload.Ref, contents)
		if delay := c.gateway.Now().Sub(transitEnd); delay > time.Second {
			t.Errorf("the read ended delay=%v of simulated time after its route was refused", delay)
		}
	})
}
