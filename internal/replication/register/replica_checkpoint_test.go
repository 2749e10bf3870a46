package register

import (
	"slices"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
)

type lookupCountingStore struct {
	storage.Store
	lookupCount int
}

func (s *lookupCountingStore) Peek(key []byte) ([]byte, error) {
	s.lookupCount++
	return s.Store.Peek(key)
}

func makeNamedEntries(v version.Version, names ...string) (entries []Entry) {
	for _, name := range names {
		entries = append(entries, Entry{Key: catalog.MakeObjectKey(catalogtest.HotBucket, name), Record: makeEntries(v)[0].Record})
	}
	return entries
}

func TestStagedPageKeepsNewerRecordsWithoutLookups(t *testing.T) {
	t.Parallel()
	store := &lookupCountingStore{Store: memstore.New(sched.System{}, memstore.Options{})}
	r := openTestReplica(t, Disk{ID: 1, Incarnation: 1, IsNew: true, Store: store})
	older, staged, newer := makeVersion(1, 1), makeVersion(1, 2), makeVersion(1, 3)
	RequireCode(t, r.storeCopies(makeNamedEntries(older, "c"), true), 0)
	RequireCode(t, r.storeCopies(makeNamedEntries(newer, "a", "d", "e", "f", "h", "i"), true), 0)
	page := makeNamedEntries(staged, "b", "c", "f", "g", "h")
	store.lookupCount = 0
	r.stageInstall(staged, page)
	if store.lookupCount > 0 {
		t.Errorf("lookup_count=%d, expected one scan for the page", store.lookupCount)
	}
	for index, expected := range []version.Version{staged, staged, newer, staged, newer} {
		if record, err := r.readDurable(page[index].Key, false); err != nil || record.GetVersion() != expected {
			t.Errorf("key=%v: version=%v error=%v, expected version=%v", page[index].Key, record.GetVersion(), err, expected)
		}
	}
}

func TestScanOfVersionsIncludesUncommittedChanges(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	stored, uncommitted := makeVersion(1, 1), makeVersion(1, 2)
	RequireCode(t, r.storeCopies(makeNamedEntries(stored, "a", "b", "d"), true), 0)
	page := makeNamedEntries(uncommitted, "a", "b", "c", "d")
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = map[catalog.Key]*Entry{page[0].Key: &page[0], page[1].Key: {Key: page[1].Key}, page[2].Key: &page[2]}
	versions, err := r.scanVersionsLocked(page)
	if expected := []version.Version{uncommitted, {}, uncommitted, stored}; err != nil || !slices.Equal(versions, expected) {
		t.Errorf("versions=%v error=%v, expected %v", versions, err, expected)
	}
}
