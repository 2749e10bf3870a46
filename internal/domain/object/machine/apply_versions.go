package machine

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ringstore/internal/transport/rpc"
)

// Refusals that tell the issuer what to do before it tries again. No client sees these codes.
const (
	// CodeNeedsPage means that the command lacks the page of its version, or names a replaced page.
	CodeNeedsPage Code = "NeedsPage"
	// CodeNeedsUploadPage is codeNeedsPage for an upload.
	CodeNeedsUploadPage Code = "NeedsUploadPage"
	// CodeNeedsPromotion means that the command would leave no version above the pages.
	CodeNeedsPromotion Code = "NeedsPromotion"
	// CodeNeedsSpill means that the record is full.
	CodeNeedsSpill Code = "NeedsSpill"
)

// location is a version that a command has selected.
type location struct {
	// version is nil if it does not exist.
	version *Descriptor
	// index is in objectValue.Pages if isPaged, and otherwise in objectValue.Versions.
	index   int
	isPaged bool
}

func (u *update) locateVersion(s Selector) (location, error) {
	if index := FindVersionIndex(u.value.Versions, s); index >= 0 {
		return location{version: &u.value.Versions[index], index: index}, nil
	}
	pageIndex, paged := u.value.FindPageIndex(s), u.command.Page
	switch {
	case pageIndex < 0:
		return location{}, nil
	case paged == nil || paged.PageID != u.value.Pages[pageIndex].Blob.ID:
		return location{}, u.newNeedsPageError()
	case paged.Version == nil:
		return location{}, nil
	case paged.Version.MakeSelector() != s || !u.value.Pages[pageIndex].hasIndex(paged.Index):
		return location{}, rpc.Errorf(rpc.CodeInvalid, "command for key=%v carries version_id=%s at index=%d, which it does not select",
			u.input.Key, paged.Version.FormatID(), paged.Index)
	case u.value.Pages[pageIndex].IsRemoved(paged.Index):
		return location{}, nil
	}
	return location{version: paged.Version, index: pageIndex, isPaged: true}, nil
}

// removeFromPage drops the page with its last version.
func (u *update) removeFromPage(pageIndex int, paged *PagedVersion) {
	ref := &u.value.Pages[pageIndex]
	ref.markRemoved(paged.Index, paged.Version.Size)
	ref.ColdClassByteCount -= paged.Version.ColdClassSize()
	if ref.VersionCount == 0 {
		u.retireBlob(ref.Blob)
		u.value.Pages = slices.Delete(u.value.Pages, pageIndex, pageIndex+1)
	}
}

// promoteVersions moves the newest versions of the pages to the record, while isNeeded holds for their size so far.
func (u *update) promoteVersions(isNeeded func(size int) bool) error {
	var candidates []PagedVersion
	if u.command.Promotion != nil {
		candidates = u.command.Promotion.Candidates
	}
	size := 0
	for index := 0; index < len(candidates) && len(u.value.Pages) > 0 && isNeeded(size); index++ {
		candidate, ref := &candidates[index], &u.value.Pages[0]
		if candidate.PageID != ref.Blob.ID || ref.IsRemoved(candidate.Index) {
			continue
		}
		if candidate.Version == nil || !ref.hasIndex(candidate.Index) || ref.countRemainingBefore(candidate.Index) > 0 {
			return rpc.Errorf(rpc.CodeInvalid, "command for key=%v promotes index=%d, which is not the newest", u.input.Key, candidate.Index)
		}
		u.value.Versions, size = append(u.value.Versions, *candidate.Version), size+candidate.Version.Msgsize()
		ref.Newest = candidate.Version.Timestamp - 1
		u.removeFromPage(0, candidate)
	}
	SortVersions(u.value.Versions)
	if !u.value.isPagingValid() {
		return &Error{Code: CodeNeedsPromotion}
	}
	return nil
}

// releaseDescriptor precedes the removal of any descriptor, so no path skips the lock check.
func (u *update) releaseDescriptor(version *Descriptor, bypassGovernance bool) error {
	if err := u.getClock().CheckLock(version, bypassGovernance); err != nil {
		return err
	}
	if u.command.Remove == nil && !u.command.isMirrored() {
		u.retireVersion(version)
	} else {
		u.addToTrash(*version)
	}
	return nil
}

