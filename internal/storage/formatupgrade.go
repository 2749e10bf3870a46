package storage

import "fmt"

// hasFormat5 reports whether the device may write what only format 5 has. Once true, it stays true.
// Reads and the recovery do not depend on it, because the identity file can be older than the index.
func (e *environment) hasFormat5() bool { return e.isFormat5.Load() }

// runFormatUpgrade moves an open device to format 5 once Options.PermitsFormat5 is true and the filesystem has space.
func (d *Device) runFormatUpgrade() {
	for !d.hasFormat5() {
		if d.options.PermitsFormat5() {
			err := d.paths.replaceFile(identityName, d.buildIdentity(formatVersion).encode())
			if err != nil && !isResourceExhausted(err) {
				_ = d.life.fail(fmt.Errorf("upgrade to format_version=%d: %w", formatVersion, err))
			}
			d.isFormat5.Store(err == nil)
			d.segments.notifyChange()
		}
		if !d.life.sleep(d.options.tuning.maintenanceInterval) {
			return
		}
	}
}
