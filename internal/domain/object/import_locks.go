package object

// CheckDeletionLock anticipates the CodeAccessDenied of MirrorDeletion with the same arguments.
func (k *KeyImport) CheckDeletionLock(id VersionID, deletedAt int64) error {
	if k.FindDeletionTarget(id, deletedAt) == nil {
		return nil
	}
	return k.request.readClock().CheckLock(k.findDeletedVersion(id), false)
}
