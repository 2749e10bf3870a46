package storage

import (
	"cmp"
	"fmt"
	"maps"
	"sync"

	"github.com/zeebo/xxh3"
)

// syncedPrefix describes the start of a file, up to its latest sync.
type syncedPrefix struct {
	size     int64
	checksum uint64
}

// metadataTable remembers what Pebble has synced to its manifest, options and markers. It reads those only when it opens, and
// it then writes a new manifest and new options, so this table is how an audit finds their damage before the next start does.
type metadataTable struct {
	mutex sync.Mutex
	files map[string]syncedPrefix
}

func (t *metadataTable) recordSync(path string, synced syncedPrefix) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files == nil {
		t.files = map[string]syncedPrefix{}
	}
	t.files[path] = synced
}

// takeFile precedes the removal or the renaming of path.
func (t *metadataTable) takeFile(path string) (_ syncedPrefix, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	synced, isKnown := t.files[path]
	delete(t.files, path)
	return synced, isKnown
}

func (t *metadataTable) listFiles() map[string]syncedPrefix {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.files)
}

func (i *index) verifyMetadata() error {
	for path, synced := range i.metadata.listFiles() {
		err := i.verifyPrefix(path, synced)
		// Pebble may have removed the file since it was listed.
		if _, isCurrent := i.metadata.listFiles()[path]; err != nil && isCurrent {
			return i.handleError(fmt.Errorf("verify %q: %w", path, err))
		}
	}
	return nil
}

func (i *index) verifyPrefix(path string, synced syncedPrefix) error {
	file, err := i.openUncached(path, PriorityMaintenance)
	if err != nil {
		return err
	}
	defer file.Close()
	contents := make([]byte, synced.size)
	if _, err := file.ReadAt(contents, 0); err != nil || xxh3.Hash(contents) != synced.checksum {
		return cmp.Or(err, ErrCorrupt)
	}
	return nil
}
