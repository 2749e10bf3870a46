package listing

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/domain/object"
)

func TestMarkerOfClosedUploadWithRandomID(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	uploads := []object.UploadInfo{
		{UploadID: strings.Repeat("f", 32), InitiatedAt: now.Add(-time.Hour)},
		{UploadID: strings.Repeat("3", 32), InitiatedAt: now.Add(-time.Second)},
		{UploadID: strings.Repeat("8", 32), InitiatedAt: now.Add(-time.Second)},
		{UploadID: object.FormatUploadTime(now) + strings.Repeat("0", 18), InitiatedAt: now},
	}
	for index, closed := range uploads {
		open := slices.Delete(slices.Clone(uploads), index, index+1)
		if actual := selectUploadsAfter(open, closed.FormatMarker(), 9, now); !slices.Equal(actual, uploads[index+1:]) {
			t.Errorf("uploads after the marker of closed index=%d are %v, expected %v", index, actual, uploads[index+1:])
		}
		if actual := selectUploadsAfter(uploads, closed.UploadID, 9, now); !slices.Equal(actual, uploads[index+1:]) {
			t.Errorf("uploads after the ID of open index=%d are %v, expected %v", index, actual, uploads[index+1:])
		}
	}
	if actual := selectUploadsAfter(uploads[1:], uploads[0].UploadID, 9, now); !slices.Equal(actual, uploads[1:]) {
		t.Errorf("uploads after an ID without a position are %v, expected all", actual)
	}
}
