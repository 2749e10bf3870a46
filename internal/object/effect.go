package object

import (
	"cmp"

	"ringstore/internal/register"
)

// Effect is the difference that one command made to the record of an object key. A history checker
// needs it for the writes whose reply no client saw.
type Effect struct {
	// IsPaging means that the command only moved versions between the record and its pages.
	IsPaging bool
	// IsUsageUpdate means that the command only added a committed part to the usage.
	IsUsageUpdate bool
	// Added is the new current version, and Trashed the version that entered the trash. Either may be nil.
	Added, Trashed *Info
	TrashedBy      RemovalKind
	// ClosedUpload is the ID of the multipart upload that ended, or "".
	ClosedUpload string
}

// DescribeEffect compares input.Current with next, the state that Machine.Apply returned for input.
func DescribeEffect(input register.Input, next *register.State) (effect Effect, err error) {
	var applied command
	var before, after objectValue
	err = cmp.Or(decode(input.Command, &applied), before.decodeState(&input.Current), after.decodeState(next))
	effect.IsUsageUpdate = applied.CountPart != nil
	if effect.IsPaging = applied.Repage != nil || applied.RepageTrash != nil; err != nil || effect.IsPaging {
		return effect, err
	}
	if current := after.findCurrent(); current != nil && current.Timestamp > before.LastTimestamp {
		effect.Added = new(current.makeInfo())
	}
	if count := len(before.Trash); len(after.Trash) > count {
		effect.Trashed, effect.TrashedBy = new(after.Trash[count].makeInfo()), after.Trash[count].TrashedBy
	}
	for index := range before.Uploads {
		if id := before.Uploads[index].ID; after.findUploadIndex(id) < 0 {
			effect.ClosedUpload = FormatUploadID(id)
		}
	}
	return effect, nil
}
