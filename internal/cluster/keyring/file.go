package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"ringstore/internal/transport/pki"
)

// File is the master key of one controller. It only gains generations, and is safe for concurrent use.
type File struct {
	path, clusterID string
	writeMutex      sync.Mutex
	key             atomic.Pointer[MasterKey]
}

// OpenFile loads the key at path. A missing file holds the zero MasterKey.
func OpenFile(path, clusterID string) (*File, error) {
	f := &File{path: path, clusterID: clusterID}
	f.key.Store(new(MasterKey))
	return f, f.Merge(MasterKey{})
}

// Key does not wait for the disk.
func (f *File) Key() MasterKey { return *f.key.Load() }

// Merge returns once the file durably holds added and Key. It also adopts a key that an operator has put there.
// After an error, Key still includes added, so that a controller with a broken disk can use a key that the others have stored.
func (f *File) Merge(added MasterKey) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.key.Store(new(f.Key().Merge(added)))
	var stored MasterKey
	content, err := pki.ReadSecretFile(f.path)
	if err == nil {
		stored, err = DecodeMasterKey(content, f.clusterID)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load master_key=%q: %w", f.path, err)
	}
	merged := f.Key().Merge(stored)
	if !slices.Equal(merged.prefixes, stored.prefixes) {
		if err := pki.WriteSecretFile(f.path, merged.Encode(f.clusterID)); err != nil {
			return err
		}
	}
	f.key.Store(&merged)
	return nil
}