// retireVersion names the blobs of a version that leaves the record.
func (u *update) retireVersion(version *Descriptor) {
	u.retireBlob(version.Blob)
	u.retireUpload(version.Upload)
	u.retireAnchors(&version.Attributes)
	u.retiresUnlisted = u.retiresUnlisted || version.PartCount > 0
}

// removeVersion is the only function that drops a version.
func (u *update) removeVersion(target location, bypassGovernance bool) error {
	if err := u.releaseDescriptor(target.version, bypassGovernance); err != nil {
		return err
	}
	u.noteAffectedVersion(target.version)
	u.noteRemovedSource(target.version)
	if err := u.removeDuplicates(target, bypassGovernance); err != nil {
		return err
	}
	if target.isPaged {
		u.removeFromPage(target.index, u.command.Page)
		return nil
	}
	u.value.Versions = slices.Delete(u.value.Versions, target.index, target.index+1)
	if !u.value.isPagingValid() {
		if err := u.promoteVersions(func(size int) bool { return size < PromotedVersionsSize }); err != nil {
			return err
		}
	}
	if current := u.value.FindCurrent(); current != nil {
		current.NoncurrentSince = 0
	}
	return nil
}

// removeNullVersion removes the null version, if there is one.
func (u *update) removeNullVersion() error {
	index := FindVersionIndex(u.value.Versions, Selector{IsNull: true})
	if index < 0 {
		return nil
	}
	return u.removeVersion(location{version: &u.value.Versions[index], index: index}, false)
}

// addVersion makes version current. Unless versioning is enabled, it replaces the null version.
func (u *update) addVersion(version Descriptor) error {
	// An expiry removes only the version that is due. So its marker gets an ID if the null version is a noncurrent one.
	keepsNullVersion := u.command.Remove != nil && FindVersionIndex(u.value.Versions, Selector{IsNull: true}) > 0
	version.IsNull = u.configuration.Versioning != VersioningEnabled && !keepsNullVersion
	if version.IsNull {
		if err := u.removeNullVersion(); err != nil {
			return err
		}
	} else if u.value.isFull() {
		return &Error{Code: CodeNeedsSpill}
	}
	u.reserveImportGap()
	version.Timestamp, version.Nonce, version.NoncurrentSince = u.issueTimestamp(), u.command.Nonce, 0
	version.ClusterTimeLag = uint32(ConvertTimestamp(version.Timestamp).Sub(u.input.ClusterTime) / time.Second)
	if current := u.value.FindCurrent(); current != nil {
		current.NoncurrentSince = version.Timestamp
	}
	if version.IsNull && u.command.Remove == nil {
		u.value.NullReplacedAt = version.Timestamp
	}
	u.value.Versions = slices.Insert(u.value.Versions, 0, version)
	u.result.ShouldSpill = u.value.shouldSpill()
	return nil
}

func (u *update) putVersion() error {
	if u.command.Put.Import != nil {
		return u.importVersion()
	}
	version, lockedAt := u.command.Put.Version, u.input.ClusterTime
	if version.Upload != nil {
		upload, err := u.closeUpload(*version.Upload)
		if err != nil {
			return err
		}
		version.Attributes = upload.Attributes
		if upload.Attributes.Lock.Retention.Mode != NoRetention {
			lockedAt = upload.findStart()
		}
	} else if err := u.checkNewLock(version.Attributes.Lock); err != nil {
		return err
	}
	// A client may complete the upload of an import.
	version.Attributes.Source = nil
	if err := u.command.Put.Conditions.Check(u.value.FindCurrent()); err != nil {
		return err
	}
	if err := cmp.Or(u.checkReservedID(u.command.Put.Reserved), u.command.Put.Source.check(u)); err != nil {
		return err
	}
	previousTimestamp := u.value.LastTimestamp
	if err := u.addVersion(version); err != nil {
		return err
	}
	added := u.value.FindCurrent()
	if retention := &added.Attributes.Lock.Retention; retention.Mode == NoRetention && !added.IsDeleteMarker {
		*retention = u.configuration.Lock.makeDefaultRetention(ConvertTimestamp(added.Timestamp))
	}
	u.assignReservedID(added, u.command.Put.Reserved, previousTimestamp)
	added.startLockBy(lockedAt)
	if link := u.configuration.Link; link != nil {
		u.openImportMark().QueuedFor = link.CreatedAt
	}
	if !added.IsNull {
		u.result.VersionID = added.FormatID()
	}
	return nil
}

