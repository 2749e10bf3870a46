package catalog

import "fmt"

// ChainLength is the number of recent revisions whose hashes a Map keeps.
const ChainLength = 8192

// Hash identifies the revision of m together with all revisions before it. It is 0 for a catalog of format 1.
func (m *Map) Hash() uint64 {
	hash, _ := m.hashes.Get(m.Revision)
	return hash
}

// Contains reports whether the catalog with revision and hash is m or one of its predecessors. It holds for
// every revision that is more than ChainLength behind, or that precedes a restore.
func (m *Map) Contains(revision Revision, hash uint64) bool {
	known, found := m.hashes.Get(revision)
	return revision <= m.Revision && (!found || known == hash)
}

// CanVerify reports whether the result of Contains for revision rests on a comparison of hashes.
func (m *Map) CanVerify(revision Revision) bool {
	_, found := m.hashes.Get(revision)
	return found
}

// applyHashes refuses a delta that continues another history. m already has the revision of the delta.
func (m *Map) applyHashes(hashes []uint64) error {
	m.hashes = copyTree(m.hashes)
	if len(hashes) == 0 {
		m.hashes.Clear()
	}
	for index, hash := range hashes {
		revision := m.Revision + 1 - Revision(len(hashes)-index)
		if !m.Contains(revision, hash) {
			return fmt.Errorf("the catalog has forked: the delta follows another revision=%d", revision)
		}
		m.hashes.Set(revision, hash)
	}
	for m.hashes.Len() > ChainLength {
		m.hashes.PopMin()
	}
	return nil
}
