package removal

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

func TestMarksIgnoreMapFromBeforeTheirRing(t *testing.T) {
	coldRing := catalogtest.NewMap(catalogtest.Options{NodeCount: ring.Cold.MinListLength()}).Rings[ring.Cold]
	marks := &markedPartitions{device: &device{id: 1}, policy: ring.Cold, knownRing: coldRing}
	if marks.isDue(catalogtest.NewMap(catalogtest.Options{})) || marks.knownRing != coldRing {
		t.Error("a map without a cold ring started a pass or replaced knownRing")
	}
}
