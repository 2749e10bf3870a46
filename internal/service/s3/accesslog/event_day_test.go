package accesslog

import (
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

// The replica's read of the resulting log object is the passive line of the next day.
func TestPassiveLineWithEventTimeKeysCausesNoObject(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		defer f.Close()
		destination := &Destination{Target: Target{Bucket: "logs", DateSource: EventTime}, Tenant: 1}
		f.Record(destination, &BucketEntry{StartedAt: time.Now(), IsPassive: true})
		f.checkCounts(time.Hour, 0, 0)
		time.Sleep(24 * time.Hour)
		synctest.Wait()
		testutil.ExpectFailure(f, "a passive line causes a log object at the end of its day", len(f.listStored()) > 0)
	})
}
