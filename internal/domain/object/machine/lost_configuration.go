package machine

import "slices"

// A restore of the controllers can lose the versioning and the Object Lock of a bucket. A record that proves either overrides the catalog.

// InferVersioning returns the versioning state of the key of v, in a bucket with configuration c.
func (v *Value) InferVersioning(c *Configuration) Versioning {
	hasID := func(version Descriptor) bool { return !version.IsNull }
	// Nothing shows whether a restored suspension had ended, so it replaces no null version.
	if c.Versioning == VersioningSuspended && c.isVersioningUnconfirmed ||
		c.Versioning == Unversioned && (len(v.Pages) > 0 || slices.ContainsFunc(v.Versions, hasID) || slices.ContainsFunc(v.Trash, hasID)) {
		return VersioningEnabled
	}
	return c.Versioning
}

// checkLockEdit applies to an Edit of version, which may be nil.
func (u *update) checkLockEdit(version *Descriptor) error {
	edit := u.command.Edit
	hasLock := u.configuration.Lock != nil || version != nil && version.Attributes.Lock != Lock{}
	switch {
	case !hasLock && (edit.SetsRetention || edit.Attributes.Lock != Lock{}):
		return NewMissingLockError()
	case edit.Import != nil:
		// An imported retention may have ended.
		return nil
	}
	return u.checkNewRetention(edit.Attributes.Lock.Retention)
}
