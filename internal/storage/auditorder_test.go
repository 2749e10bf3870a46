package storage

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

// seekCountingFS counts the reads of the disk of the blobs that do not continue the previous read of the open file.
type seekCountingFS struct {
	*faultFS
	seekCount atomic.Int32
}

type seekCountingFile struct {
	vfs.File
	seekCount  *atomic.Int32
	nextOffset atomic.Int64
}

func (f *seekCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.faultFS.Open(name, options...)
	if err != nil || !strings.HasPrefix(name, testDirectory) {
		return file, err
	}
	return &seekCountingFile{File: file, seekCount: &f.seekCount}, nil
}

func (f *seekCountingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.nextOffset.Swap(offset+int64(len(data))) != offset || offset == 0 {
		f.seekCount.Add(1)
	}
	return f.File.ReadAt(data, offset)
}

// auditFixture has about 18 MiB in inline blobs, segments and containers, whose key order is not their physical order.
type auditFixture struct {
	t          *testing.T
	filesystem *seekCountingFS
	device     *Device
	blobs      map[string][]byte
}

func newAuditFixture(t *testing.T) *auditFixture {
	f := &auditFixture{t: t, filesystem: &seekCountingFS{faultFS: newFaultFS()}, blobs: map[string][]byte{}}
	options := buildIndexWALOptions(f.filesystem.faultFS, func() bool { return true })
	options.FS, options.tuning = f.filesystem, defaultTuning
	options.tuning.walBytes, options.tuning.minSegmentBytes = 1<<20, 8<<20
	f.device = openDevice(t, options)
	t.Cleanup(func() { testutil.RequireNoError(t, f.device.Close()) })
	source := rand.NewChaCha8([32]byte{})
	for i := range 360 {
		key, data := fmt.Sprint(source.Uint64()), make([]byte, 100+i%30*2000+i%30/29*600_000)
		_, _ = source.Read(data)
		testutil.RequireNoError(t, putBlob(f.device, key, data))
		f.blobs[key] = data
		if i%7 == 0 {
			testutil.RequireNoError(t, deleteBlobWithReserve(f.device, key))
			delete(f.blobs, key)
		}
	}
	return f
}

// runPass expects that a pass lists every blob, and returns the number of those whose bytes differ. afterPage may be nil.
func (f *auditFixture) runPass(afterPage func(cursor []byte)) (damagedCount int) {
	f.t.Helper()
	reader, release := NewAuditReader(f.device, PriorityUrgent)
	defer release()
	unlisted := maps.Clone(f.blobs)
	for cursor := []byte{}; cursor != nil; {
		page := testutil.MustSucceed(reader.ReadPage(cursor))
		for _, listed := range page.Blobs {
			data := make([]byte, listed.Size)
			_, _, err := reader.ReadBlob(listed.Key, 0, func(int) []byte { return data })
			if err != nil || !bytes.Equal(data, f.blobs[string(listed.Key)]) {
				damagedCount++
			}
			delete(unlisted, string(listed.Key))
		}
		cursor = page.NextCursor
		if afterPage != nil {
			afterPage(cursor)
		}
	}
	if len(unlisted) > 0 {
		f.t.Errorf("the pass has missed blob_count=%d", len(unlisted))
	}
	return damagedCount
}

func TestAuditReadsAllBlobsWithFewSeeks(t *testing.T) {
	f := newAuditFixture(t)
	f.filesystem.seekCount.Store(0)
	if damagedCount, seekCount := f.runPass(nil), f.filesystem.seekCount.Load(); damagedCount != 0 || seekCount < 3 || seekCount > 6 {
		t.Errorf("damaged_count=%d seek_count=%d, expected 0 and 3 to 6", damagedCount, seekCount)
	}
}

func TestAuditListsBlobsOfDamagedFramesAndLabels(t *testing.T) {
	for _, isHeaderDamaged := range []bool{false, true} {
		f := newAuditFixture(t)
		testutil.RequireNoError(t, f.device.log.writeBehind())
		expectedCount := 0
		f.filesystem.runLocked(func() {
			f.filesystem.findInode(testDirectory).visitFiles("", func(_ string, file *inode) {
				for key, data := range f.blobs {
					if offset := bytes.Index(file.data, data[:100]); offset >= 0 && len(data) > 100 {
						file.data[offset] ^= 1
						file.data[map[bool]int{false: bytes.Index(file.data, []byte(key))}[isHeaderDamaged]] ^= 1
						expectedCount++
						return
					}
				}
			})
		})
		if damagedCount := f.runPass(nil); damagedCount != expectedCount || expectedCount < 3 {
			t.Errorf("is_header_damaged=%t: damaged_count=%d, expected %d", isHeaderDamaged, damagedCount, expectedCount)
		}
	}
}

func TestAuditListsBlobsOfUnreadableFiles(t *testing.T) {
	f := newAuditFixture(t)
	f.filesystem.runLocked(func() { f.filesystem.unreadablePrefix = testDirectory })
	if damagedCount := f.runPass(nil); damagedCount < len(f.blobs)*9/10 {
		t.Errorf("damaged_count=%d, expected all but the inline blobs of %d", damagedCount, len(f.blobs))
	}
}

func TestAuditListsBlobsThatCompactionMoves(t *testing.T) {
	f := newAuditFixture(t)
	damagedCount := f.runPass(func(cursor []byte) {
		if bytes.Equal(cursor, fileCursor{Phase: segmentPhase}.encode()) {
			testutil.RequireNoError(t, f.device.newCompactor().compactSegment(firstSegmentID))
		}
	})
	if liveBytes := f.device.segments.getSegment(firstSegmentID).liveBytes; damagedCount != 0 || liveBytes != 0 {
		t.Errorf("damaged_count=%d live_bytes=%d, expected 0 and 0", damagedCount, liveBytes)
	}
}
