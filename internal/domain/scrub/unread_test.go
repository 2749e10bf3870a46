package scrub

import (
	"testing"
	"time"

	"ringstore/internal/storage"
)

// exhaustedStore lacks file descriptors for the selected reads.
type exhaustedStore struct {
	storage.Store
	blobErr, indexErr error
}

func (s *exhaustedStore) ReadBlob(key []byte, offset int, allocate func(int) []byte) ([]byte, int, error) {
	if s.blobErr != nil {
		return nil, 0, s.blobErr
	}
	return s.Store.ReadBlob(key, offset, allocate)
}

func (s *exhaustedStore) VerifyIndex(func(int) bool) error { return s.indexErr }

func TestAuditEndsOnlyAfterEveryReadHasSucceeded(t *testing.T) {
	f := newAuditFixture(t)
	disk, store := f.audit.auditors.FindValue(1), &exhaustedStore{Store: f.Node(1).Store}
	disk.Store, disk.Blobs.Store = store, store
	for _, err := range []*error{&store.blobErr, &store.indexErr} {
		*err = storage.ErrOverloaded
		f.Node(1).Process.Run(time.Hour, func() {
			for range 2 * testPeriod / time.Second {
				_, _ = f.audit.RunStep(f.Map()) // The status below shows the failures.
				f.audit.Runtime.Sleep(time.Second)
			}
		})
		f.requireStatus(false, true)
		*err = nil
	}
	f.runFor(testPeriod / 4)
	f.requireStatus(true, false)
}
