package blob

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/ring"
)

func (c *testCluster) uploadEncrypted(contentSize int) (*Upload, []byte) {
	c.format = FormatEncrypted
	defer func() { c.format = FormatPlain }()
	return c.uploadBlob(int(encryption.GetCiphertextSize(int64(contentSize))))
}

func TestEncryptedFormatNeedsTheSameRequests(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		for _, size := range []int{4096, blockSize, blockSize + 1, 8 * blockSize, 8 << 20, 16 << 20} {
			var counts [2]map[string]int
			for index, upload := range []func(int) (*Upload, []byte){c.uploadBlob, c.uploadEncrypted} {
				counts[index] = c.countRequests()
				uploaded, contents := upload(size)
				c.checkRange(uploaded.Ref, contents, 0, len(contents))
				lastBlockOffset := (size - 1) / blockSize * uploaded.Ref.Format.blockSize()
				c.checkRange(uploaded.Ref, contents, lastBlockOffset, len(contents)-lastBlockOffset)
				if uploaded.Ref.ContentSize() != int64(size) {
					t.Errorf("content_size=%d, expected %d", uploaded.Ref.ContentSize(), size)
				}
			}
			if !maps.Equal(counts[0], counts[1]) {
				t.Errorf("size=%d: encrypted requests=%v, expected %v", size, counts[1], counts[0])
			}
		}
	})
}

func TestEncryptedFormatIsCachedReconstructedAndRepaired(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.client.EnableReadCache(DefaultReadCacheBytes)
		for _, size := range []int{5, blockSize, 2<<20 + 1, getMaxExtentSize(c.policy) + 1} {
			upload, contents := c.uploadEncrypted(size)
			c.corruptCopy(upload.Ref, 0, 0)
			c.deleteCopy(upload.Ref, c.policy.CopyCount()-1)
			for range minAdmissionCount + 1 {
				c.checkContents(upload.Ref, contents)
			}
			if margin := c.repairBlob(upload.Ref, false, 2).ComputeMargin(); margin != c.policy.FaultTolerance() {
				t.Errorf("size=%d: margin=%d after the repair", size, margin)
			}
			c.checkWriteRuleOnDisks(upload.Ref)
		}
	})
}

func TestProbesReturnCopiesOfOneBlockInEachFormat(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		device := c.devices[c.placement.Current[0]]
		device.EnablePlainCopies(1 << 20)
		upload, contents := c.uploadEncrypted(MaxInlineSize)
		probed, err := device.ReadSmallCopy(c.publisher.Latest(), c.placement.Partition, c.owner, upload.Ref.ID)
		if err != nil || probed == nil {
			t.Fatalf("the probe returned no copy: %v", err)
		}
		var decoded Copy
		encoded, _ := probed.MarshalMsg(nil)
		if _, err := decoded.UnmarshalMsg(encoded); err != nil {
			t.Fatal(err)
		}
		counts := c.countRequests()
		c.requireSuccess(func() error {
			actual, err := c.client.ReadAll(c.owner, upload.Ref, []Copy{decoded})
			if !bytes.Equal(actual, contents) || len(counts) > 0 {
				t.Errorf("read size=%d with requests=%v, expected the probed copy", len(actual), counts)
			}
			return err
		})
		// This copy has two blocks, but is shorter than one block of FormatEncrypted.
		upload, _ = c.uploadBlob(CountDataFragments(c.policy) * (blockSize + 1))
		if probed, err := device.ReadSmallCopy(c.publisher.Latest(), c.placement.Partition, c.owner, upload.Ref.ID); probed != nil || err != nil {
			t.Errorf("the probe returned a copy of two blocks, or error=%v", err)
		}
	})
}

func TestFetchInlineNeedsNoFormat(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, _ := c.uploadEncrypted(MaxInlineSize)
	c.requireSuccess(func() error {
		fetched, err := c.client.FetchInline(c.owner, upload.Ref.ID, c.gateway.Now().Add(time.Second))
		if err == nil && !fetched.isWholeCopyOf(ring.Hot, upload.Ref) {
			t.Errorf("header=%+v does not describe the upload", fetched.Header)
		}
		return err
	})
}

func TestReadWithAnotherFormatQuarantinesNothing(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, contents := c.uploadEncrypted(4 * blockSize)
	mismatched := upload.Ref
	mismatched.Format = FormatPlain
	for _, offset := range []int{0, blockSize, len(contents) - 1} {
		if data, err := c.readRange(mismatched, offset, 1); err == nil || len(data) > 0 {
			t.Errorf("offset=%d: read size=%d error=%v, expected a failure", offset, len(data), err)
		}
	}
	for id, device := range c.devices {
		if count := device.CountCorruptions(); count > 0 {
			t.Errorf("device=%d has corruption_count=%d", id, count)
		}
	}
}
