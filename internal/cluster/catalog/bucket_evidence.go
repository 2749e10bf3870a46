package catalog

//go:generate go tool msgp -file bucket_evidence.go -io=false -tests=false
//msgp:vartuple BucketEvidence

// BucketEvidence is a change of a bucket that no command undoes. The devices store it, so it outlasts a restore of an older
// catalog. It needs rpc.GateBucketEvidence.
type BucketEvidence struct {
	Bucket BucketID
	// ImportID, unless it is 0, and MarkID identify an import or link that has reached ImportState. Otherwise the bucket has had
	// versioning enabled.
	ImportID, MarkID Revision
	ImportState      ImportState
}

// DescribeImport requires b.Import. A link that a purge order has aborted passes its ID to the next one, but not its MarkID.
func (b *Bucket) DescribeImport() BucketEvidence {
	evidence := BucketEvidence{Bucket: b.ID, ImportID: b.Import.ID, ImportState: b.Import.State}
	if link := b.Import.Link; link != nil {
		evidence.MarkID = link.MarkID
	}
	return evidence
}

// IsMissingFrom reports whether bucket, which may be nil, predates e.
func (e BucketEvidence) IsMissingFrom(bucket *Bucket) bool {
	switch {
	case bucket == nil || bucket.IsFinished():
		return false
	case e.ImportID == 0:
		return bucket.Configurations[VersioningDocument] == nil
	case bucket.Import == nil:
		return false
	}
	held := bucket.DescribeImport()
	return held.ImportID == e.ImportID && held.MarkID == e.MarkID && held.ImportState < e.ImportState
}
