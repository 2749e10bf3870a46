package object

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// pausingClient is the memory and the destination of one download. It pauses after each pauseInterval bytes.
type pausingClient struct {
	*fixture
	pauseInterval            int
	onPause                  func()
	contents                 []byte
	reservedBytes, peakBytes int64
	readAheadBytes           int64
}

func (c *pausingClient) ReserveMemory(policy ring.Policy, size int64) (blob.ReadAheadBudget, error) {
	c.reservedBytes = EstimateGetMemory(policy, size)
	return c, nil
}

func (c *pausingClient) AcquireReadAhead(byteCount int64) bool {
	c.readAheadBytes += byteCount
	c.peakBytes = max(c.peakBytes, c.readAheadBytes)
	return true
}

func (c *pausingClient) ReleaseReadAhead(byteCount int64) { c.readAheadBytes -= byteCount }

func (c *pausingClient) IsMemoryContended() bool { return true }

func (c *pausingClient) Write(data []byte) (int, error) {
	if (len(c.contents)+len(data))/c.pauseInterval > len(c.contents)/c.pauseInterval {
		c.onPause()
		c.runtime.Sleep(2 * time.Second)
		if heldBytes := c.readAheadBytes + int64(cap(data)); heldBytes > c.reservedBytes || c.reservedBytes > 325<<10 {
			c.t.Errorf("a paused download has held_bytes=%d and reserved_bytes=%d", heldBytes, c.reservedBytes)
		}
	}
	c.contents = append(c.contents, data...)
	return len(data), nil
}

func (f *fixture) downloadWithPauses(byteRange *Range, expected []byte, onPause func()) (peakBytes int64) {
	f.t.Helper()
	client := &pausingClient{fixture: f, pauseInterval: 700_000, onPause: onPause}
	output, err := f.gateway.Get(GetInput{Target: f.target, Range: byteRange, Memory: client})
	checkCode(f.t, err, "")
	defer output.Body.Close()
	_, err = output.Body.WriteTo(client)
	checkCode(f.t, err, "")
	checkEqual(f.t, "has_contents", bytes.Equal(client.contents, expected), true)
	checkEqual(f.t, "read_ahead_bytes", client.readAheadBytes, 0)
	return client.peakBytes
}

func (f *fixture) putParts(sizes ...int) (contents []byte) {
	upload, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target})
	checkCode(f.t, err, "")
	completion := CompleteUploadInput{Target: f.target, UploadID: upload.UploadID}
	for index, size := range sizes {
		data := f.makeData(size)
		part, err := f.gateway.UploadPart(UploadPartInput{Target: f.target, UploadID: upload.UploadID, PartNumber: index + 1, Payload: makePayload(data)})
		checkCode(f.t, err, "")
		contents, completion.Parts = append(contents, data...), append(completion.Parts, CompletedPart{Number: index + 1, ETag: part.ETag})
	}
	_, err = f.gateway.CompleteUpload(completion)
	checkCode(f.t, err, "")
	return contents
}

func TestPausedDownloadHoldsOneSegmentAndResumesItsVersion(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.gateway.LowerSizeLimits(1, maxBufferedSize)
		for _, key := range []*encryption.Key{nil, {1}} {
			f.target.Encryption.CustomerKey = key
			contents := f.putParts(3<<20+12_345, 70_001, 1, 2<<20)
			if peakBytes := f.downloadWithPauses(&Range{100_003, -1}, contents[100_003:], func() {}); peakBytes > 2<<20 {
				t.Errorf("a seek has peak_bytes=%d", peakBytes)
			}
			f.downloadWithPauses(&Range{65_537, 4 << 20}, contents[65_537:4<<20+1], func() {})
			f.downloadWithPauses(nil, contents, func() { f.putObject(f.makeData(100)) })
		}
	})
}

func TestCopyReadsAheadOfItsUpload(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		for _, key := range []*encryption.Key{nil, {1}} {
			f.target.Encryption.CustomerKey = key
			contents := f.putParts(5<<20+1, 12<<20)
			readCount, readCountAtFirstPut := 0, 0
			f.cluster.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				if method.Name == "blob.read" {
					readCount++
				} else if strings.HasPrefix(method.Name, "blob.put") && readCountAtFirstPut == 0 {
					readCountAtFirstPut = readCount
				}
				return 0, false
			}
			_, err := f.gateway.Copy(CopyInput{Target: f.target, Source: CopySource{Target: f.target}, ReplacesHeaders: true})
			checkCode(t, err, "")
			f.cluster.Network.Intercept = nil
			// The window covers all three extents.
			checkEqual(t, "read_count_at_first_put", readCountAtFirstPut, max(readCount, 1))
			f.checkContents(GetInput{}, contents)
		}
	})
}
