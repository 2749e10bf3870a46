package object

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/storage"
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

// crashWithoutPredecessor is crashDuring with holders that have retained nothing, as below cluster version 3.
func (o *outage) crashWithoutPredecessor(update func(issuer *Service) error) {
	o.cluster.World.Schedule(150*time.Millisecond, func() {
		for _, id := range o.holders {
			store, batch := o.cluster.Node(id).Store, &storage.Batch{}
			iterator := testutil.MustSucceed(store.NewIterator([]byte{storage.PrefixPredecessor}, []byte{storage.PrefixPredecessor + 1}))
			for isValid := iterator.SeekGE([]byte{storage.PrefixPredecessor}); isValid; isValid = iterator.Next() {
				batch.Delete(bytes.Clone(iterator.Key()))
			}
			checkCode(o.t, errors.Join(iterator.Close(), store.Commit(batch, func(error) {})), "")
		}
	})
	o.crashDuring(update)
}

// deleteOnFullDisks replaces the update of startOutage with a DELETE, which holders accept although they are full.
func deleteOnFullDisks(startOutage func(*outage, func(*Service) error)) func(*outage, func(*Service) error) {
	return func(o *outage, _ func(*Service) error) {
		setFull := func(isFull bool) {
			for _, id := range o.holders {
				o.cluster.Node(id).Store.SetFull(isFull)
			}
		}
		setFull(true)
		startOutage(o, func(issuer *Service) error {
			_, err := issuer.Delete(DeleteInput{Target: o.target})
			return err
		})
		setFull(false)
	}
}

var outageStarts = map[string]func(*outage, func(*Service) error){
	"disconnection": (*outage).startDuring, "crash": (*outage).crashDuring,
	"disconnection with full disks": deleteOnFullDisks((*outage).startDuring),
	"crash with full disks":         deleteOnFullDisks((*outage).crashDuring),
}

func TestKeyOfAFailedWriteIsReadableWithoutTheOtherPrimaries(t *testing.T) {
	t.Parallel()
	for name, startOutage := range outageStarts {
		t.Run(name, func(t *testing.T) {
			runWithBothPolicies(t, func(t *testing.T, f *fixture) {
				expected, _ := f.stopPrimariesAfterOutage(startOutage)
				if actual, err := f.readAsClient(); !bytes.Equal(actual, expected) {
					t.Errorf("the value has changed, or error=%v", err)
				}
			})
		})
	}
}

func TestFailedWriteIsNotCompletedAfterTheLossOfADisk(t *testing.T) {
	t.Parallel()
	for name, startOutage := range outageStarts {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
				checkEqual(t, "has_changed", f.loseDiskAfterOutage(startOutage), false)
			})
		})
	}
}

func TestFailedWriteOfALargeRecord(t *testing.T) {
	t.Parallel()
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
		checkEqual(t, "has_changed", hasChanged, false)
	})
}
