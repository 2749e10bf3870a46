package blob

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const testPlainCopyBytes = 1 << 20

func newPlainCopyCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, ring.Cold, 14)
	for _, device := range c.devices {
		device.EnablePlainCopies(testPlainCopyBytes)
	}
	return c
}

func (c *testCluster) getDevice(position int) *Device {
	return c.devices[c.placement.Current[position]]
}

// checkProbedRead reads ref with the copy that a probe of position returns.
func (c *testCluster) checkProbedRead(ref Ref, contents []byte, position, expectedReadCount int) {
	c.t.Helper()
	probed, err := c.getDevice(position).ReadSmallCopy(c.publisher.Latest(), c.placement.Partition, c.owner, ref.ID)
	if probed == nil {
		c.t.Fatalf("position=%d returned no copy: %v", position, err)
		return
	}
	c.checkReadAll(ref, contents, *probed, expectedReadCount)
}

func (c *testCluster) checkReadAll(ref Ref, contents []byte, probed Copy, expectedReadCount int) {
	c.t.Helper()
	reads := c.recordReads()
	var actual []byte
	c.requireSuccess(func() (err error) {
		actual, err = c.client.ReadAll(c.owner, ref, []Copy{probed})
		return err
	})
	if !bytes.Equal(actual, contents) || len(*reads) != expectedReadCount {
		c.t.Fatalf("size=%d is_equal=%t read_count=%d, expected %d", ref.Size, bytes.Equal(actual, contents), len(*reads), expectedReadCount)
	}
	c.world.RunFor(time.Second)
}

func TestUploadLeavesPlainCopyBesideAllFragments(t *testing.T) {
	c := newPlainCopyCluster(t)
	for _, size := range []int{1, 9, 4096, 4099, maxPlainCopySize} {
		upload, contents := c.uploadBlob(size)
		c.checkProbedRead(upload.Ref, contents, 0, 0)
		if !c.surveyBlob(upload.Ref).IsComplete() {
			t.Errorf("size=%d: a fragment is missing", size)
		}
		c.deleteCopy(upload.Ref, 0)
		if c.surveyBlob(upload.Ref).IsComplete() {
			t.Errorf("size=%d: the plain copy counts as a fragment", size)
		}
	}
	upload, contents := c.uploadBlob(maxPlainCopySize + 1)
	for range 3 {
		c.checkProbedRead(upload.Ref, contents, 0, ring.DataFragmentCount-1)
	}
}

func TestPlainCopyGoesToFirstReachablePrimary(t *testing.T) {
	c := newPlainCopyCluster(t)
	c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), ring.NodeID(c.placement.Current[0]), true))
	c.world.RunFor(2 * c.publisher.MaxDelay)
	upload, contents := c.uploadBlob(4096)
	c.checkProbedRead(upload.Ref, contents, 1, 0)
}

func TestSecondMissRestoresPlainCopy(t *testing.T) {
	c := newPlainCopyCluster(t)
	upload, contents := c.uploadBlob(4099)
	c.getDevice(0).EvictPlainCopies([]ID{upload.Ref.ID})
	for _, expectedReadCount := range []int{7, 7, 0} {
		c.checkProbedRead(upload.Ref, contents, 0, expectedReadCount)
	}
}

func TestCorruptPlainCopyIsIgnoredAndReplaced(t *testing.T) {
	c := newPlainCopyCluster(t)
	upload, contents := c.uploadBlob(4096)
	for offset := 0; offset < len(contents); offset += 511 {
		plain, _ := c.getDevice(0).plainCopies.entries.Find(upload.Ref.ID)
		plain.Data[offset]++
		c.checkProbedRead(upload.Ref, contents, 0, ring.DataFragmentCount)
		c.checkProbedRead(upload.Ref, contents, 0, 0)
	}
}

func TestPlainCopyMustMatchRecord(t *testing.T) {
	c, other := newPlainCopyCluster(t), newPlainCopyCluster(t)
	upload, contents := c.uploadBlob(4096)
	other.requireSuccess(func() error {
		_, err := other.client.UploadBytes(other.owner, upload.Ref.ID, Origin{}, make([]byte, len(contents)))
		return err
	})
	plain, _ := other.getDevice(0).plainCopies.entries.Find(upload.Ref.ID)
	c.checkReadAll(upload.Ref, contents, *plain, ring.DataFragmentCount)
}

func TestInvalidOfferIsRefused(t *testing.T) {
	c := newPlainCopyCluster(t)
	upload, contents := c.uploadBlob(4096)
	plain, _ := c.getDevice(0).plainCopies.entries.Find(upload.Ref.ID)
	withoutDigests := plain.Header
	withoutDigests.Digests = nil
	for index, request := range []*putRequest{
		{Header: plain.Header, Payload: rpc.Payload{Data: contents[1:]}},
		{Header: plain.Header, Payload: rpc.Payload{Data: make([]byte, len(contents))}},
		{Header: withoutDigests, Payload: rpc.Payload{Data: contents}},
	} {
		if c.getDevice(0).addPlainCopy(ring.Cold, &request.Header, request.Data) == nil {
			t.Errorf("request %d was accepted", index)
		}
	}
	c.checkProbedRead(upload.Ref, contents, 0, 0)
}

func TestPlainCopiesStayWithinCapacity(t *testing.T) {
	c := newPlainCopyCluster(t)
	for range 2 * testPlainCopyBytes / maxPlainCopySize {
		c.uploadBlob(maxPlainCopySize)
	}
	if size := c.getDevice(0).PlainCopyStatistics().Size; size > testPlainCopyBytes || size < testPlainCopyBytes/2 {
		t.Errorf("size=%d capacity=%d", size, testPlainCopyBytes)
	}
}

func TestProbesReturnFragmentsWhileHitsAreRare(t *testing.T) {
	c := newPlainCopyCluster(t)
	for _, phase := range []struct {
		size     int
		expected ring.DeviceID
	}{{size: 4096, expected: c.placement.Current[0]}, {size: maxPlainCopySize + 1}} {
		upload, contents := c.uploadBlob(phase.size)
		for range 2 * hitRateWindow {
			c.checkProbedRead(upload.Ref, contents, 0, phase.size/maxPlainCopySize*7)
		}
		if source := c.client.SelectPlainCopySource(c.placement); source != phase.expected {
			t.Errorf("size=%d: source=%d, expected %d", phase.size, source, phase.expected)
		}
	}
}
