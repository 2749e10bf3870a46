package machine

import "time"

func NewMissingLockError() *Error {
	return NewError(CodeInvalidRequest, "the bucket has no Object Lock configuration")
}

// isActive reports whether r still protects its version at now.
func (r Retention) isActive(now time.Time) bool {
	return r.Mode != NoRetention && now.UnixMilli() < r.RetainUntil
}

func (l Lock) checkRemoval(now time.Time, bypassGovernance bool) error {
	if l.LegalHold == LegalHoldOn {
		return NewError(CodeAccessDenied, "the version is under legal hold")
	}
	return l.Resolve(now).Retention.checkChange(Retention{}, now, bypassGovernance)
}

// checkChange permits any extension. Every other change of an active retention needs a bypass,
// which only governance mode has.
func (r Retention) checkChange(next Retention, now time.Time, bypassGovernance bool) error {
	isExtension := next.Mode == r.Mode && next.RetainUntil >= r.RetainUntil
	if !r.isActive(now) || isExtension || r.Mode == Governance && bypassGovernance {
		return nil
	}
	until := time.UnixMilli(r.RetainUntil)
	return NewError(CodeAccessDenied, "Object Lock retains the version until %s: remaining_time=%v",
		until.UTC().Format(time.RFC3339), until.Sub(now).Round(time.Second))
}

// checkNewLock checks the lock that a client asks for.
func (u *update) checkNewLock(lock Lock) error {
	switch {
	case lock == Lock{}:
		return nil
	case u.configuration.Lock == nil:
		return NewMissingLockError()
	}
	return u.checkNewRetention(lock.Retention)
}

func (u *update) checkNewRetention(retention Retention) error {
	if retention.Mode != NoRetention && !retention.isActive(u.input.ClusterTime) {
		return NewError(CodeInvalidArgument, "retain_until=%s is not in the future", time.UnixMilli(retention.RetainUntil).UTC().Format(time.RFC3339))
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
