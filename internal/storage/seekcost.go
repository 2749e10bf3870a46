package storage

// HasCostlySeeks reports whether store keeps its blobs on a hard disk, where saving a read is worth additional space.
func HasCostlySeeks(store Store) bool {
	device, isSupported := store.(interface{ HasCostlySeeks() bool })
	return isSupported && device.HasCostlySeeks()
}

// HasCostlySeeks takes a separate index as the sign of a hard disk. It is false before format 5, because the previous release
// takes a blob with a plain copy for a corrupt one.
func (d *Device) HasCostlySeeks() bool { return d.hasFormat5() && d.space.hasSeparateIndex() }

// HasFormat5 reports whether store may hold what the previous release refuses.
func HasFormat5(store Store) bool {
	device, isSupported := store.(interface{ HasFormat5() bool })
	return isSupported && device.HasFormat5()
}

// HasFormat5 stays true once it is true.
func (d *Device) HasFormat5() bool { return d.hasFormat5() }
