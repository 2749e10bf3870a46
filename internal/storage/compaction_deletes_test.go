package storage

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestDeletesDuringIndexCompactionOfAFullDevice(t *testing.T) {
	filesystem, options := buildUnmergedIndex(t)
	filesystem.capacityBytes = filesystem.countUsedBytes() + 6<<20
	resumed, resumeCompactions := context.WithTimeout(t.Context(), maxCompactionDelay)
	options.FS = delayedCompactionFS{filesystem, resumed.Done()}
	device := openDevice(t, options)
	err := waitUntil("the compaction starts", func() bool { return device.index.compactionCount.Load() > 0 })
	for index := 0; index < 400 && err == nil; index++ {
		err = setValueWithReserve(device, fmt.Sprint("tombstone", index), generateIncompressibleValue(unmergedValueBytes))
	}
	resumeCompactions()
	testutil.RequireNoError(t, waitUntil("a repeated delete commits", func() bool {
		return setValueWithReserve(device, "repeated", generateIncompressibleValue(unmergedValueBytes)) == nil
	}))
	closeFullDevice(t, device)
	// Package register repeats a delete after ErrCompacting.
	if !errors.Is(err, ErrCompacting) {
		testutil.RequireNoError(t, err)
	}
}
