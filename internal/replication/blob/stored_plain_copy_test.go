package blob

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// hardDiskStore counts the reads of blob bytes.
type hardDiskStore struct {
	storage.Store
	seekCount *int
}

func (hardDiskStore) HasCostlySeeks() bool { return true }

func (s hardDiskStore) ReadBlob(key []byte, offset int, allocate func(int) []byte) ([]byte, int, error) {
	return s.Store.ReadBlob(key, offset, func(size int) (data []byte) {
		if allocate != nil {
			data = allocate(size)
		}
		*s.seekCount += min(len(data), 1)
		return data
	})
}

type hardDiskCluster struct {
	*testCluster
	seekCount int
}

func newHardDiskCluster(t *testing.T) *hardDiskCluster {
	c := &hardDiskCluster{testCluster: newTestCluster(t, 1, ring.Cold, 14)}
	for _, device := range c.devices {
		device.Store = hardDiskStore{Store: device.Store, seekCount: &c.seekCount}
	}
	return c
}

func (c *hardDiskCluster) checkSeekCount(expected int, run func()) {
	c.t.Helper()
	c.seekCount = 0
	run()
	if c.seekCount != expected {
		c.t.Errorf("seek_count=%d, expected %d", c.seekCount, expected)
	}
}

// checkOneSeekRead probes all five primaries.
func (c *hardDiskCluster) checkOneSeekRead(ref Ref, contents []byte) {
	c.t.Helper()
	c.checkSeekCount(1, func() {
		c.checkProbedRead(ref, contents, 0, 0)
		for position := 1; position < ring.Cold.QuorumSize(); position++ {
			if _, err := c.getDevice(position).ReadSmallCopy(c.placement.Partition, c.owner, ref.ID); err != nil {
				c.t.Fatal(err)
			}
		}
	})
}

func (c *hardDiskCluster) checkRepair(ref Ref, expectedSeekCount int) {
	c.t.Helper()
	status := c.surveyBlob(ref)
	c.checkSeekCount(expectedSeekCount, func() {
		c.requireSuccess(func() error {
			_, err := c.client.Repair([]*Status{status}, func(*Status) bool { return false }, func(int) error { return nil })
			return err
		})
	})
	if !c.surveyBlob(ref).IsComplete() {
		c.t.Error("the repair has left a fragment missing")
	}
}

func TestStoredPlainCopyServesReadWithOneSeek(t *testing.T) {
	c := newHardDiskCluster(t)
	for c.format = range formatCount {
		for _, size := range []int{17, 4099, c.format.blockSize()} {
			upload, contents := c.uploadBlob(size)
			c.checkOneSeekRead(upload.Ref, contents)
			c.checkWriteRuleOnDisks(upload.Ref)
			c.checkContents(upload.Ref, contents)
		}
	}
}

func TestRepairUsesAndRestoresStoredPlainCopy(t *testing.T) {
	c := newHardDiskCluster(t)
	upload, contents := c.uploadBlob(4099)
	for _, lost := range []struct{ position, seekCount int }{{3, 1}, {11, 1}, {0, ring.DataFragmentCount}} {
		c.deleteCopy(upload.Ref, lost.position)
		c.checkRepair(upload.Ref, lost.seekCount)
		c.checkOneSeekRead(upload.Ref, contents)
	}
}

func TestStoredPlainCopyMovesWithItsFragment(t *testing.T) {
	c := newHardDiskCluster(t)
	setHolderDown := func(isDown bool) {
		c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), ring.NodeID(c.placement.Current[0]), isDown))
		c.world.RunFor(2 * c.publisher.MaxDelay)
	}
	setHolderDown(true)
	upload, contents := c.uploadBlob(4099)
	c.checkSeekCount(ring.DataFragmentCount, func() { c.checkRange(upload.Ref, contents, 0, len(contents)) })
	setHolderDown(false)
	c.checkRepair(upload.Ref, 1)
	c.checkOneSeekRead(upload.Ref, contents)
}

func TestReadReplacesCorruptStoredPlainCopy(t *testing.T) {
	c := newHardDiskCluster(t)
	upload, contents := c.uploadBlob(4096)
	c.corruptCopy(upload.Ref, 0, 4000)
	c.deleteCopy(upload.Ref, 5)
	c.checkRepair(upload.Ref, 1+ring.DataFragmentCount)
	c.checkProbedRead(upload.Ref, contents, 0, ring.DataFragmentCount-1)
	c.checkOneSeekRead(upload.Ref, contents)
}

