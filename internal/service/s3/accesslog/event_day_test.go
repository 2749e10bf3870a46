package accesslog

import (
	"testing"
	"time"
)

// The replica's read of the resulting log object is the passive line of the next day.
func TestPassiveLineWithEventTimeKeysCausesNoObject(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		defer f.Close()
		destination := &Destination{Target: Target{Bucket: "logs", DateSource: EventTime}, Tenant: 1}
		f.Record(destination, &BucketEntry{StartedAt: time.Now(), IsPassive: true})
		f.checkCounts(time.Hour, 0, 0)
		time.Sleep(24 * time.Hour)
		f.checkCounts(0, 0, 0)
		f.Record(destination, &BucketEntry{StartedAt: time.Now()})
		f.checkCounts(deliveryDelay, 2, 0)
		if objectCount := len(f.listStored()); objectCount != 2 {
			f.Errorf("object_count=%d, expected one for each day", objectCount)
		}
	})
}
