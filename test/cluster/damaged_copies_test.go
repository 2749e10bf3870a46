package cluster_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

// restartWithDamage stops the first node in order, damages the first of its files that match pattern, and waits for the health.
func restartWithDamage(t *testing.T, objectSize, pattern string, damage func(contents []byte) []byte) *harness {
	h := startHarness(t, devcluster.Options{NodeCount: 5}, func(options *bench.Options) {
		options.Sizes, options.ColdShare, options.KeyCount = objectSize, 0, 40
	})
	h.waitUntilHealthy()
	node := h.Nodes()[0]
	h.requireNoError(node.Stop())
	path := testutil.MustSucceed(filepath.Glob(filepath.Join(node.DataDirectory, devcluster.DeviceName, pattern)))[0]
	h.requireNoError(os.WriteFile(path, damage(testutil.MustSucceed(os.ReadFile(path))), 0o600))
	h.requireNoError(node.Start())
	h.requireNoError(h.WaitUntilReady(t.Context()))
	h.waitUntilHealthy()
	result := testutil.MustSucceed(h.Admin.VerifyObjects(t.Context(), admin.VerifyOptions{FindingLimit: admin.DefaultFindingLimit}))
	if result.DegradedObjectCount+result.LostObjectCount > 0 {
		t.Fatalf("the health is ok, but degraded_count=%d lost_count=%d", result.DegradedObjectCount, result.LostObjectCount)
	}
	return h
}

// The objects fit into the first segment, so the start replays all of them.
func TestCorruptionFoundByLogReplayIsRepaired(t *testing.T) {
	t.Parallel()
	const frameMagic, dataLengthOffset, frameHeaderSize, objectSize = "RSL\x01", 8, 48, 32 << 10
	restartWithDamage(t, "32KiB", "log/*", func(segment []byte) []byte {
		original := bytes.Clone(segment)
		for offset := range len(segment) - objectSize {
			if frame := segment[offset:]; bytes.HasPrefix(frame, []byte(frameMagic+"\x00\x00\x00\x01")) &&
				binary.BigEndian.Uint32(frame[dataLengthOffset:]) >= objectSize {
				frame[frameHeaderSize] ^= 1
			}
		}
		if bytes.Equal(segment, original) {
			t.Fatal("the segment has no frame with a blob")
		}
		return segment
	})
}

func TestShortContainerDoesNotVoidVotes(t *testing.T) {
	t.Parallel()
	h := restartWithDamage(t, "600KiB", "containers/*", func(contents []byte) []byte { return contents[:4096] })
	for device := range testutil.MustSucceed(h.Admin.FetchMap(t.Context())).AllDevices() {
		if device.LostIncarnation != 0 {
			t.Errorf("device=%d counts as having lost its records", device.ID)
		}
	}
}
