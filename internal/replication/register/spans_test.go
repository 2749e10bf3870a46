package register

import (
	"math/rand/v2"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

func makeSpan(after, through uint64) versionSpan {
	return versionSpan{version.Version{Sequence: after}, version.Version{Sequence: through}}
}

func TestSpanSetsMatchBitmaps(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var sets [2]spanSet
		var bitmaps [2][64]bool
		for index := range 16 {
			after := random.Uint64N(56)
			through := after + random.Uint64N(8)
			sets[index%2].addSpan(makeSpan(after, through))
			for sequence := after + 1; sequence <= through; sequence++ {
				bitmaps[index%2][sequence] = true
			}
		}
		difference := selectSpans(makeSpan(5, 50), sets[:], func(v version.Version) bool {
			return sets[0].containsVersion(v) && !sets[1].containsVersion(v)
		})
		for sequence := range uint64(64) {
			expected := bitmaps[0][sequence] && !bitmaps[1][sequence] && sequence > 5 && sequence <= 50
			if difference.containsVersion(version.Version{Sequence: sequence}) != expected {
				t.Fatalf("sets=%v have difference=%v, expected sequence=%d to have is_contained=%v", sets, difference, sequence, expected)
			}
		}
	}
}

func TestAcceptedSpansAreBoundedAndKeepLongest(t *testing.T) {
	t.Parallel()
	r := &replica{}
	r.recordAcceptedLocked([]versionSpan{makeSpan(0, 500), makeSpan(500, 1000)})
	for index := range uint64(4 * maxAcceptedSpanCount) {
		r.recordAcceptedLocked([]versionSpan{makeSpan(1001+2*index, 1002+2*index)})
	}
	if len(r.accepted) > maxAcceptedSpanCount || r.accepted[0] != makeSpan(0, 1000) {
		t.Errorf("span_count=%d first_span=%v, expected at most %d and %v", len(r.accepted), r.accepted[0], maxAcceptedSpanCount, makeSpan(0, 1000))
	}
}

func TestPagesWithoutObjectsAreBoundedAndOmitNoIndexRecord(t *testing.T) {
	t.Parallel()
	r, batch, indexKey := newTestReplica(t), &storage.Batch{}, catalog.MakeIndexKey(1, 0, "h")
	for sequence := range uint64(maxOmittedChangeCount) {
		batch.Set(makeChangeKey(r.partition, makeVersion(1, sequence+1)), appendChange(nil, testKey, &Record{}))
	}
	batch.Set(makeChangeKey(r.partition, makeVersion(1, maxOmittedChangeCount+1)), appendChange(nil, indexKey, &Record{}))
	RequireCode(t, storage.CommitAndWait(r.device.runtime, r.device.Store, batch), 0)
	request := &changesRequest{Through: version.Highest, OmitsObjects: true}
	for _, expected := range []catalog.Key{testKey, indexKey} {
		page, err := r.listRequestedChanges(request, maxChangeCount)
		if err != nil || len(page.Changes) != 1 || page.Changes[0].Key != expected || page.HasMore != (expected == testKey) {
			t.Fatalf("page=%+v err=%v, expected only key=%v", page, err, expected)
		}
		request.After = page.Changes[0].Version
	}
}
