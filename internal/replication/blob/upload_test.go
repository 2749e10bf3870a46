package blob

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

func TestRoundTrip(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		extentSize := getMaxExtentSize(c.policy)
		for _, size := range []int{0, 1, 7, 9, 4096, blockSize, blockSize + 1, 8*blockSize + 1, extentSize, 3*extentSize + 1} {
			upload, contents := c.uploadBlob(size)
			if expected := c.policy == ring.Hot && size > 0 && size <= MaxInlineSize; (upload.Inline != nil) != expected {
				t.Errorf("size=%d: expected is_inline=%v", size, expected)
			}
			if status := c.surveyBlob(upload.Ref); !status.IsComplete() {
				t.Errorf("size=%d: copies are incomplete: %+v", size, status.Extents)
			}
			c.checkContents(upload.Ref, contents)
		}
	})
}

func TestUploadOfUnknownSize(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		for _, size := range []int{0, 100, getMaxExtentSize(c.policy), getMaxExtentSize(c.policy) + 1} {
			id, contents := c.generateContents(size)
			var upload *Upload
			c.requireSuccess(func() (err error) {
				upload, err = c.client.UploadStream(c.owner, id, Origin{}, iotest.DataErrReader(bytes.NewReader(contents)), UnknownSize, nil)
				return err
			})
			if upload.Ref.Size != uint64(size) {
				t.Fatalf("size=%d, expected %d", upload.Ref.Size, size)
			}
			c.checkRange(upload.Ref, contents, 0, size, listInlineCopies(upload)...)
		}
	})
}

func listInlineCopies(upload *Upload) []Copy {
	if upload.Inline == nil {
		return nil
	}
	return []Copy{*upload.Inline}
}

func TestUploadReturnsReaderErrors(t *testing.T) {
	errBadDigest := errors.New("bad digest")
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		for _, size := range []int{100, 100_000} {
			id, contents := c.generateContents(size + 1)
			upload := func(reader io.Reader) error {
				return c.runTask(func() error {
					_, err := c.client.UploadStream(c.owner, id, Origin{}, reader, uint64(size), nil)
					return err
				})
			}
			failAtEnd := func() io.Reader {
				return io.MultiReader(bytes.NewReader(contents[:size]), iotest.ErrReader(errBadDigest))
			}
			if err := upload(bytes.NewReader(contents[:size-1])); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("short stream: %v", err)
			}
			if err := upload(bytes.NewReader(contents)); rpc.GetCode(err) != rpc.CodeInvalid {
				t.Errorf("long stream: %v", err)
			}
			if err := upload(failAtEnd()); !errors.Is(err, errBadDigest) {
				t.Errorf("error after the last byte: %v", err)
			}
			if err := upload(iotest.DataErrReader(failAtEnd())); !errors.Is(err, errBadDigest) {
				t.Errorf("error with the last byte: %v", err)
			}
		}
	})
}

var deviceFaults = map[string]func(c *testCluster, position int){
	"killed": func(c *testCluster, position int) { c.getProcess(position).Kill() },
	"paused": func(c *testCluster, position int) { c.getProcess(position).Pause() },
	"full":   func(c *testCluster, position int) { c.stores[c.placement.Current[position]].SetFull(true) },
}

func TestUploadWithFailedDevices(t *testing.T) {
	for _, testCase := range []struct {
		policy          ring.Policy
		nodeCount       int
		failedPositions []int
		isPossible      bool
	}{
		{ring.Hot, 5, []int{0, 2}, true},
		{ring.Hot, 5, []int{1, 3}, true},
		{ring.Hot, 5, []int{0, 3, 4}, false},
		{ring.Cold, 12, []int{0, 7}, true},
		{ring.Cold, 12, []int{3, 11}, true},
		{ring.Cold, 12, []int{8, 9}, true},
		{ring.Cold, 12, []int{0, 8, 9}, false},
		{ring.Cold, 14, []int{0, 1, 2, 12}, true},
		{ring.Cold, 14, []int{0, 1, 2, 3, 4}, false},
	} {
		for name, injectFault := range deviceFaults {
			t.Run(fmt.Sprint(testCase, name), func(t *testing.T) {
				c := newTestCluster(t, 1, testCase.policy, testCase.nodeCount)
				for _, position := range testCase.failedPositions {
					injectFault(c, position)
				}
				if !testCase.isPossible {
					if _, _, err := c.tryUpload(100_000); rpc.GetCode(err) != rpc.CodeUnavailable {
						t.Fatalf("error=%v, expected CodeUnavailable", err)
					}
					return
				}
				start := c.world.Now()
				upload, contents := c.uploadBlob(100_000)
				c.checkWriteRuleOnDisks(upload.Ref)
				c.checkContents(upload.Ref, contents)
				if elapsed := c.world.Now().Sub(start); elapsed > time.Second {
					t.Errorf("virtual time=%v: a request waited for its timeout", elapsed)
				}
			})
		}
	}
}

// redialingTransport fails every call until connectedAt, as an rpc.Endpoint does whose connections have all been closed.
type redialingTransport struct {
	rpc.Transport
	runtime     sched.Runtime
	connectedAt time.Time
}

func (r *redialingTransport) Send(peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error)) {
	if r.runtime.Now().Before(r.connectedAt) {
		r.runtime.Go(func() { done(nil, rpc.Errorf(rpc.CodeUnreachable, "peer=%v: EOF", peer)) })
		return
	}
	r.Transport.Send(peer, method, request, deadline, done)
}

