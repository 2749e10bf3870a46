package repair

import (
	"testing"

	"ringstore/internal/cluster/catalog"
)

func TestRestoredCatalogMayLackAnchors(t *testing.T) {
	if restored := (&catalog.Map{SkippedEpochs: []catalog.EpochRange{{After: 1, Before: 9}}}); !mayLackAnchors(restored) || mayLackAnchors(new(catalog.Map)) {
		t.Error("expected a search for lost anchors after a restore, and none without one")
	}
}
