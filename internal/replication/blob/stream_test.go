package blob

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// testBudget lends up to capacity bytes.
type testBudget struct {
	capacity, usedBytes int64
	isContended         bool
}

func (b *testBudget) AcquireReadAhead(byteCount int64) bool {
	isGranted := b.usedBytes+byteCount <= b.capacity
	if isGranted {
		b.usedBytes += byteCount
	}
	return isGranted
}

func (b *testBudget) ReleaseReadAhead(byteCount int64) { b.usedBytes -= byteCount }

func (b *testBudget) IsMemoryContended() bool { return b.isContended }

// streamConsumer reads one Stream on the gateway, and checks its bytes and its memory at each segment.
type streamConsumer struct {
	*testCluster
	stream *Stream
	budget testBudget
	// expected holds the bytes that have not been read.
	expected []byte
	reads    *[]*readRequest
}

func (c *testCluster) openConsumer(refs []Ref, contents []byte, offset, length int, isSeek bool) *streamConsumer {
	consumer := &streamConsumer{testCluster: c, budget: testBudget{capacity: math.MaxInt32}, reads: c.recordReads()}
	consumer.expected = contents[offset:][:length]
	c.requireSuccess(func() (err error) {
		options := StreamOptions{Budget: &consumer.budget, IsSeek: isSeek}
		consumer.stream, err = c.client.OpenStream(c.owner, refs, uint64(offset), uint64(length), options)
		return err
	})
	return consumer
}

func (c *streamConsumer) checkMemory() error {
	var heldBytes int64
	for _, held := range c.stream.spans {
		heldBytes += held.measureMemory()
	}
	if heldBytes != c.budget.usedBytes || heldBytes > 25<<20 {
		return fmt.Errorf("held_bytes=%d, and the budget has used_bytes=%d", heldBytes, c.budget.usedBytes)
	}
	return nil
}

// readSegments reads at least byteCount bytes, or the rest, and sleeps for segmentDuration after each segment.
func (c *streamConsumer) readSegments(byteCount int, segmentDuration time.Duration) error {
	return c.runTask(func() error {
		for byteCount > 0 && len(c.expected) > 0 {
			var output bytes.Buffer
			size, err := c.stream.WriteSegment(&output)
			if err != nil {
				return err
			}
			if size == 0 || size != output.Len() || size > MaxSegmentSize || !bytes.HasPrefix(c.expected, output.Bytes()) {
				return fmt.Errorf("wrong segment of size=%d with remaining_bytes=%d", size, len(c.expected))
			}
			c.expected, byteCount = c.expected[size:], byteCount-size
			if err := c.checkMemory(); err != nil {
				return err
			}
			c.gateway.Sleep(segmentDuration)
		}
		return nil
	})
}

func (c *streamConsumer) pause(duration time.Duration) {
	c.requireSuccess(func() error {
		c.gateway.Sleep(duration)
		return c.checkMemory()
	})
}

func (c *streamConsumer) close() {
	c.t.Helper()
	c.requireSuccess(func() error {
		c.stream.Close()
		return nil
	})
	c.checkHeldBytes(0, 0)
}

func (c *streamConsumer) checkHeldBytes(minBytes, maxBytes int64) {
	c.t.Helper()
	if c.budget.usedBytes < minBytes || c.budget.usedBytes > maxBytes {
		c.t.Fatalf("held_bytes=%d, expected %d to %d", c.budget.usedBytes, minBytes, maxBytes)
	}
}

func (c *streamConsumer) countFetchedBytes() (byteCount int) {
	for _, read := range *c.reads {
		byteCount += int(read.BlockCount) * read.Format.blockSize()
	}
	return byteCount
}

func TestStreamIsExactAcrossPausesRefusalsAndFailures(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, ring.Policy(seed%2), 14)
			c.format = Format(seed / 2 % 2)
			random := c.world.Random
			var refs []Ref
			var contents []byte
			for _, maxSize := range []int{12 << 20, 300_000, 1, 12 << 20} {
				upload, part := c.uploadBlob(maxSize/2 + random.IntN(maxSize-maxSize/2))
				refs, contents = append(refs, upload.Ref), append(contents, part...)
			}
			offset := random.IntN(1 << 20)
			consumer := c.openConsumer(refs, contents, offset, len(contents)-offset-random.IntN(1<<20), seed/4%2 == 0)
			for crashCount := 0; len(consumer.expected) > 0; {
				consumer.budget.capacity, consumer.budget.isContended = int64(random.IntN(32<<20))>>random.IntN(8), random.IntN(2) == 0
				testutil.RequireNoError(t, consumer.readSegments(random.IntN(2<<20), time.Duration(random.IntN(400)>>random.IntN(10))*time.Millisecond))
				if random.IntN(4) == 0 && crashCount < c.policy.FaultTolerance() {
					c.getProcess(random.IntN(c.policy.CopyCount())).Kill()
					crashCount++
				}
				if random.IntN(3) == 0 {
					consumer.pause(time.Duration(random.IntN(8000)) * time.Millisecond)
				}
			}
			if _, err := consumer.stream.WriteSegment(nil); !errors.Is(err, io.EOF) {
				t.Errorf("error=%v after the last byte, expected io.EOF", err)
			}
			consumer.close()
		})
	}
}

