package object

import (
	"cmp"
	"slices"

	"ringstore/internal/domain/object/machine"
)

// Delete removes a version or adds a delete marker. A missing key or version is a success.
func (s *Service) Delete(input DeleteInput) (DeleteOutput, error) {
	h, m, err := s.prepareDeletion(&input)
	if err != nil {
		return DeleteOutput{}, err
	}
	applied, err := h.commitWithPaging(&m)
	if err != nil {
		return DeleteOutput{}, err
	}
	return input.makeOutput(applied), nil
}

func (s *Service) prepareDeletion(input *DeleteInput) (objectRequest, mutation, error) {
	request := &machine.DeleteCommand{Conditions: input.Conditions, BypassGovernance: input.BypassGovernance}
	return s.prepareModification(input.Target, input.VersionID, machine.Command{Delete: request}, &request.Selector)
}

func (input *DeleteInput) makeOutput(applied machine.Result) DeleteOutput {
	return DeleteOutput{cmp.Or(applied.VersionID, input.VersionID), applied.IsDeleteMarker}
}

// modifyVersion applies the result of prepareModification.
func (s *Service) modifyVersion(target Target, id VersionID, c machine.Command, selected *machine.Selector) (machine.Result, error) {
	h, m, err := s.prepareModification(target, id, c, selected)
	if err != nil {
		return machine.Result{}, err
	}
	return h.commitWithPaging(&m)
}

// prepareModification sets selected, which points into c, from id.
func (s *Service) prepareModification(
	target Target, id VersionID, c machine.Command, selected *machine.Selector,
) (h objectRequest, m mutation, err error) {
	if h, err = s.openTarget(target); err != nil {
		return h, m, err
	}
	if *selected, err = h.parseVersionID(id); err != nil {
		return h, m, err
	}
	if selected.Timestamp != 0 {
		c.RequestedID = id
	}
	if c.Delete != nil && *selected == absentSelector && h.bucket.Import.IsOpen() {
		err = h.checkSourceIsRemoved(id)
	}
	return h, mutation{key: h.key, command: c}, err
}

func (s *Service) editVersion(target Target, id VersionID, edit *machine.EditCommand) (VersionID, error) {
	if err := edit.Attributes.Validate(); err != nil {
		return "", err
	}
	edit.EditedFields = machine.EditedLock
	if edit.ReplacesTags {
		edit.EditedFields = machine.EditedTags
	}
	if findVersionAuthorizer(target.Authorizer) != nil {
		_, version, err := s.openVersion(target, id)
		if err != nil {
			return "", err
		}
		edit.Authorized = &Attributes{Tags: version.Attributes.Tags, ACL: version.Attributes.ACL}
	}
	applied, err := s.modifyVersion(target, id, machine.Command{Edit: edit}, &edit.Selector)
	return applied.VersionID, err
}

// PutTags replaces the tags of a version and returns its ID. Empty tags is DeleteObjectTagging.
func (s *Service) PutTags(target Target, versionID VersionID, tags []Tag) (VersionID, error) {
	return s.editVersion(target, versionID, &machine.EditCommand{ReplacesTags: true, Attributes: Attributes{Tags: tags}})
}

// PutACL replaces the ACL of a version and returns its ID.
func (s *Service) PutACL(target Target, versionID VersionID, acl []byte) (VersionID, error) {
	return s.editVersion(target, versionID, &machine.EditCommand{ReplacesACL: true, Attributes: Attributes{ACL: acl}})
}

// PutRetention replaces the retention of a version.
func (s *Service) PutRetention(target Target, versionID VersionID, retention Retention, bypassGovernance bool) error {
	edit := &machine.EditCommand{SetsRetention: true, BypassGovernance: bypassGovernance, Attributes: Attributes{Lock: Lock{Retention: retention}}}
	_, err := s.editVersion(target, versionID, edit)
	return err
}

// PutLegalHold sets or clears the legal hold of a version.
func (s *Service) PutLegalHold(target Target, versionID VersionID, isOn bool) error {
	status := LegalHoldOff
	if isOn {
		status = LegalHoldOn
	}
	_, err := s.editVersion(target, versionID, &machine.EditCommand{Attributes: Attributes{Lock: Lock{LegalHold: status}}})
	return err
}

