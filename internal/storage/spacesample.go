package storage

import "time"

// maxSampleWait is the time after the start of a sample from which callers use the previous one.
const maxSampleWait = 100 * time.Millisecond

// MeasureStatus is Store.Status with a new sample of the filesystems, also of an idle device. So IsOffline shows an unmounted disk.
func MeasureStatus(store Store) Status {
	if device, isDevice := store.(*Device); isDevice {
		device.space.measure()
	}
	return store.Status()
}

// refreshSampleLocked samples the filesystems if the latest sample is older than maxAge, and reports whether it has waited for that.
// It releases the mutex meanwhile, and does not wait for a statfs that hangs, because Status and Commit must not block.
func (s *spaceAccount) refreshSampleLocked(maxAge time.Duration) (isNewSample bool) {
	if s.sampled == nil {
		if time.Since(s.sampleTime) < maxAge {
			return false
		}
		s.sampleTime, s.sampled = time.Now(), make(chan struct{})
		go s.takeSample()
	}
	var timeout <-chan time.Time
	// Open has no previous sample.
	if s.totalBytes > 0 {
		timeout = time.After(maxSampleWait - time.Since(s.sampleTime))
	}
	sampled := s.sampled
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-sampled:
	case <-timeout:
	}
	return true
}

func (s *spaceAccount) takeSample() {
	sampleBytes := s.getWrittenBytes() - s.pendingBytes.Load()
	totalBytes, availableBytes, indexUsage := s.sampleFilesystems()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sampleBytes, s.totalBytes, s.availableBytes, s.indexUsage = sampleBytes, totalBytes, availableBytes, indexUsage
	if time.Since(s.outOfSpaceTime) < s.options.tuning.maintenanceInterval {
		s.availableBytes = 0
	}
	close(s.sampled)
	s.sampled = nil
}

func (s *spaceAccount) getWrittenBytes() int64 {
	return s.segments.fileBytes.Load() + s.blobFileBytes.Load() + s.containerBytes.Load() + s.indexBytes.Load()
}
