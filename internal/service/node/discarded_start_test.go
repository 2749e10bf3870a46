package node

import (
	"errors"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/sim"
)

func TestNodeStopsIfRestoreDiscardedItsStart(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	m := catalogtest.NewMap(catalogtest.Options{})
	disks := &DiskSet{environment: catalog.Environment{Maps: sim.NewPublisher(world, m).NewSource(world.NewProcess())}}
	for offset, expected := range []error{nil, errStartDiscarded} {
		position := controlapi.Position{Incarnation: m.Devices[1].Incarnation + catalog.Incarnation(offset)}
		disks.owned.SetValue(1, controlapi.DevicePosition{Device: 1, Position: position})
		if err := disks.checkStartsAreKnown(); !errors.Is(err, expected) {
			t.Errorf("incarnation=%d: error=%v, expected %v", position.Incarnation, err, expected)
		}
	}
}
