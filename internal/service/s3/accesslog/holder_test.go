package accesslog

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

var (
	loggedSource   = Source{Name: "logged", ID: 1, Tenant: 1}
	unloggedSource = Source{Name: "unlogged", ID: 2, Tenant: 1}
)

// fakeResolver has missed the logging of the name of loggedSource until a confirmation succeeds.
type fakeResolver struct {
	hasControllers, hasQuorum, isCurrent atomic.Bool
	callCount                            atomic.Int64
}

func (r *fakeResolver) confirmCatalog(isReachable bool) error {
	r.callCount.Add(1)
	if !isReachable {
		return errors.New("unreachable")
	}
	r.isCurrent.Store(true)
	return nil
}

func (r *fakeResolver) SyncCatalog() error         { return r.confirmCatalog(r.hasControllers.Load()) }
func (r *fakeResolver) ConfirmSource(Source) error { return r.confirmCatalog(r.hasQuorum.Load()) }

func (r *fakeResolver) FindDestination(source Source) (destination *Destination, _ error) {
	if r.isCurrent.Load() && source.Name == loggedSource.Name {
		destination = &Destination{Target: Target{Bucket: "logs"}, Tenant: source.Tenant, SourceID: source.ID, SourceName: source.Name}
	}
	return destination, nil
}

func runHolderTest(t *testing.T, run func(*deliveryFixture, *Holder, *fakeResolver)) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		resolver := &fakeResolver{}
		holder := NewHolder(f.Deliverer, resolver)
		defer f.Close()
		defer holder.Close()
		run(f, holder, resolver)
		holder.mutex.Lock()
		defer holder.mutex.Unlock()
		if holder.heldBytes != 0 || len(holder.sources) != 0 || holder.isRunning {
			f.Errorf("held_bytes=%d source_count=%d is_running=%v, expected none", holder.heldBytes, len(holder.sources), holder.isRunning)
		}
	})
}

func TestHeldLinesWaitForQuorum(t *testing.T) {
	runHolderTest(t, func(f *deliveryFixture, holder *Holder, resolver *fakeResolver) {
		for range 600 {
			holder.Hold(loggedSource, &BucketEntry{})
			holder.Hold(unloggedSource, &BucketEntry{})
			time.Sleep(confirmationInterval / 100)
		}
		if callCount := resolver.callCount.Load(); callCount > 3*7 {
			f.Errorf("call_count=%d, expected 3 for each of 7 rounds", callCount)
		}
		f.checkCounts(time.Hour, 0, 0)
		resolver.hasQuorum.Store(true)
		f.checkCounts(time.Minute, 600, 0)
	})
}

func TestHeldLineOfUnknownBucketWaitsForControllers(t *testing.T) {
	runHolderTest(t, func(f *deliveryFixture, holder *Holder, resolver *fakeResolver) {
		resolver.hasQuorum.Store(true)
		holder.Hold(Source{Name: loggedSource.Name}, &BucketEntry{})
		f.checkCounts(time.Hour, 0, 0)
		resolver.hasControllers.Store(true)
		f.checkCounts(time.Minute, 1, 0)
	})
}

func TestLinesAboveHeldLimitAreCounted(t *testing.T) {
	runHolderTest(t, func(f *deliveryFixture, holder *Holder, resolver *fakeResolver) {
		const heldCount, excessCount = maxHeldBytes / (typicalLineBytes + heldLineOverheadBytes), 10
		for range heldCount + excessCount {
			holder.Hold(loggedSource, &BucketEntry{})
		}
		for index := range excessCount {
			holder.Hold(Source{Name: fmt.Sprint("absent-", index)}, &BucketEntry{})
			holder.Hold(unloggedSource, &BucketEntry{})
		}
		f.checkCounts(confirmationInterval*3/2, 0, 0)
		holder.mutex.Lock()
		sourceCount := len(holder.sources)
		holder.mutex.Unlock()
		if sourceCount != 2 {
			f.Errorf("source_count=%d, expected only the 2 buckets of the catalog", sourceCount)
		}
		resolver.hasControllers.Store(true)
		f.checkCounts(time.Minute, heldCount, excessCount)
	})
}