// deleteVersion changes the record even if the version is missing: a DELETE always writes.
func (u *update) deleteVersion() error {
	request := u.command.Delete
	if request.Mirror != nil {
		return u.mirrorDeletion()
	}
	target, err := u.locateVersion(request.Selector)
	if err != nil {
		return err
	}
	if target.version != nil {
		if err := request.Conditions.Check(target.version); err != nil {
			return err
		}
	} else if request.Selector == (Selector{}) && request.Conditions.IfMatch != "" {
		return CheckReadable(nil, request.Selector)
	}
	absenceErr := u.checkAbsentDeletion(request)
	u.noteClientDeletion(request, target.version != nil)
	u.noteNullDeletion(request.Selector)
	// A marker lets the version that it hides expire. Other markers have no bound, and could use up the reserve.
	hidesVersion := target.version != nil && !target.version.IsDeleteMarker
	nullIndex := FindVersionIndex(u.value.Versions, Selector{IsNull: true})
	removesNullVersion := u.configuration.Versioning == VersioningSuspended && nullIndex >= 0 && !u.value.Versions[nullIndex].IsDeleteMarker
	u.freesSpace = request.Selector != Selector{} || u.configuration.Versioning == Unversioned || hidesVersion || removesNullVersion
	switch {
	// Without a marker, a restore of the trash would undo this DELETE.
	case request.Selector == Selector{} && (target.version != nil || request.Conditions.isEmpty() || u.value.HasTrash()):
		return u.deleteCurrent()
	case target.version == nil:
		u.noteAbsentDeletion(request)
		return absenceErr
	}
	u.result.VersionID, u.result.IsDeleteMarker = target.version.FormatID(), target.version.IsDeleteMarker
	return u.removeVersion(target, request.BypassGovernance)
}

func (u *update) deletePagedVersions() error {
	for index := range u.command.DeletePaged {
		deletion := &u.command.DeletePaged[index]
		u.command.Delete, u.command.Page = &deletion.Delete, &deletion.Page
		if err := u.deleteVersion(); err != nil {
			return err
		}
	}
	return nil
}

// deleteCurrent is a DELETE without a version ID.
func (u *update) deleteCurrent() error {
	if u.configuration.Versioning == Unversioned {
		return u.removeNullVersion()
	}
	if err := u.addVersion(Descriptor{IsDeleteMarker: true}); err != nil {
		return err
	}
	u.result.VersionID, u.result.IsDeleteMarker = u.value.FindCurrent().FormatID(), true
	u.hasAddedMarker = true
	return nil
}

func (u *update) editVersion() error {
	edit := u.command.Edit
	if edit.Merge != 0 && edit.Import == nil {
		return rpc.Errorf(rpc.CodeInvalid, "the edit of key=%v has merge_mode=%d without an import", u.input.Key, edit.Merge)
	}
	target, err := u.locateVersion(edit.Selector)
	if err != nil {
		return err
	}
	if err := cmp.Or(u.checkLockEdit(target.version), CheckReadable(target.version, edit.Selector)); err != nil {
		return err
	}
	if edit.Import != nil {
		if err := u.checkImportedEdit(edit.Import, target.version); err != nil {
			return err
		}
	}
	if edit.Authorized != nil && !edit.Authorized.grantsSameAccess(&target.version.Attributes) {
		return NewError(CodeSlowDown, "the tags or the ACL of the version changed during the request")
	}
	if edit.SetsRetention {
		now := u.getClock().GetLockTime(target.version)
		current := target.version.Attributes.Lock.Resolve(now).Retention
		if err := current.checkChange(edit.Attributes.Lock.Retention, now, edit.BypassGovernance); err != nil {
			return err
		}
	}
	lock, requested := target.version.Attributes.Lock, edit.Attributes.Lock
	u.releasesLock = lock.LegalHold == LegalHoldOn && requested.LegalHold == LegalHoldOff ||
		edit.SetsRetention && lock.Retention.Mode != NoRetention && requested.Retention.Mode == NoRetention
	u.result.VersionID = u.configuration.FormatVisibleID(target.version)
	u.noteAffectedVersion(target.version)
	u.notePendingEdit(target.version)
	if target.isPaged {
		if err := u.checkPagedLockStart(target.version); err != nil {
			return err
		}
		u.retireBlob(u.value.Pages[target.index].Blob)
		u.value.Pages[target.index].Blob = u.command.Page.Replacement
	} else {
		edit.ApplyTo(&target.version.Attributes)
		if edit.startsLock() {
			target.version.startLockBy(u.input.ClusterTime)
		}
	}
	return nil
}

