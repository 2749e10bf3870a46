package directio

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

func openTestFile(t *testing.T, path string) vfs.File {
	file := testutil.MustSucceed(vfs.Default.Open(path))
	t.Cleanup(func() { testutil.RequireNoError(t, file.Close()) })
	return file
}

func TestReadBlockingReturnsResultsOfReadAt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("abcdef"), 0o600))
	for _, testCase := range []struct {
		path           string
		offset, length int64
		expected       string
		expectedErr    error
	}{
		{path, 1, 3, "bcd", nil}, {path, 4, 3, "ef", io.EOF}, {path, 1 << 33, 1, "", io.EOF}, {path, 0, 0, "", nil},
		{filepath.Dir(path), 0, 1, "", syscall.EISDIR},
	} {
		data := make([]byte, testCase.length)
		readBytes, err := ReadBlocking(openTestFile(t, testCase.path), data, testCase.offset)
		if string(data[:readBytes]) != testCase.expected || !errors.Is(err, testCase.expectedErr) {
			t.Errorf("%+v: data=%q error=%v", testCase, data[:readBytes], err)
		}
	}
}

// The collector scans and shrinks the stacks of the goroutines that have no processor.
func TestReadBlockingDuringGarbageCollections(t *testing.T) {
	file := openTestFile(t, "/dev/zero")
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			for index := range 500 {
				data := []byte{1, 1}
				if _, err := ReadBlocking(file, data, 0); err != nil || data[1] != 0 {
					t.Errorf("data=%v error=%v, expected zeros", data, err)
				}
				if index%100 == 0 {
					runtime.GC()
				}
			}
		})
	}
	readers.Wait()
}
