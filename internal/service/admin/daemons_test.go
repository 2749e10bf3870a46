package admin

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/removal"
)

func TestEvidenceNamesNodes(t *testing.T) {
	m := catalog.NewMap()
	m.Nodes, m.Devices = []*catalog.Node{nil, {ID: 1, Name: "rack1-a"}}, []*catalog.Device{nil, {ID: 1, Node: 1, Name: "sdb"}}
	entry := describeRemovalEntry(m, removal.Entry{Origin: 1, Device: 1, Detail: "confirmed by devices=[1 7] at placement_epoch=1"})
	if entry.Node != "rack1-a" || entry.DeviceName != "sdb" || entry.Detail != "confirmed by devices=[rack1-a/sdb 7] at placement_epoch=1" {
		t.Errorf("entry=%+v, expected names in place of the known IDs", entry)
	}
}

func TestMergedLogHasATransferredEntryOnce(t *testing.T) {
	adopted := removal.Entry{Time: 2, Origin: 1}
	merged := mergeEntries(nil, 1, []removal.Entry{{Time: 2}}, 3)
	merged = mergeEntries(merged, 2, []removal.Entry{{Time: 1}, adopted, {Time: 2}}, 3)
	merged = mergeEntries(merged, 3, []removal.Entry{adopted, {Time: 3}}, 3)
	if expected := []removal.Entry{adopted, {Time: 2, Origin: 2}, {Time: 3, Origin: 3}}; !slices.Equal(merged, expected) {
		t.Errorf("merged=%+v, expected %+v", merged, expected)
	}
}
