package object

import (
	"fmt"
	"testing"

	"ringstore/internal/domain/object/machine"
)

func TestRestoreDigestEqualsThatOfClusterVersion2(t *testing.T) {
	// The release b0d198e computed this digest.
	const expected = "14e89abbde7397abf3cd7664a4f9d938"
	value := machine.Value{
		LastTimestamp: 9, Versions: []machine.Descriptor{{Timestamp: 9, IsDeleteMarker: true}, {Timestamp: 8, Size: 300, ClusterTimeLag: 2}},
		Pages: []machine.PageRef{{Newest: 7, Oldest: 6, VersionCount: 2}}, Uploads: []machine.OpenUpload{{Timestamp: 5}},
		Trash: []machine.Descriptor{{Timestamp: 4, TrashedAt: 10}}, TrashPages: []machine.PageRef{{VersionCount: 1}},
		NullReplacedAt: 3, DeletedRanges: []machine.TimestampRange{{Oldest: 1, Newest: 2}},
	}
	digest := value.ComputeRestoreDigest()
	if fmt.Sprintf("%x", digest) != expected {
		t.Errorf("digest=%x, expected %s", digest, expected)
	}
	value.Trash[0].ClusterTimeAge = 1
	if value.ComputeRestoreDigest() == digest {
		t.Error("the digest does not cover ClusterTimeAge")
	}
}