func (e *EditCommand) ApplyTo(attributes *Attributes) {
	if e.Merge != 0 {
		e.mergeInto(attributes)
		return
	}
	if e.ReplacesACL {
		attributes.ACL = e.Attributes.ACL
	} else if e.Import == nil && attributes.Source != nil {
		attributes.Source = attributes.Source.recordClientEdit(e.EditedFields)
	}
	if e.ReplacesTags {
		attributes.Tags = e.Attributes.Tags
	}
	if e.SetsRetention {
		attributes.Lock.setRetention(e.Attributes.Lock.Retention, e.BypassGovernance)
	}
	if e.Attributes.Lock.LegalHold != LegalHoldUnset {
		attributes.Lock.LegalHold = e.Attributes.Lock.LegalHold
	}
}

// exchangePages drops the replaced pages of request from pages, and appends its added page.
func (u *update) exchangePages(pages *[]PageRef, request *RepageCommand) error {
	sourceCount, destinationCount := len(request.Spilled), 0
	for _, id := range request.Replaced {
		index := slices.IndexFunc(*pages, func(ref PageRef) bool { return ref.Blob.ID == id })
		if index < 0 {
			return &Error{Code: CodeNeedsPage}
		}
		sourceCount += (*pages)[index].VersionCount
		u.retireBlob((*pages)[index].Blob)
		*pages = slices.Delete(*pages, index, index+1)
	}
	if request.Added != nil {
		destinationCount += request.Added.VersionCount
		*pages = append(*pages, *request.Added)
	}
	for _, ref := range request.Following {
		destinationCount, *pages = destinationCount+ref.VersionCount, append(*pages, ref)
	}
	switch {
	case sourceCount < destinationCount && len(request.Replaced) > 0:
		// A version of a replaced page has been removed since the issuer read it.
		return &Error{Code: CodeNeedsPage}
	case sourceCount != destinationCount:
		return rpc.Errorf(rpc.CodeInvalid, "command for key=%v takes %d versions and stores %d", u.input.Key, sourceCount, destinationCount)
	case len(*pages) > MaxPageCount:
		return NewError(CodeInvalidRequest, "the key has reached its limit of %d pages of versions", MaxPageCount)
	}
	return nil
}

// dropSpilled removes spilled from versions, and reports whether each was there unchanged.
func dropSpilled(versions *[]Descriptor, spilled []Descriptor) bool {
	for _, expected := range spilled {
		index := slices.IndexFunc(*versions, func(version Descriptor) bool {
			return version.Timestamp == expected.Timestamp && bytes.Equal(Encode(&version), Encode(&expected))
		})
		if index < 0 {
			return false
		}
		*versions = slices.Delete(*versions, index, index+1)
	}
	return true
}

// movePagedVersions succeeds only if every page and version that the issuer read is unchanged.
func (u *update) movePagedVersions() error {
	request, value := u.command.Repage, &u.value
	conflict := &Error{Code: CodeNeedsPage}
	if err := u.exchangePages(&value.Pages, request); err != nil {
		return err
	}
	// The current version and the null version stay in the record.
	isPinned := func(version Descriptor) bool { return version.IsNull || version.NoncurrentSince == 0 }
	if slices.ContainsFunc(request.Spilled, isPinned) || !dropSpilled(&value.Versions, request.Spilled) {
		return conflict
	}
	slices.SortFunc(value.Pages, func(a, b PageRef) int { return cmp.Compare(b.Newest, a.Newest) })
	if !value.isPagingValid() {
		return conflict
	}
	return nil
}
