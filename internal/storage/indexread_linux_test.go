package storage

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

func TestPollOfPendingReadEnds(t *testing.T) {
	for _, testCase := range []struct {
		pendingCount     int
		last, expected   directio.CacheState
		expectedDuration time.Duration
	}{
		{2, directio.CacheHit, directio.CacheHit, 3 * readPollInterval},
		{0, directio.CacheMiss, directio.CacheMiss, readPollInterval},
		{0, directio.CacheUnusable, directio.CacheUnusable, readPollInterval},
		{1000, directio.CacheHit, directio.CachePending, maxReadPollDuration.Truncate(readPollInterval) + readPollInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, readCount := time.Now(), 0
			state := pollPendingRead(func() directio.CacheState {
				readCount++
				if readCount <= testCase.pendingCount {
					return directio.CachePending
				}
				return testCase.last
			})
			if duration := time.Since(startedAt); state != testCase.expected || duration != testCase.expectedDuration {
				t.Errorf("%+v: state=%d duration=%v", testCase, state, duration)
			}
		})
	}
}

func TestTableFileReadsCachedAndUncachedBytes(t *testing.T) {
	path, contents := filepath.Join(t.TempDir(), "1.sst"), make([]byte, 64<<10)
	rand.Read(contents)
	testutil.RequireNoError(t, os.WriteFile(path, contents, 0o600))
	e := newEnvironment(Options{})
	file := testutil.MustSucceed(indexFS{FS: e.fs, index: &index{environment: e}}.Open(path, vfs.RandomReadsOption))
	defer file.Close()
	if _, isTable := file.(*tableFile); !isTable {
		t.Fatalf("file has type=%T, expected *tableFile", file)
	}
	testutil.RequireNoError(t, file.Sync())
	data := make([]byte, 5000)
	for _, isCached := range []bool{true, false} {
		if !isCached {
			directio.EvictCachedPages(file)
		}
		clear(data)
		if readBytes, err := file.ReadAt(data, 7000); err != nil || !bytes.Equal(data[:readBytes], contents[7000:12000]) {
			t.Errorf("is_cached=%t: read_bytes=%d error=%v, expected the stored bytes", isCached, readBytes, err)
		}
	}
	if readBytes, err := file.ReadAt(data, int64(len(contents)-10)); readBytes != 10 || !errors.Is(err, io.EOF) {
		t.Errorf("read_bytes=%d error=%v, expected 10 and io.EOF", readBytes, err)
	}
	close(e.watchdog.stalled)
	if _, err := file.ReadAt(data, 7000); !errors.Is(err, ErrOffline) {
		t.Errorf("error=%v, expected ErrOffline on a stalled disk", err)
	}
}
