package catalog

import "fmt"

//go:generate go tool msgp -file import.go -io=false -tests=false

// ImportState is the stage of an Import. The values are part of the disk format.
type ImportState uint8

// The import states. Only an open import accepts versions, and no other state leads back to it.
const (
	// ImportOpen makes the bucket remember what its clients delete, and suspends its lifecycle rules.
	ImportOpen ImportState = iota
	// ImportAborted follows a purge order, which discards that memory. The lifecycle rules stay suspended.
	ImportAborted
	// ImportFinished means that an administrator has ended the import.
	ImportFinished
)

// Import is the source from which a bucket receives versions with their identities. It needs rpc.GateImport.
type Import struct {
	State ImportState
	// ID is the revision that opened the import.
	ID Revision
	// Run is the revision that started the latest pass over the source. A write of any other run is refused.
	Run Revision
	// IsPaused refuses the writes of Run too.
	IsPaused bool
	// IsDryRun means that Run only compares the buckets.
	IsDryRun bool
	// Concurrency is the number of keys that the cluster transfers at a time.
	Concurrency int
	// Endpoint and SourceBucket are for display. SourceBucket never changes.
	Endpoint, SourceBucket string
	// Credential is like Target.Credential. It is nil unless the import is open.
	Credential *AccessKey
	// Link is nil unless the source is the other site of a replicated bucket.
	Link *Link `msg:",omitempty"`
}

// Link pairs a bucket with one of another cluster, whose Import names this bucket in turn. It needs rpc.GateReplication.
type Link struct {
	// ID is random, and equal at both sites.
	ID string
	// CreatedAt is the cluster time, in Unix milliseconds, since which the link has had ID.
	CreatedAt int64
	// Target queues the changes for the other site.
	Target TargetID
	// TimestampParity, 0 or 1, differs between the sites, so that they never give two versions of a key one timestamp.
	TimestampParity int64
	// IsPrimary means that clients may write.
	IsPrimary bool
	// MarkID is the revision since which the link has had ID. It is 0 for a link from before rpc.GateSiteHistories.
	MarkID Revision `msg:",omitempty"`
	// BeganAsReplica means that the bucket had no version at CreatedAt. It needs rpc.GateSiteHistories.
	BeganAsReplica bool `msg:",omitempty"`
	// TrippedAt is the result of Map.FindTripTime at the failover that has made this site the primary.
	// It needs rpc.GateSiteHistories.
	TrippedAt int64 `msg:",omitempty"`
}

// HasFailedOverDuringTrip reports whether bucket has become the primary while a breaker was tripped that still is. That may be
// the operator's answer to unintended deletes at the other site.
func (m *Map) HasFailedOverDuringTrip(bucket *Bucket) bool {
	link := bucket.Import.FindLink()
	return link != nil && link.IsPrimary && link.TrippedAt != 0 && link.TrippedAt == m.FindTripTime(bucket)
}

// IsTrashUnordered reports whether a version that was trashed at trashedAt, in Unix milliseconds of cluster time, belongs to the contents
// that the bucket had before l. Nothing relates its position to those of the versions that have arrived since. It accepts a nil l.
func (l *Link) IsTrashUnordered(trashedAt int64) bool {
	return l != nil && l.BeganAsReplica && trashedAt <= l.CreatedAt
}

// FormatBucketIdentity distinguishes a bucket from those of all clusters.
func (m *Map) FormatBucketIdentity(id BucketID) string {
	return fmt.Sprintf("ringstore/%v/%d", m.ClusterID, id)
}

// FindLink returns nil unless i, which may be nil, is open and has a Link.
func (i *Import) FindLink() *Link {
	if !i.IsOpen() {
		return nil
	}
	return i.Link
}

// IsReplica reports whether only the other site creates versions. It accepts a nil i.
func (i *Import) IsReplica() bool { return i.FindLink() != nil && !i.Link.IsPrimary }

// IsAdopting reports whether a primary accepts the changes of the other site, in a failback. It accepts a nil i.
func (i *Import) IsAdopting() bool {
	return i.FindLink() != nil && i.Link.IsPrimary && i.AcceptsWrites()
}

// AcceptsWrites reports whether the current run may change the bucket. A replica keeps following its primary during a comparison.
func (i *Import) AcceptsWrites() bool {
	return i.IsOpen() && !i.IsPaused && (!i.IsDryRun || i.IsReplica())
}

// IsOpen accepts a nil i.
func (i *Import) IsOpen() bool { return i != nil && i.State == ImportOpen }

// PermitsRun reports whether run is the current one and may proceed. It accepts a nil i.
func (i *Import) PermitsRun(run Revision) bool { return i.IsOpen() && !i.IsPaused && i.Run == run }

// SuspendsLifecycle accepts a nil i. An adoption can change which version is current, so no rule applies before it has ended.
func (i *Import) SuspendsLifecycle() bool {
	return i != nil && i.State != ImportFinished && (i.Link == nil || !i.Link.IsPrimary || i.IsAdopting())
}

// WithCredential returns a copy of i that has credential.
func (i *Import) WithCredential(credential *AccessKey) *Import {
	updated := *i
	updated.Credential = credential
	return &updated
}

// WithImport returns a copy of b that has updated as its Import.
func (b *Bucket) WithImport(updated *Import) *Bucket {
	bucket := *b
	bucket.Import = updated
	return &bucket
}

func omitImportCredentials(buckets []*Bucket) (redacted []*Bucket) {
	for _, bucket := range buckets {
		if bucket.Import.IsOpen() {
			bucket = bucket.WithImport(bucket.Import.WithCredential(nil))
		}
		redacted = append(redacted, bucket)
	}
	return redacted
}
