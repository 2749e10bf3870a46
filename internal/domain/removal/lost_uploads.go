package removal

import (
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

// mayHaveLostUpload reports whether a rebuild, rather than a write, may explain why record lacks the upload of the part c.
// record is nil or has its History.
func (i *inspection) mayHaveLostUpload(c *candidate, record *register.Record) bool {
	var lastWrite version.Version
	if record != nil {
		lastWrite = version.Max(record.History.DiscardedThrough, record.History.AcknowledgedThrough)
		for _, write := range record.History.Writes {
			lastWrite = version.Max(lastWrite, write.Version)
		}
	}
	return !c.headers[0].Origin.UploadStartVersion.Less(lastWrite) && i.precedesRebuild(c)
}
