package storage

// maxUnflushedBytes, plus the active segment, bounds the log that recovery replays.
const maxUnflushedBytes = 256 << 20

// runFlushStep has its own goroutine. On a full filesystem Pebble waits for the space that the
// compactor frees, and a slow relocation must not lengthen the log that recovery replays.
func (i *index) runFlushStep() (hasWorked bool, err error) {
	i.measure()
	space, survey := i.space.measure(), i.segments.surveySegments()
	minUnflushedBytes := min(i.options.tuning.minUnflushedBytes, space.totalBytes/16)
	if survey.unflushedBytes >= min(max(4*i.segments.getTargetBytes(), minUnflushedBytes), maxUnflushedBytes) ||
		survey.unflushedBytes > 0 && (survey.isIdle || space.isUnderPressure()) {
		return true, i.flush(survey.appliedID)
	}
	return false, nil
}

func (i *index) flush(appliedID uint64) error {
	if err := i.database.Flush(); err != nil {
		return err
	}
	i.completeDeferredWrites()
	// indexFS hides write errors from Pebble, so Flush succeeds even if nothing was written.
	if i.life.getFailure() != nil {
		return ErrOffline
	}
	i.segments.flushedID.Store(appliedID)
	i.segments.notifyChange()
	return nil
}
