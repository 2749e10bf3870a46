package listing

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/sim"
)

// delayedCoordinator reads its ballot at the start of a call, and answers after roundTripTime.
type delayedCoordinator struct {
	register.Coordinator
	process       *sim.Process
	roundTripTime time.Duration
	replacedAt    time.Time
	callCount     int
}

func (c *delayedCoordinator) Modify([]catalog.Key, bool, time.Time, func(int, *register.Record) *register.State) error {
	c.callCount++
	isReplaced := !c.process.Now().Before(c.replacedAt)
	c.process.Sleep(c.roundTripTime)
	if isReplaced {
		return errors.New("ballot has ended")
	}
	return nil
}

func TestReadersShareOnlyLaterConfirmations(t *testing.T) {
	const readerCount, readerInterval, schedulingDelay = 400, 50 * time.Microsecond, 200 * time.Microsecond
	for _, roundTripTime := range []time.Duration{maxConfirmationDelay / 2, 30 * maxConfirmationDelay} {
		world := sim.NewWorld(1)
		t.Cleanup(world.Close)
		process := world.NewProcess()
		coordinator := &delayedCoordinator{
			process: process, roundTripTime: roundTripTime, replacedAt: process.Now().Add((readerCount/2 + 3) * readerInterval),
		}
		maxDuration := roundTripTime + min(roundTripTime, maxConfirmationDelay) + schedulingDelay
		s := &shard{shardStore: shardStore{runtime: process, coordinator: coordinator}}
		runTask(t, process, func() error {
			return sched.TryEach(process, readerCount, readerCount, func(index int) error {
				process.Sleep(time.Duration(index) * readerInterval)
				calledAt := process.Now()
				err := s.joinConfirmation()
				duration := process.Now().Sub(calledAt)
				switch {
				case err == nil && !calledAt.Before(coordinator.replacedAt):
					return fmt.Errorf("reader_index=%d has confirmed a ballot that had ended before its call", index)
				case err != nil && process.Now().Before(coordinator.replacedAt):
					return fmt.Errorf("reader_index=%d: %w", index, err)
				case duration > maxDuration:
					return fmt.Errorf("reader_index=%d duration=%v, expected at most %v", index, duration, maxDuration)
				}
				return nil
			})
		})
		if coordinator.callCount > readerCount/5 {
			t.Errorf("round_trip_time=%v call_count=%d, expected at most %d", roundTripTime, coordinator.callCount, readerCount/5)
		}
	}
}
