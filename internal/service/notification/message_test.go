package notification

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/event"
)

func TestSequencersOfLaterBucketAreGreater(t *testing.T) {
	m, e := testMap, makeEvent(0xff)
	previous := makeRecord(m, &e).S3.Object.Sequencer
	for index, name := range []string{"second", "third"} {
		e = makeEvent(byte(2 - index))
		m, e.Bucket = catalogtest.AddBucket(m, catalogtest.Tenant, name, ring.Hot)
		bucket := *m.FindBucket(e.Bucket)
		bucket.HasSequencerPrefix = true
		m = catalogtest.Apply(m, catalog.Delta{Buckets: []*catalog.Bucket{&bucket}})
		sequencer := makeRecord(m, &e).S3.Object.Sequencer
		if sequencer <= previous {
			t.Errorf("sequencer=%s of bucket=%s does not exceed %s", sequencer, name, previous)
		}
		previous = sequencer
	}
}

func TestTransitionEventNamesItsStorageClass(t *testing.T) {
	const expected = `"lifecycleEventData":{"transitionEventData":{"destinationStorageClass":"GLACIER_IR"}}`
	e := makeEvent(1)
	e.Type, e.Version.StorageClass = event.Transitioned, "GLACIER_IR"
	if message := string(encodeEvents(testMap, []event.Event{e})); !strings.Contains(message, expected) {
		t.Errorf("message=%s lacks %s", message, expected)
	}
}
