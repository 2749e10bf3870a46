package object

import (
	"fmt"
	"testing"
)

func TestRestoreDigestEqualsThatOfClusterVersion2(t *testing.T) {
	// The release b0d198e computed this digest.
	const expected = "14e89abbde7397abf3cd7664a4f9d938"
	value := objectValue{
		LastTimestamp: 9, Versions: []descriptor{{Timestamp: 9, IsDeleteMarker: true}, {Timestamp: 8, Size: 300, ClusterTimeLag: 2}},
		Pages: []pageRef{{Newest: 7, Oldest: 6, VersionCount: 2}}, Uploads: []openUpload{{Timestamp: 5}},
		Trash: []descriptor{{Timestamp: 4, TrashedAt: 10}}, TrashPages: []pageRef{{VersionCount: 1}},
		NullReplacedAt: 3, DeletedRanges: []timestampRange{{Oldest: 1, Newest: 2}},
	}
	digest := value.computeRestoreDigest()
	if fmt.Sprintf("%x", digest) != expected {
		t.Errorf("digest=%x, expected %s", digest, expected)
	}
	value.Trash[0].ClusterTimeAge = 1
	if value.computeRestoreDigest() == digest {
		t.Error("the digest does not cover ClusterTimeAge")
	}
}
