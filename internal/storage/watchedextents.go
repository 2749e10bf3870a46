package storage

import "ringstore/internal/storage/directio"

var _ directio.ExtentFile = (*watchedFile)(nil)

func (f *watchedFile) PunchHole(offset, length int64) error {
	return f.watchdog.runWrite(f.path, func() error { return directio.PunchHole(f.file, offset, length) })
}

func (f *watchedFile) FindHole(offset int64) (int64, error) {
	return runCall(f.watchdog, readCall, f.path, func() (int64, error) { return directio.FindHole(f.file, offset) })
}

func (f *watchedFile) PrefetchRange(offset, length int64) error {
	_, err := runCall(f.watchdog, readCall, f.path, func() (struct{}, error) {
		return struct{}{}, directio.PrefetchRange(f.file, offset, length)
	})
	return err
}