func TestTransfersWaitForRedials(t *testing.T) {
	const redialDuration = 200 * time.Millisecond
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		transport := &redialingTransport{c.client.environment.Transport, c.gateway, c.gateway.Now().Add(redialDuration)}
		c.client.environment.Transport = transport
		upload, contents := c.uploadBlob(100_000)
		c.checkWriteRuleOnDisks(upload.Ref)

		c.client = NewClient(c.client.environment)
		transport.connectedAt = c.gateway.Now().Add(redialDuration)
		c.checkContents(upload.Ref, contents)
	})
}

func TestUploadFollowsNewPlacement(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		const spareDevice = 15
		c.publisher.MaxDelay = 0
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if !c.getLatestPlacement().IsJoint() {
				c.publisher.Publish(catalogtest.StartReplacement(c.publisher.Latest(), c.placement.Partition, 1, spareDevice))
			}
			return time.Millisecond, false
		}
		upload, contents := c.uploadBlob(100_000)
		if !slices.Contains(upload.Ref.Devices, spareDevice) {
			t.Errorf("devices=%v lack the new primary", upload.Ref.Devices)
		}
		c.checkContents(upload.Ref, contents)
	})
}

// Under message loss and stalls, an upload that succeeds survives the loss of any two devices.
func TestAcknowledgedUploadsSurviveTwoLosses(t *testing.T) {
	successCount := 0
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newTestCluster(t, seed, ring.Policy(seed%2), 12+int(seed%3))
			c.network.LossRate, c.network.StallRate, c.network.MaxStall, c.network.FalseSuspicionRate = 0.04, 0.2, time.Second, 0.1
			c.getProcess(c.world.Random.IntN(c.policy.CopyCount())).Kill()
			upload, contents, err := c.tryUpload(MaxInlineSize + 1 + c.world.Random.IntN(600_000))
			if rpc.GetCode(err) == rpc.CodeUnavailable {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			successCount++
			c.checkReceipts(upload.Receipts)
			c.checkWriteRuleOnDisks(upload.Ref)
			for _, index := range c.world.Random.Perm(len(upload.Ref.Devices))[:2] {
				c.processes[upload.Ref.Devices[index]].Kill()
			}
			c.network.LossRate = 0
			c.checkContents(upload.Ref, contents)
		})
	}
	if successCount < 100 {
		t.Errorf("success_count=%d of 150", successCount)
	}
}

func TestCheckWriteRule(t *testing.T) {
	list := ring.List{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	placement := ring.Placement{Partition: ring.MakePartitionID(ring.Cold, 0), Current: list}
	for name, testCase := range map[string]struct {
		change   func(receipts Receipts)
		expected bool
	}{
		"8 data and 2 parity":     {func(Receipts) {}, true},
		"data on parity position": {func(receipts Receipts) { receipts[0].Device = 12 }, true},
		"7 data and 3 parity":     {func(receipts Receipts) { receipts[0] = Receipt{11, 2, 10} }, false},
		"duplicate parity":        {func(receipts Receipts) { receipts[9].Fragment = 8 }, false},
		"shared device":           {func(receipts Receipts) { receipts[0].Device = 2 }, false},
		"unlisted device":         {func(receipts Receipts) { receipts[0].Device = 13 }, false},
		"lost incarnation":        {func(receipts Receipts) { receipts[0].Incarnation = 1 }, false},
	} {
		var receipts Receipts
		for position, device := range list[:10] {
			receipts = append(receipts, Receipt{device, 2, uint8(position)})
		}
		testCase.change(receipts)
		if actual := CheckWriteRule(placement, []Receipts{receipts},
			func(ring.DeviceID) catalog.Incarnation { return 2 }); actual != testCase.expected {
			t.Errorf("%s: CheckWriteRule = %v", name, actual)
		}
	}
}

func TestUploadsStopWaitingForSlowDevice(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		slowDevice, delay := c.placement.Current[1], 100*time.Millisecond
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
			if put, isPut := request.(*putRequest); isPut && put.Route.Device == slowDevice {
				return delay, false
			}
			return 0, false
		}
		uploadRepeatedly := func() (last *Upload, latency time.Duration) {
			for range 300 {
				start := c.gateway.Now()
				last, _ = c.uploadBlob(MaxInlineSize + 1)
				latency = c.gateway.Now().Sub(start)
			}
			return last, latency
		}
		if last, latency := uploadRepeatedly(); latency >= new(quorum.Hedge).Delay() || slices.Contains(last.Ref.Devices, slowDevice) {
			t.Errorf("simulated_latency=%v devices=%v, expected no wait for device=%d", latency, last.Ref.Devices, slowDevice)
		}
		delay = 0
		if last, _ := uploadRepeatedly(); !slices.Equal(last.Ref.Devices, c.placement.Current[:c.policy.CopyCount()]) {
			t.Errorf("devices=%v, expected the primaries after device=%d has recovered", last.Ref.Devices, slowDevice)
		}
	})
}

func TestLargePutIsHedgedOnlyIfSlowerThanItsPeers(t *testing.T) {
	for name, testCase := range map[string]struct {
		peerDelay, lastDelay   time.Duration
		expectedDuplicateCount int
	}{
		"congested cluster":              {time.Second, 3 * time.Second, 0},
		"slow device":                    {0, 3 * time.Second, 1},
		"slow device, congested cluster": {time.Second, 10 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runForPolicies(t, func(t *testing.T, c *testCluster) {
				putCount := 0
				c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
					putCount++
					if request.(*putRequest).Route.Device == c.placement.Current[1] {
						return testCase.lastDelay, false
					}
					return testCase.peerDelay, false
				}
				upload, _ := c.uploadBlob(ring.DataFragmentCount * quorum.MinLargeSize)
				c.checkWriteRuleOnDisks(upload.Ref)
				if expected := c.policy.CopyCount() + testCase.expectedDuplicateCount; putCount != expected {
					t.Errorf("put_count=%d, expected %d", putCount, expected)
				}
			})
		})
	}
}
