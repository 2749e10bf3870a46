package blob

import (
	"bytes"
	"testing"
)

// countingThrottle sums the bytes of the pieces.
type countingThrottle struct{ acquiredBytes, releasedBytes int }

func (c *countingThrottle) AcquirePiece(byteCount int) func() {
	c.acquiredBytes += byteCount
	return func() { c.releasedBytes += byteCount }
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestThrottleCoversEveryByteAndNoWriter(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		size := getMaxExtentSize(c.policy) + 300_000
		id, contents := c.generateContents(size)
		var writes, reads countingThrottle
		writtenBytes := 0
		writer := writerFunc(func(data []byte) (int, error) {
			writtenBytes += len(data)
			if writtenBytes > reads.releasedBytes {
				t.Errorf("written_bytes=%d exceeds released_bytes=%d", writtenBytes, reads.releasedBytes)
			}
			return len(data), nil
		})
		c.requireSuccess(func() error {
			upload, err := c.client.UploadStream(c.owner, id, Origin{}, bytes.NewReader(contents), uint64(size), &writes)
			if err != nil {
				return err
			}
			return c.client.ReadStream(writer, c.owner, []Ref{upload.Ref}, 0, uint64(size), &reads)
		})
		if expected := (countingThrottle{acquiredBytes: size, releasedBytes: size}); writes != expected || reads != expected {
			t.Errorf("writes=%+v reads=%+v, expected %+v", writes, reads, expected)
		}
	})
}
