package versiontable

import (
	"fmt"
	"slices"

	"ringstore/internal/replication/version"
)

// Verify fails unless a complete Table has exactly the versions of stored, apart from the fingerprints that have a change in
// progress. No change may finish between the scan for stored and the call.
func (t *Table) Verify(stored map[Fingerprint][]version.Version) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		return nil
	}
	surplusCount := 0
	for fingerprint, versions := range stored {
		if t.changeCounts[fingerprint] == 0 {
			surplusCount -= len(versions)
		}
	}
	for _, c := range t.entries.chunks {
		for _, e := range c.entries {
			if t.changeCounts[e.fingerprint] > 0 {
				continue
			}
			surplusCount++
			if v := t.entries.decodeVersion(e); !slices.Contains(stored[e.fingerprint], v) {
				return fmt.Errorf("the table has version=%v for fingerprint=%08x, but the store has %v", v, e.fingerprint, stored[e.fingerprint])
			}
		}
	}
	if surplusCount != 0 {
		return fmt.Errorf("the table lacks record_count=%d of the store", -surplusCount)
	}
	return nil
}
