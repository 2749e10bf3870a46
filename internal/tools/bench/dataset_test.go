package bench

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"ringstore/internal/testing/testutil"
)

// startSeededStore returns a store with all objects of a dataset, and options for its second slice.
func startSeededStore(t *testing.T) (*fakeStore, Options) {
	store, options := startStore(t)
	dataset := &Dataset{Seed: 5, ObjectBytes: 40, SliceCount: 2, Tenants: []Credentials{{"a", "secret-a"}, {"b", "secret-b"}}}
	testutil.RequireNoError(t, dataset.SetObjectCount(5000, 0.3))
	for _, bucket := range dataset.ListBuckets() {
		stored, previous := &fakeBucket{owner: dataset.Tenants[bucket.TenantIndex].AccessKey, versions: map[string][]*fakeObject{}}, ""
		store.buckets[bucket.Name] = stored
		bucket.VisitNames(0, bucket.ObjectCount, func(objectIndex int, name []byte) {
			if string(name) <= previous || !bytes.Equal(name, bucket.AppendName(nil, objectIndex)) {
				t.Fatalf("name=%s at index=%d follows %s", name, objectIndex, previous)
			}
			previous = string(name)
			stored.versions[previous] = []*fakeObject{newFakeObject(bucket.ReadContent(new([MaxDatasetObjectBytes]byte), objectIndex), "1")}
		})
	}
	options.Dataset, options.SliceIndex, options.KeyDistribution = dataset, 1, "hotspot"
	return store, options
}

func countSeededHistories(g *Generator) int {
	return len(g.spaces[hotPolicy].objects.seeded.listIndexes()) + len(g.spaces[coldPolicy].objects.seeded.listIndexes())
}

func TestReadsOfSeededKeysLeaveNoState(t *testing.T) {
	_, options := startSeededStore(t)
	options.Workload, options.StrictList = "get=5,head=1,range=1,list=1,list-delimiter=1", true
	g := testutil.MustSucceed(New(options))
	report := runAndVerify(t, g)
	_, _, err := g.VerifyListing(t.Context())
	if err != nil || report.Total.SuccessCount != options.OperationCount || report.Total.NotFoundCount != 0 || countSeededHistories(g) != 0 {
		t.Errorf("listing_error=%v history_count=%d, expected none, and only successes in:\n%v", err, countSeededHistories(g), report)
	}
}

func TestSavedStateHasTheWritesToSeededKeys(t *testing.T) {
	store, options := startSeededStore(t)
	g, path := testutil.MustSucceed(New(options)), filepath.Join(t.TempDir(), "state")
	runAndVerify(t, g)
	testutil.RequireNoError(t, g.SaveState(path))
	resumed := testutil.MustSucceed(LoadState(options, path))
	if report := testutil.MustSucceed(resumed.Verify(t.Context())); report.Total.SuccessCount != int64(countSeededHistories(g)) {
		t.Errorf("verified_count=%d, expected %d", report.Total.SuccessCount, countSeededHistories(g))
	}
	store.setFaults(faults{selectVersion: selectOldest})
	if _, err := resumed.Verify(t.Context()); !errors.Is(err, ErrWrongAnswer) {
		t.Errorf("Verify() = %v although the store returns the seeded objects, expected %v", err, ErrWrongAnswer)
	}
	options.SliceIndex = 0
	if _, err := LoadState(options, path); err == nil {
		t.Error("LoadState() accepts the state of another slice")
	}
}

func TestFaultsOfUnwrittenSeededKeysAreWrongAnswers(t *testing.T) {
	for kind, injected := range map[string]faults{
		wrongLost:  {selectVersion: selectNone},
		wrongBytes: editBody(func(body []byte) []byte { return bytes.Repeat([]byte("x"), len(body)) }),
		wrongETag:  setHeader("Etag", `"other"`),
	} {
		store, options := startSeededStore(t)
		options.Workload, options.OperationCount = "get", 10
		store.setFaults(injected)
		if report, _ := testutil.MustSucceed(New(options)).Run(t.Context()); report.WrongAnswers[kind].Count != options.OperationCount {
			t.Errorf("wrong_answers=%v, expected %d of kind=%s", report.WrongAnswers, options.OperationCount, kind)
		}
	}
}
