package object

import "time"

func newMissingLockError() *Error {
	return newError(CodeInvalidRequest, "the bucket has no Object Lock configuration")
}

// IsActive reports whether r still protects its version at clusterTime.
func (r Retention) IsActive(clusterTime time.Time) bool {
	return r.Mode != NoRetention && clusterTime.UnixMilli() < r.RetainUntil
}

// IsActive reports whether l protects its version from expiry and purge at clusterTime.
func (l Lock) IsActive(clusterTime time.Time) bool { return l.checkRemoval(clusterTime, false) != nil }

func (l Lock) checkRemoval(clusterTime time.Time, bypassGovernance bool) error {
	if l.LegalHold == LegalHoldOn {
		return newError(CodeAccessDenied, "the version is under legal hold")
	}
	return l.Retention.checkChange(Retention{}, clusterTime, bypassGovernance)
}

// checkChange permits any extension. Every other change of an active retention needs a bypass,
// which only governance mode has.
func (r Retention) checkChange(next Retention, clusterTime time.Time, bypassGovernance bool) error {
	isExtension := next.Mode == r.Mode && next.RetainUntil >= r.RetainUntil
	if !r.IsActive(clusterTime) || isExtension || r.Mode == Governance && bypassGovernance {
		return nil
	}
	return newError(CodeAccessDenied, "Object Lock retains the version until %s", time.UnixMilli(r.RetainUntil).UTC().Format(time.RFC3339))
}

// checkNewLock checks the lock that a client asks for.
func (u *update) checkNewLock(lock Lock) error {
	switch {
	case lock == Lock{}:
		return nil
	case u.configuration.Lock == nil:
		return newMissingLockError()
	case lock.Retention.Mode != NoRetention && !lock.Retention.IsActive(u.input.ClusterTime):
		return newError(CodeInvalidArgument, "retain_until=%s is not in the future", time.UnixMilli(lock.Retention.RetainUntil).UTC().Format(time.RFC3339))
	}
	return nil
}

// makeDefaultRetention accepts a nil receiver.
func (c *LockConfiguration) makeDefaultRetention(createdAt time.Time) Retention {
	if c == nil || c.DefaultMode == NoRetention {
		return Retention{}
	}
	return Retention{c.DefaultMode, createdAt.UTC().AddDate(c.DefaultYears, 0, c.DefaultDays).UnixMilli()}
}
