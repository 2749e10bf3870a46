package object

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
)

// crashDuring is startDuring with a coordinator whose disk has nothing from after the failure of its round.
func (o *outage) crashDuring(update func(issuer *Service) error) {
	var image *memstore.Snapshot
	o.cluster.World.Schedule(200*time.Millisecond, func() { image = o.process.Store.Snapshot() })
	o.startDuring(update)
	o.cluster.Kill(o.process.ID)
	o.process.Store = memstore.Open(o.runtime, image, memstore.Options{})
	o.restartNodes(o.holders[:1])
}

func TestKeyOfAFailedWriteIsReadableWithoutTheOtherPrimaries(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		expected, _ := f.stopPrimariesAfterOutage((*outage).startDuring)
		if actual, err := f.readAsClient(); !bytes.Equal(actual, expected) {
			t.Errorf("the value has changed, or error=%v", err)
		}
	})
}

func TestFailedWriteIsNotCompletedAfterTheLossOfADisk(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		checkEqual(t, "has_changed", f.loseDiskAfterOutage((*outage).startDuring), false)
	})
}

func TestFullDiskRetainsThePredecessorOfAFailedWrite(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		hasChanged := f.loseDiskAfterOutage(func(o *outage, update func(*Service) error) {
			o.cluster.World.Schedule(200*time.Millisecond, func() { o.process.Store.SetFull(true) })
			o.startDuring(update)
			o.process.Store.SetFull(false)
		})
		checkEqual(t, "has_changed", hasChanged, false)
	})
}

func TestFailedWriteOfALargeRecord(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		hasChanged := f.loseDiskAfterOutage(func(o *outage, update func(*Service) error) {
			f.updateBucket(setVersioning(VersioningEnabled))
			attributes := Attributes{Headers: []Header{{Name: "name", Value: strings.Repeat("a", 8000)}}}
			for _, name := range strings.Split("abcdefghij", "") {
				attributes.Tags = append(attributes.Tags, Tag{Key: name + strings.Repeat("語", 127), Value: strings.Repeat("語", 256)})
			}
			for range 2 {
				testutil.MustSucceed(f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(nil), Attributes: attributes}))
			}
			// A larger upload would move to a page.
			attributes.Headers = []Header{{Name: "name", Value: strings.Repeat("a", 3000)}}
			testutil.MustSucceed(f.gateway.CreateUpload(CreateUploadInput{Target: f.target, Attributes: attributes}))
			// The checkpoint keeps the handoffs from receiving the record.
			f.prepareOutage(len(o.holders)).startDuring(update)
		})
		testutil.ExpectFailure(t, "a failed write is completed late if its record and the predecessor exceed the size of one", hasChanged)
	})
}
