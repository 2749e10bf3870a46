package candidates

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

func TestMarksIgnoreMapFromBeforeTheirRing(t *testing.T) {
	coldRing := catalogtest.NewMap(catalogtest.Options{NodeCount: ring.Cold.MinListLength()}).Rings[ring.Cold]
	marks := &markedPartitions{device: &device{}, policy: ring.Cold, knownRing: coldRing}
	if marks.IsDue(catalogtest.NewMap(catalogtest.Options{})) || marks.knownRing != coldRing {
		t.Error("a map without a cold ring started a pass or replaced knownRing")
	}
}