func TestOfferRevivesNoCopy(t *testing.T) {
	for _, state := range []string{"deleted", "trashed", "pending deletion"} {
		c := newHardDiskCluster(t)
		upload, contents := c.uploadBlob(4096)
		device, key := c.getDevice(0), c.makeStorageKey(upload.Ref, 0)
		address := parseStorageKey(key)
		c.requireSuccess(func() error {
			err := device.CommitRemoval(func(batch *storage.Batch) error {
				header, err := device.ReadHeader(address)
				header.TrashedAt = 1
				if state == "trashed" {
					batch.SetBlobHeader(key, EncodeHeader(key, &header))
				} else {
					batch.DeleteBlob(key)
				}
				return err
			}, func(error) {})
			if state != "pending deletion" {
				c.gateway.Sleep(time.Second)
			}
			_ = device.storeOfferedCopy(address, contents) // Only the stored state matters.
			return err
		})
		c.world.RunFor(time.Second)
		if header, err := device.ReadHeader(address); err == nil && header.TrashedAt == 0 {
			t.Errorf("state=%q: the offer has revived the copy", state)
		}
	}
}

func TestWrongPlainCopyIsNotStored(t *testing.T) {
	c := newHardDiskCluster(t)
	upload, contents := c.uploadBlob(4096)
	err := c.getDevice(0).storeOfferedCopy(parseStorageKey(c.makeStorageKey(upload.Ref, 0)), make([]byte, len(contents)))
	if rpc.GetCode(err) != rpc.CodeCorrupt {
		t.Errorf("storeOfferedCopy() = %v, expected rpc.CodeCorrupt", err)
	}
}

// flashStore counts like hardDiskStore.
type flashStore struct{ hardDiskStore }

func (flashStore) HasCostlySeeks() bool { return false }

func (flashStore) HasFormat5() bool { return true }

func TestFlashStoresThePlainCopiesOfSmallestBlobs(t *testing.T) {
	c := newHardDiskCluster(t)
	for _, device := range c.devices {
		device.Store = flashStore{device.Store.(hardDiskStore)}
	}
	probeHolder := func(ref Ref) *Copy {
		c.getDevice(0).EvictPlainCopies([]ID{ref.ID})
		return testutil.MustSucceed(c.getDevice(0).ReadSmallCopy(c.placement.Partition, c.owner, ref.ID))
	}
	for c.format = range formatCount {
		if upload, _ := c.uploadBlob(2 * maxFlashPlainContentSize); probeHolder(upload.Ref).IsPlain {
			t.Error("a blob above maxFlashPlainContentSize has a stored plain copy")
		}
		upload, contents := c.uploadBlob(maxFlashPlainContentSize)
		c.getDevice(0).EvictPlainCopies([]ID{upload.Ref.ID})
		c.checkSeekCount(1, func() { c.checkProbedRead(upload.Ref, contents, 0, 0) })
		c.deleteCopy(upload.Ref, 0)
		c.checkRepair(upload.Ref, ring.DataFragmentCount)
		if !probeHolder(upload.Ref).IsPlain {
			t.Error("the repair has not restored the plain copy")
		}
		c.corruptCopy(upload.Ref, 0, 4000)
		if probeHolder(upload.Ref).IsPlain {
			t.Error("the probe has returned a corrupt plain copy")
		}
		c.checkContents(upload.Ref, contents)
	}
}

func TestOfferToFlashEvictsCorruptCachedPlainCopy(t *testing.T) {
	c := newPlainCopyCluster(t)
	for _, device := range c.devices {
		device.Store = flashStore{hardDiskStore{Store: device.Store, seekCount: new(int)}}
	}
	upload, contents := c.uploadBlob(4096)
	plain, _ := c.getDevice(0).plainCopies.entries.Find(upload.Ref.ID)
	plain.Data[0]++
	c.checkProbedRead(upload.Ref, contents, 0, ring.DataFragmentCount)
	c.checkProbedRead(upload.Ref, contents, 0, 0)
}
