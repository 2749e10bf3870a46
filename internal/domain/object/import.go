package object

import (
	"cmp"
	"io"
	"math"
	"slices"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

// The refusals of a KeyImport.
const (
	CodeImportConflict = machine.CodeImportConflict
	CodeImportDeleted  = machine.CodeImportDeleted
	CodeImportFenced   = machine.CodeImportFenced
	CodeImportStale    = machine.CodeImportStale
)

// SourceVersion is a version or delete marker as another store lists it.
type SourceVersion = machine.SourceVersion

// SourceContents is what another store returns for a version.
type SourceContents struct {
	Attributes Attributes
	// LockTime is the time against which the store has just checked the retention, or zero if it is unknown.
	LockTime time.Time
	// HasConfirmedTags means that the store is the other site of a link, and that this site has received each change of the tags there.
	HasConfirmedTags bool
	// HasConfirmedLock means the same for the releases of its legal hold.
	HasConfirmedLock bool
	// AgeOffset is the Info.AgeOffset of a version that the store has imported itself.
	AgeOffset uint32
	// Checksum is zero if the store has none.
	Checksum checksum.Value
	// PartSizes is nil for a version that is stored as one blob. Otherwise its sum is the size of the version.
	PartSizes []int64
	// PartAlgorithms is nil unless the checksum of some part has another algorithm than Checksum. It then has one for each part, or None.
	PartAlgorithms []checksum.Algorithm
	// IsETagOpaque means that the ETag need not follow from the MD5 of the bytes, or of the parts.
	IsETagOpaque bool
	// RequiredEncryption is ModeNone, ModeCluster for any encryption, or ModeService.
	RequiredEncryption encryption.Mode
	// OpenRange is called once for each part that is missing, concurrently, or once for the whole version.
	OpenRange func(offset, length int64) (io.ReadCloser, error)
}

// KeyImport writes versions with given identities to one key. Each write is refused unless its run is current and no other
// import has changed the key since OpenImport. It is not safe for concurrent use.
type KeyImport struct {
	request   objectRequest
	condition machine.ImportCondition
	// hasMasterKey is that of the runAuthorizer.
	hasMasterKey bool
	// value is as OpenImport has read it.
	value machine.Value
	// imported holds the imported versions of the key, or all in a replicated bucket, by their source digest.
	imported map[uint64]*machine.Descriptor
	// versions holds all versions of the key, oldest first.
	versions []*machine.Descriptor
	// hasAddedNoncurrent means that PutVersion has stored a version below another.
	hasAddedNoncurrent bool
}

// runAuthorizer makes the writes of a run subject to restricting changes of the bucket, like those of a client.
type runAuthorizer struct {
	bucket catalog.BucketID
	run    catalog.Revision
	// encryption is the result of selectEncryption with which the writes are prepared.
	encryption       Encryption
	selectEncryption func(*catalog.Bucket) Encryption
	// hasMasterKey is false if the writes may be prepared as plaintext.
	hasMasterKey bool
	// sender is nil unless the writes are the request of another site.
	sender register.Authorizer
}

func (a *runAuthorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	bucket := m.FindBucket(a.bucket)
	if bucket == nil || !bucket.Import.PermitsRun(a.run) {
		return catalog.Access{}, machine.NewError(CodeImportFenced, "run=%d of bucket_id=%d has ended", a.run, a.bucket)
	}
	if a.selectEncryption(bucket) != a.encryption {
		return catalog.Access{}, machine.NewError(CodeImportStale, "the default encryption of bucket_id=%d has changed", a.bucket)
	}
	if !a.hasMasterKey && m.MasterKey != 0 {
		return catalog.Access{}, machine.NewError(CodeImportStale, "encryption was enabled during the transfer")
	}
	if a.sender != nil {
		return a.sender.Authorize(m)
	}
	return m.MakeAccess(bucket.Tenant), nil
}

// OpenImport reads all versions of target for the catalog.Import.Run run. target.Authorizer may be nil. Only a node may write.
// A write fails with CodeImportStale unless selectEncryption still returns target.Encryption for the bucket.
func (s *Service) OpenImport(target Target, run catalog.Revision, selectEncryption func(*catalog.Bucket) Encryption) (*KeyImport, error) {
	hasMasterKey := s.maps.Current().MasterKey != 0
	target.Authorizer = &runAuthorizer{target.Bucket, run, target.Encryption, selectEncryption, hasMasterKey, target.Authorizer}
	h, err := s.openTarget(target)
	if err != nil {
		return nil, err
	}
	k := &KeyImport{request: h, hasMasterKey: hasMasterKey, condition: machine.ImportCondition{Run: run}, imported: map[uint64]*machine.Descriptor{}}
	if k.value, err = h.readValue(); err != nil {
		return nil, err
	}
	if err := h.interpretMark(&k.value); err != nil {
		return nil, err
	}
	if mark := k.value.ImportMark; mark != nil {
		k.condition.Sequence = mark.Sequence
	}
	versions, err := h.readAllVersions(k.value.Versions, k.value.Pages)
	machine.SortVersions(versions)
	for index := range slices.Backward(versions) {
		k.addDescriptor(&versions[index])
	}
	return k, err
}

// interpretMark drops a void mark of value, and adds the causes that an earlier release has recorded only in the trash.
func (h *objectRequest) interpretMark(value *machine.Value) error {
	value.DropVoidMark(h.configuration.Link)
	if h.configuration.Link == nil || !value.HasUnknownRemovals() {
		return nil
	}
	trash, err := h.readAllVersions(value.Trash, value.TrashPages)
	value.ClassifyExpiries(trash)
	return err
}

// searchVersions returns the index in k.versions of the first version from timestamp on.
func (k *KeyImport) searchVersions(timestamp int64) int {
	index, _ := slices.BinarySearchFunc(k.versions, timestamp, func(version *machine.Descriptor, timestamp int64) int {
		return cmp.Compare(version.Timestamp, timestamp)
	})
	return index
}

func (k *KeyImport) addDescriptor(version *machine.Descriptor) {
	k.versions = slices.Insert(k.versions, k.searchVersions(version.Timestamp), version)
	if version.Attributes.Source != nil || k.request.configuration.Link != nil {
		k.imported[version.ComputeSourceDigest()] = version
	}
}

// removeDescriptor accepts a nil version.
func (k *KeyImport) removeDescriptor(version *machine.Descriptor) {
	if index := slices.Index(k.versions, version); index >= 0 {
		k.versions = slices.Delete(k.versions, index, index+1)
		delete(k.imported, version.ComputeSourceDigest())
	}
}

// findNullDescriptor returns nil if the key has no null version.
func (k *KeyImport) findNullDescriptor() *machine.Descriptor {
	if index := slices.IndexFunc(k.versions, func(version *machine.Descriptor) bool { return version.IsNull }); index >= 0 {
		return k.versions[index]
	}
	return nil
}

// checkSourceIsRemoved refuses the DELETE of id, an ID of another store that the key lacks, unless it repeats an earlier one.
// No command can add such an ID to the mark, so a later run would import the version.
func (h *objectRequest) checkSourceIsRemoved(id VersionID) error {
	value, err := h.readValue()
	value.DropVoidMark(h.configuration.Link)
	if err == nil && !value.HasRemovedSource(id) {
		return machine.NewError(CodeInvalidBucketState, "version_id=%.140q is absent, and may still arrive by an import or from another site", id)
	}
	return err
}

func (k *KeyImport) findDescriptor(version SourceVersion) *machine.Descriptor {
	return k.imported[new(version.MakeDescriptor()).ComputeSourceDigest()]
}

// FindVersion returns nil unless the key holds version.
func (k *KeyImport) FindVersion(version SourceVersion) *Info {
	if stored := k.findDescriptor(version); stored != nil {
		return new(stored.MakeInfo())
	}
	return nil
}

// ListOtherVersions returns the imported versions of the key that are not among listed, in order of ID.
func (k *KeyImport) ListOtherVersions(listed []SourceVersion) (ids []VersionID) {
	isListed := map[VersionID]bool{}
	for _, version := range listed {
		// A null delete marker means that the source has deleted the null version.
		isListed[version.ID] = version.ID != NullVersion || !version.IsDeleteMarker || k.findDescriptor(version) != nil
	}
	for _, stored := range k.imported {
		if id := stored.FormatID(); !isListed[id] {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// PendingVersion is a version whose position in its key is decided.
type PendingVersion struct {
	descriptor machine.Descriptor
	listed     SourceVersion
	// condition lacks the Run and the Sequence.
	condition machine.ImportCondition
	// editedCopy, unless it is nil, is a copy in the trash with whose tags the version returns.
	editedCopy *machine.Descriptor
}

// PutVersion stores pending after it has verified the size, the ETag and the checksum. contents is nil for a delete marker.
func (k *KeyImport) PutVersion(pending PendingVersion, contents *SourceContents) (err error) {
	pending.condition.Run, pending.condition.Sequence = k.condition.Run, k.condition.Sequence
	h, put := &k.request, &machine.PutCommand{Version: pending.descriptor, Import: &pending.condition}
	if put.Version.IsNull && len(k.value.Pages) > 0 {
		if err := h.splitPageAt(put.Version.Timestamp); err != nil {
			return err
		}
	}
	if contents != nil {
		source := put.Version.Attributes.Source
		put.Version.Attributes = contents.Attributes
		put.Version.Attributes.Source = source
		// The offset that the source applies to the version adds to that of the source's own clock.
		put.Version.AgeOffset += min(contents.AgeOffset, math.MaxUint32-put.Version.AgeOffset)
		put.Version.Attributes.Lock = k.convertLock(&put.Version, contents)
		if pending.editedCopy != nil {
			put.Version.Attributes.Tags = pending.editedCopy.Attributes.Tags
			source.IsEdited, source.EditedFields = true, machine.EditedTags
		}
		err = cmp.Or(k.checkEncryption(contents.RequiredEncryption), put.Version.Attributes.Validate())
	}
	switch {
	case err != nil:
	case pending.listed.IsExpiry && h.bucket.Import.IsAdopting():
		return k.declineMarker(pending.listed)
	case contents == nil:
		_, err = h.commitWithPaging(&mutation{key: h.key, command: machine.Command{Put: put}})
	case contents.PartSizes != nil:
		err = k.putParts(put, pending.listed, contents)
	default:
		err = k.putBlob(put, pending.listed, contents)
	}
	if err == nil {
		k.condition.Sequence++
		if put.Version.IsNull {
			k.removeDescriptor(k.findNullDescriptor())
		}
		k.addDescriptor(&put.Version)
		k.hasAddedNoncurrent = k.hasAddedNoncurrent || k.versions[len(k.versions)-1] != &put.Version
	}
	return err
}

func (k *KeyImport) putBlob(put *machine.PutCommand, listed SourceVersion, contents *SourceContents) error {
	body, err := contents.OpenRange(0, listed.Size)
	if err != nil {
		return err
	}
	defer body.Close()
	payload := Payload{Reader: body, Size: listed.Size, Checksum: contents.Checksum}
	payload.Checksum.Algorithm = cmp.Or(payload.Checksum.Algorithm, DefaultChecksumAlgorithm)
	if digest := parsePartETag(listed.ETag); !contents.IsETagOpaque {
		payload.MD5, put.Version.Attributes.Source.ETag = digest[:], ""
	}
	_, err = k.request.putVersion(put, &payload)
	return err
}

// MatchesListing reports whether info, a result of FindVersion, has the date, the size and the ETag of version.
func MatchesListing(info *Info, version SourceVersion) bool {
	return info.IsDeleteMarker == version.IsDeleteMarker && info.Size == version.Size && info.ETag == version.ETag &&
		info.LastModified.UnixMilli() == version.ModifiedAt
}
