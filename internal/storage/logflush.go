package storage

// A start replays the log from the flushed index, and cuts it at a damaged frame. So one bad sector in the unflushed log would cost
// every later batch. The device therefore flushes the whole log when a read finds corruption, in each audit, periodically and in Close.

// flushProbeCount probes lie between two periodic flushes.
const flushProbeCount = 20

// ReportCorruption tells store that the bytes of a blob are damaged, and so may be the frames in the same sectors. It does not block.
func ReportCorruption(store Store) {
	if device, isDevice := store.(*Device); isDevice {
		notify(device.flusher.logFlushSignal)
	}
}

// runLogFlushes returns once the device stops.
func (d *Device) runLogFlushes() {
	for d.life.waitForSignal(d.flusher.logFlushSignal) && d.flushLog() == nil && d.life.sleep(d.options.tuning.sealDelay) {
	}
}

// flushLog returns once no start needs a frame that was applied before the call, from a segment or from the write-ahead log.
// If it fails, the device has stopped.
func (d *Device) flushLog() error {
	if err := d.flusher.flushAppliedFrames(); err != nil {
		return d.life.fail(err)
	}
	if d.wal.getUsedBytes() == 0 {
		return nil
	}
	return d.log.writeBehind()
}

// verifyLog is the audit of the unflushed log. A full device reads it, because a flush would use up its reserve.
func (d *Device) verifyLog() error {
	if !d.life.beginUse() {
		return ErrOffline
	}
	defer d.life.endUse()
	if d.options.ReadOnly || !d.hasSpaceToFlushLog() && (&uncachedView{deviceView: &d.views[PriorityMaintenance]}).confirmLog() {
		return nil
	}
	return d.flushLog()
}

// hasSpaceToFlushLog reports whether flushLog needs neither the reserve file nor the space of compactions.
func (d *Device) hasSpaceToFlushLog() bool {
	estimate := d.space.measure()
	return !d.space.isWriteWaiting() && estimate.availableBytes > d.options.tuning.reserveStepBytes &&
		estimate.compactionBytes > d.index.countBufferBytes()
}

// flushBeforeClose follows the last commit. A failure is recorded for Close.
func (d *Device) flushBeforeClose() {
	if d.options.tuning.flushesOnClose && d.life.isOpen.Load() && !d.options.ReadOnly && d.life.getFailure() == nil && d.hasSpaceToFlushLog() {
		// Close would wait for a compaction that this flush starts.
		d.index.scheduler.isEnabled.Store(false)
		_ = d.flushLog()
	}
}
