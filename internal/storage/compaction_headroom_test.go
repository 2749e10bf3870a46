package storage

import (
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestCompactionWriteUsesHeadroomFile(t *testing.T) {
	_, options := buildUnmergedIndex(t)
	device := openDevice(t, options)
	defer device.Close()
	testutil.RequireNoError(t, device.index.database.Compact(t.Context(), []byte("\x00"), []byte("\xff"), false))
	device.space.adjustReserve()
	if device.space.headroom.sizeBytes.Load() == 0 {
		t.Fatal("the headroom file is empty")
	}
	attemptCount := 0
	err := device.index.runCompactionWrite(func() error {
		attemptCount++
		if attemptCount == 1 {
			return syscall.ENOSPC
		}
		return nil
	})
	if err != nil {
		t.Errorf("error=%v attempt_count=%d, expected a second attempt with the space of the headroom file", err, attemptCount)
	}
}