func TestStreamWindowFollowsItsConsumer(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(80 << 20)
		openConsumer := func(offset int, isSeek bool) *streamConsumer {
			return c.openConsumer([]Ref{upload.Ref}, contents, offset, len(contents)-offset, isSeek)
		}
		checkFetchedBytes := func(name string, consumer *streamConsumer, maxBytes int) {
			consumer.close()
			if byteCount := consumer.countFetchedBytes(); byteCount > maxBytes {
				t.Errorf("%s has fetched_bytes=%d, expected at most %d", name, byteCount, maxBytes)
			}
		}
		for readBytes, maxBytes := range []int{1 << 20, 3 << 20} {
			seek := openConsumer(5_000_000, true)
			testutil.RequireNoError(t, seek.readSegments(max(readBytes<<20, 1), 0))
			seek.pause(time.Second)
			checkFetchedBytes("a seek", seek, maxBytes)
		}

		// A segment lasts 42 ms at 50 Mbit/s, and 8 s at 32 KB/s.
		for _, segmentDuration := range []time.Duration{42 * time.Millisecond, 8 * time.Second} {
			player := openConsumer(64<<20, true)
			player.budget.isContended = true
			for len(player.expected) > 0 {
				testutil.RequireNoError(t, player.readSegments(1, segmentDuration))
				player.checkHeldBytes(0, 1600<<10)
			}
			checkFetchedBytes("a player", player, 17<<20)
		}

		for _, isSeek := range []bool{false, true} {
			fast := openConsumer(0, isSeek)
			testutil.RequireNoError(t, fast.readSegments(48<<20+1, 0))
			fast.checkHeldBytes(GetReadMemory(c.policy), 25<<20)
			testutil.RequireNoError(t, fast.readSegments(len(contents), 0))
			checkFetchedBytes("a fast consumer", fast, len(contents))
		}
	})
}

func TestPausedStreamReturnsItsMemory(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, contents := c.uploadBlob(26 << 20)
		for _, timeout := range []time.Duration{reclaimTimeout, contendedReclaimTimeout} {
			consumer := c.openConsumer([]Ref{upload.Ref}, contents, 0, len(contents), false)
			consumer.budget.isContended = timeout == contendedReclaimTimeout
			testutil.RequireNoError(t, consumer.readSegments(1<<20, 0))
			consumer.pause(timeout - reclaimInterval)
			consumer.checkHeldBytes(1<<20, 25<<20)
			consumer.pause(2 * reclaimInterval)
			consumer.checkHeldBytes(0, 0)
			consumer.budget.capacity = 0
			testutil.RequireNoError(t, consumer.readSegments(len(contents), 0))
			consumer.close()
		}
	})
}

func TestTricklingStreamReturnsItsMemory(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold, 14)
	upload, contents := c.uploadBlob(26 << 20)
	consumer := c.openConsumer([]Ref{upload.Ref}, contents, 0, len(contents), false)
	testutil.RequireNoError(t, consumer.readSegments(2<<20, 0))
	consumer.checkHeldBytes(16<<20, 25<<20)
	testutil.RequireNoError(t, consumer.readSegments(4<<20, reclaimInterval-time.Millisecond))
	consumer.checkHeldBytes(0, 0)
}

func TestStreamFailsIfItsBlobIsRemovedDuringAPause(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		replaced, contents := c.uploadBlob(3 << 20)
		consumer := c.openConsumer([]Ref{replaced.Ref}, contents, 0, len(contents), false)
		testutil.RequireNoError(t, consumer.readSegments(1, 0))
		consumer.pause(2 * reclaimTimeout)
		c.uploadBlob(len(contents))
		for position := range c.policy.CopyCount() {
			c.deleteCopy(replaced.Ref, position)
		}
		if err := consumer.readSegments(len(contents), 0); rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("error=%v, expected CodeUnavailable", err)
		}
		consumer.close()
	})
}