func (s *Service) readLock(target Target, id VersionID) (Lock, error) {
	h, version, err := s.openVersion(target, id)
	if err != nil {
		return Lock{}, err
	}
	if h.findLatestConfiguration().Lock == nil && version.Attributes.Lock == (Lock{}) {
		return Lock{}, machine.NewMissingLockError()
	}
	return version.Attributes.Lock.Resolve(h.readClock().GetLockTime(version)), nil
}

// GetRetention returns the retention of a version.
func (s *Service) GetRetention(target Target, versionID VersionID) (Retention, error) {
	lock, err := s.readLock(target, versionID)
	if err == nil && lock.Retention.Mode == NoRetention {
		err = machine.NewError(CodeNoSuchObjectLockConfiguration, "the version has no retention")
	}
	return lock.Retention, err
}

// GetLegalHold reports whether a version is under legal hold.
func (s *Service) GetLegalHold(target Target, versionID VersionID) (bool, error) {
	lock, err := s.readLock(target, versionID)
	if err == nil && lock.LegalHold == LegalHoldUnset {
		err = machine.NewError(CodeNoSuchObjectLockConfiguration, "the version has no legal hold status")
	}
	return lock.LegalHold == LegalHoldOn, err
}

// ListVersions returns at most maxCount versions of one key that are older than marker, or from the
// newest on if marker is "". It refuses NullVersion as the marker of a key that has only other versions.
func (s *Service) ListVersions(target Target, marker VersionID, maxCount int) (VersionList, error) {
	return s.listVersions(target, marker, maxCount, true)
}

// ListBareVersions is ListVersions without the Attributes, which can occupy 20 KiB for each version.
func (s *Service) ListBareVersions(target Target, marker VersionID, maxCount int) (VersionList, error) {
	return s.listVersions(target, marker, maxCount, false)
}

func (s *Service) listVersions(target Target, marker VersionID, maxCount int, withAttributes bool) (VersionList, error) {
	h, err := s.openTarget(target)
	if err != nil {
		return VersionList{}, err
	}
	start, err := h.parseVersionID(marker)
	if err != nil {
		return VersionList{}, err
	}
	if _, err := machine.ParseVersionID(marker); err != nil && start == absentSelector {
		return VersionList{}, machine.NewError(CodeInvalidArgument,
			"version-id-marker=%.64q names no version of the key; send the NextVersionIdMarker of a listing", marker)
	}
	value, err := h.readValue()
	if err == nil {
		start, err = h.resolveRelocation(&value, marker, start)
	}
	if err != nil {
		return VersionList{}, err
	}
	upperBound, err := value.FindUpperBound(start)
	if err != nil {
		return VersionList{}, err
	}
	maxCount = max(min(maxCount, MaxPageSize), 0)
	versions, err := h.readVersionsBelow(&value, upperBound, maxCount+1, withAttributes)
	if err != nil {
		return VersionList{}, err
	}
	list := VersionList{IsTruncated: len(versions) > maxCount, RecordVersion: value.RecordVersion, markers: map[int]VersionID{}}
	for index := range min(len(versions), maxCount) {
		list.Versions = append(list.Versions, versions[index].MakeInfo())
		if version := &versions[index]; version.IsNull || version.Attributes.Source != nil || version.ReservedTimestamp != 0 {
			list.markers[index] = machine.FormatVersionID(version.Timestamp, version.Nonce)
		}
	}
	return list, nil
}

// readVersionsBelow returns the newest maxCount versions with a timestamp below upperBound, newest first.
func (h *objectRequest) readVersionsBelow(value *machine.Value, upperBound int64, maxCount int, withAttributes bool) ([]machine.Descriptor, error) {
	var selected []machine.Descriptor
	selectVersions := func(versions []machine.Descriptor) {
		if index := slices.IndexFunc(versions, func(version machine.Descriptor) bool { return version.Timestamp < upperBound }); index >= 0 {
			selected = append(selected, versions[index:]...)
			for added := len(selected) - len(versions[index:]); added < len(selected) && !withAttributes; added++ {
				selected[added].Attributes = Attributes{StorageClass: selected[added].Attributes.StorageClass, Source: selected[added].Attributes.Source}
			}
			selected = omitDuplicates(selected)
		}
	}
	for _, ref := range value.Pages {
		if ref.Oldest >= upperBound || len(selected) >= maxCount {
			continue
		}
		versions, err := h.readPage(ref)
		if err != nil {
			return nil, err
		}
		selectVersions(versions)
	}
	selectVersions(value.Versions)
	machine.SortVersions(selected)
	selected = omitDuplicates(selected)
	return selected[:min(len(selected), maxCount)], nil
}
