package storage

// maxUnflushedBytes, plus the active segment, bounds the log that recovery replays.
const maxUnflushedBytes = 256 << 20

// runFlushStep has its own goroutine. On a full filesystem Pebble waits for the space that the
// compactor frees, and a slow relocation must not lengthen the log that recovery replays.
func (d *Device) runFlushStep() (hasWorked bool, err error) {
	d.measureIndex()
	space, survey := d.measureSpace(), d.segments.surveySegments()
	minUnflushedBytes := min(d.options.tuning.minUnflushedBytes, space.totalBytes/16)
	if survey.unflushedBytes >= min(max(4*d.getSegmentTargetBytes(), minUnflushedBytes), maxUnflushedBytes) ||
		survey.unflushedBytes > 0 && (survey.isIdle || space.isUnderPressure()) {
		return true, d.flushIndex(survey.appliedID)
	}
	return false, nil
}

func (d *Device) flushIndex(appliedID uint64) error {
	if err := d.index.database.Flush(); err != nil {
		return err
	}
	d.completeDeferredWrites()
	// indexFS hides write errors from Pebble, so Flush succeeds even if nothing was written.
	if d.getFailure() != nil {
		return ErrOffline
	}
	d.segments.flushedID.Store(appliedID)
	d.segments.notifyChange()
	return nil
}
