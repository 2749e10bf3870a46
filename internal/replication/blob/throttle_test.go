package blob

import (
	"bytes"
	"testing"
)

// countingThrottle sums the bytes of the pieces, by whether they were written.
type countingThrottle struct {
	acquiredBytes, releasedBytes map[bool]int
	// unsampledCount counts the pieces that were released without a latency sample.
	unsampledCount int
}

func (c *countingThrottle) AcquirePiece(isWrite bool, byteCount int) func(bool) {
	c.acquiredBytes[isWrite] += byteCount
	return func(isSample bool) {
		c.releasedBytes[isWrite] += byteCount
		if !isSample {
			c.unsampledCount++
		}
	}
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestThrottleCoversEveryByteAndNoWriter(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		size := getMaxExtentSize(c.policy) + 300_000
		id, contents := c.generateContents(size)
		throttle := &countingThrottle{acquiredBytes: map[bool]int{}, releasedBytes: map[bool]int{}}
		writtenBytes := 0
		writer := writerFunc(func(data []byte) (int, error) {
			writtenBytes += len(data)
			if writtenBytes > throttle.releasedBytes[false] {
				t.Errorf("written_bytes=%d exceeds released_bytes=%d", writtenBytes, throttle.releasedBytes[false])
			}
			return len(data), nil
		})
		c.requireSuccess(func() error {
			upload, err := c.client.UploadStream(c.owner, id, Origin{}, bytes.NewReader(contents), uint64(size), throttle)
			if err != nil {
				return err
			}
			return c.client.ReadStream(writer, c.owner, []Ref{upload.Ref}, 0, uint64(size), throttle)
		})
		if throttle.unsampledCount != 0 {
			t.Errorf("unsampled_count=%d, expected 0 because the nodes have executed every piece", throttle.unsampledCount)
		}
		for _, isWrite := range []bool{false, true} {
			if acquired, released := throttle.acquiredBytes[isWrite], throttle.releasedBytes[isWrite]; acquired != size || released != size {
				t.Errorf("is_write=%v acquired_bytes=%d released_bytes=%d, expected %d", isWrite, acquired, released, size)
			}
		}
	})
}
