package admin

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
)

// fixityRow is one line of a fixity report.
type fixityRow struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// VersionID is empty in the row that stands for the versions of an unreadable page.
	VersionID object.VersionID `json:"version_id"`
	IsLatest  bool             `json:"latest"`
	Size      int64            `json:"size"`
	// ETag and Checksum are the values from the upload, as S3 returns them.
	ETag              string `json:"etag"`
	ChecksumAlgorithm string `json:"checksum_algorithm"`
	Checksum          string `json:"checksum"`
	// Result is a repair.Health, or "deleted".
	Result           string    `json:"result"`
	CorruptCopyCount int       `json:"corrupt_copies"`
	Time             time.Time `json:"time"`
}

func makeFixityRow(m *catalog.Map, key catalog.Key, version repair.ObjectVersion, now time.Time) fixityRow {
	row := fixityRow{
		Bucket: m.FindBucket(key.Bucket()).Name, Key: key.Name(), VersionID: version.VersionID, IsLatest: version.IsLatest, Size: version.Size,
		ETag: version.ETag, ChecksumAlgorithm: version.Checksum.Algorithm.String(), Checksum: version.Checksum.String(),
		Result: version.Health.String(), CorruptCopyCount: version.CorruptCopyCount, Time: now.UTC().Truncate(time.Second),
	}
	if version.IsDeleted {
		row.Result = "deleted"
	}
	return row
}
