package usage

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

func TestFirstPrimaryThatIsUpCountsDuringMove(t *testing.T) {
	const bucket = catalog.BucketID(1)
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 8, PartitionCount: 1})
	partition := testutil.MustSucceed(m.Locate(catalog.MakeIndexKey(bucket, 0, ""))).Partition
	m = catalogtest.SetPlacement(m, partition, ring.List{1, 2, 3, 4, 5}, ring.List{6, 7, 8, 4, 5})
	for _, expected := range []ring.DeviceID{1, 2, 3, 6, 7, 8} {
		for device := range m.AllDevices() {
			counter := objectCounter{node: device.Node}
			if actual := counter.isResponsible(m, bucket); actual != (device.ID == expected) {
				t.Errorf("device=%d is_responsible=%t, expected only device=%d", device.ID, actual, expected)
			}
		}
		m = catalogtest.UpdateDevice(m, expected, func(device *catalog.Device) { device.IsOffline = true })
	}
}
