package catalog

// The names of the lifecycle rules and of the versioning state in Bucket.Configurations.
const (
	LifecycleDocument  = "lifecycle"
	VersioningDocument = "versioning"
	// LockDocument implies enabled versioning.
	LockDocument = "object-lock"
)

// GetUnconfirmed returns the zero value for a confirmed bucket.
func (b *Bucket) GetUnconfirmed() UnconfirmedOrders {
	if b.Unconfirmed == nil {
		return UnconfirmedOrders{}
	}
	return *b.Unconfirmed
}

// IsTrashRetained reports whether the trash of b awaits a confirmation. The lost controllers may have had a longer
// retention, or a tripped breaker. A purge order of such a bucket has followed the restore.
func (b *Bucket) IsTrashRetained() bool { return b.Unconfirmed != nil && b.State != BucketPurging }

// KeepsImportMarks reports whether an import may still write to b. Marks in a bucket without an Import are those of one that a restore
// has lost, and that an administrator may repeat before the confirmation.
func (b *Bucket) KeepsImportMarks() bool {
	return b.Import.IsOpen() || b.Import == nil && b.IsTrashRetained()
}
