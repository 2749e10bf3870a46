package simulation

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

// timedOperation is an operation whose request arrived completely at arrivedAt.
type timedOperation struct {
	*operation
	world     *sim.World
	arrivedAt time.Time
}

// MeasureAge implements register.TimedRequest.
func (o timedOperation) MeasureAge() register.RequestAge {
	age := o.world.Now().Sub(o.arrivedAt)
	return register.RequestAge{SinceFirstByte: age, SinceLastByte: age}
}

// StartWork implements register.TimedRequest. The objects of the simulation are too small for their work to count.
func (timedOperation) StartWork() func(time.Duration) { return func(time.Duration) {} }

// The model requires that an overtaken write has no effect, also after an attempt with an unknown outcome.
func TestSimulationWithRequestAges(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 64, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		c := newCluster(world, drawOptions(world))
		c.history.hasRequestAges = true
		return runFaults(c, seed)
	}, "write.overtaken", "fault.pause_gateway")
}
