package catalog

//go:generate go tool msgp -file bucket_evidence.go -io=false -tests=false
//msgp:vartuple BucketEvidence DroppedVersioning

// BucketEvidence is a change of a bucket that no command undoes. The devices store it, so it outlasts a restore of an older
// catalog. It needs rpc.GateBucketEvidence.
type BucketEvidence struct {
	Bucket BucketID
	// ImportID, unless it is 0, and MarkID identify an import or link that has reached ImportState. Without it and IsFinished, the
	// bucket has had versioning enabled.
	ImportID, MarkID Revision
	ImportState      ImportState
	// IsFinished means that copies were removed because the bucket was deleted or purged.
	IsFinished bool
}

// DroppedVersioning is the VersioningDocument with which a dropped bucket returns to the catalog. It needs rpc.GateBucketEvidence.
type DroppedVersioning struct {
	Bucket   BucketID
	Document []byte
}

// DescribeImport requires b.Import. A link that a purge order has aborted passes its ID to the next one, but not its MarkID.
func (b *Bucket) DescribeImport() BucketEvidence {
	evidence := BucketEvidence{Bucket: b.ID, ImportID: b.Import.ID, ImportState: b.Import.State}
	if link := b.Import.Link; link != nil {
		evidence.MarkID = link.MarkID
	}
	return evidence
}

// IsObsolete reports whether m has returned the finished bucket of e to its clients, as a restore of an earlier backup does.
func (e BucketEvidence) IsObsolete(m *Map) bool {
	bucket := m.FindBucket(e.Bucket)
	return e.IsFinished && bucket != nil && !bucket.IsFinished()
}

// IsMissingFromMap is IsMissingFrom for every kind of evidence.
func (e BucketEvidence) IsMissingFromMap(m *Map) bool {
	if e.IsFinished {
		return m.IsBucketDropped(e.Bucket) && !m.IsDroppedBucketFinished(e.Bucket)
	}
	if e.ImportID == 0 && m.IsBucketDropped(e.Bucket) {
		return m.FindDroppedVersioning(e.Bucket) == nil
	}
	return e.IsMissingFrom(m.FindBucket(e.Bucket))
}

// IsMissingFrom reports whether bucket, which may be nil, predates e.
func (e BucketEvidence) IsMissingFrom(bucket *Bucket) bool {
	switch {
	case e.IsFinished || bucket == nil || bucket.IsFinished():
		return false
	case e.ImportID == 0:
		return bucket.Configurations[VersioningDocument] == nil && bucket.Configurations[LockDocument] == nil
	case bucket.Import == nil:
		return false
	}
	held := bucket.DescribeImport()
	return held.ImportID == e.ImportID && held.MarkID == e.MarkID && held.ImportState < e.ImportState
}
