package machine

import (
	"time"
)

// The issuer of an edit writes the replacement page, and so must store the start of a paged retention itself. Its own cluster time
// may be from before a restore of the controllers, so it takes that of the coordinator.

// startsLock reports whether e can set a retain-until date.
func (e *EditCommand) startsLock() bool { return e.SetsRetention || e.Merge != 0 }

// needsPagedLockStart reports whether the command must store the start of a retention, if its version is paged.
func (u *update) needsPagedLockStart() bool {
	return u.command.Edit != nil && u.command.Edit.startsLock()
}

func (u *update) newNeedsPageError() *Error {
	refusal := &Error{Code: CodeNeedsPage}
	if u.needsPagedLockStart() {
		refusal.ClusterTime = u.input.ClusterTime.UnixMilli()
	}
	return refusal
}

// StartPagedLock returns the PagedVersion.Version of e, from which the replacement page must be built. It does not change
// version, which a cached page shares.
func (e *EditCommand) StartPagedLock(version *Descriptor) *Descriptor {
	started := *version
	if e.startsLock() && e.CoordinatorTime != 0 {
		started.startLockBy(time.UnixMilli(e.CoordinatorTime))
	}
	return &started
}

// checkPagedLockStart refuses an edit whose retention would count a gap that follows the current cluster time.
func (u *update) checkPagedLockStart(version *Descriptor) error {
	if u.needsPagedLockStart() && version.ClusterTimeLag < measureLag(version.Timestamp, u.input.ClusterTime) {
		return u.newNeedsPageError()
	}
	return nil
}
