package directio

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDirectWriterPadsWithZeros(t *testing.T) {
	writer, directory := NewWriter(StagingBytes), t.TempDir()
	var group sync.WaitGroup
	for index, size := range []int{2*StagingBytes + 1, StagingBytes, StagingBytes - 1, 1<<20 + 128, BlockBytes + 1, BlockBytes, 1} {
		group.Go(func() {
			expected := make([]byte, (size+BlockBytes-1)/BlockBytes*BlockBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(expected[:size])
			path := filepath.Join(directory, strconv.Itoa(size))
			file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
			if err == nil {
				Enable(file)
				err = errors.Join(writer.WriteBlocks(file, 0, expected[:size/3], nil, expected[size/3:size]), file.Close())
			}
			if actual, readErr := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("size=%d: the file with file_size=%d differs, error=%v", size, len(actual), errors.Join(err, readErr))
			}
		})
	}
	group.Wait()
}
