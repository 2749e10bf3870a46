package machine

import (
	"cmp"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// Effect is the difference that one command made to the record of an object key. A history checker
// needs it for the writes whose reply no client saw.
type Effect struct {
	// IsPaging means that the command only moved versions between the record and its pages.
	IsPaging bool
	// IsUsageUpdate means that the command only added a committed part to the usage.
	IsUsageUpdate bool
	// IsTransition means that the command only changed the storage class of a version.
	IsTransition bool
	// Added is the new current version, and Trashed the version that entered the trash. Either may be nil.
	Added, Trashed *Info
	TrashedBy      RemovalKind
	// IsRestore means that the command restored the trash. Versions then holds all versions of the key, newest first.
	IsRestore bool
	Versions  []Info
	// ClosedUpload is the ID of the multipart upload that ended, or "".
	ClosedUpload string
}

// DescribeEffect compares input.Current with next, the state that Machine.Apply returned for input. readBlob
// returns the bytes of a stored blob.
func DescribeEffect(input register.Input, next *register.State, readBlob func(blob.ID) []byte) (effect Effect, err error) {
	var applied Command
	var before, after Value
	err = cmp.Or(Decode(input.Command, &applied), before.DecodeState(&input.Current), after.DecodeState(next))
	effect.IsUsageUpdate, effect.IsRestore = applied.CountPart != nil, applied.Restore != nil
	effect.IsPaging = applied.Repage != nil || applied.RepageTrash != nil || applied.RepageUploads != nil
	effect.IsTransition = applied.isTransition()
	if err != nil || effect.IsPaging {
		return effect, err
	}
	if effect.IsRestore {
		effect.Versions, err = after.describeVersions(readBlob)
		return effect, err
	}
	if current := after.FindCurrent(); current != nil && current.Timestamp > before.LastTimestamp {
		effect.Added = new(current.MakeInfo())
	}
	if count := len(before.Trash); len(after.Trash) > count && !after.Trash[count].WasAdded {
		effect.Trashed, effect.TrashedBy = new(after.Trash[count].MakeInfo()), after.Trash[count].TrashedBy
	}
	for index := range before.Uploads {
		if id := before.Uploads[index].ID; after.FindUploadIndex(id) < 0 {
			effect.ClosedUpload = FormatUploadID(id)
		}
	}
	if applied.PagedUpload != nil && !effect.IsUsageUpdate {
		effect.ClosedUpload = FormatUploadID(applied.PagedUpload.Upload.ID)
	}
	return effect, nil
}

func (v *Value) describeVersions(readBlob func(blob.ID) []byte) ([]Info, error) {
	versions := v.Versions
	for _, ref := range v.Pages {
		var decoded Page
		if err := Decode(readBlob(ref.Blob.ID), &decoded); err != nil {
			return nil, err
		}
		versions = append(versions, SelectRemaining(&ref, decoded.Versions)...)
	}
	SortVersions(versions)
	infos := make([]Info, len(versions))
	for index := range versions {
		infos[index] = versions[index].MakeInfo()
	}
	return infos, nil
}

// ListRemovedBlobs returns, for each page of state, the blobs that its bytes name but that it no longer references.
func ListRemovedBlobs(state register.State, readBlob func(blob.ID) []byte) (map[blob.ID][]blob.ID, error) {
	var value Value
	if err := value.DecodeState(&state); err != nil {
		return nil, err
	}
	removed := map[blob.ID][]blob.ID{}
	for _, ref := range value.Pages {
		if len(ref.Removed) == 0 {
			continue
		}
		var decoded Page
		if err := Decode(readBlob(ref.Blob.ID), &decoded); err != nil {
			return nil, err
		}
		for index, version := range decoded.Versions {
			if ref.IsRemoved(index) {
				removed[ref.Blob.ID] = append(removed[ref.Blob.ID], version.Blob.ID)
			}
		}
	}
	return removed, nil
}
