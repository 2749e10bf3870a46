package node

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/sim"
)

func TestPauseDuringStartDropsOnlyHungDisk(t *testing.T) {
	const hungDevice = 2
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	world.Schedule(5*time.Millisecond, process.Pause)
	world.Schedule(time.Hour, process.Resume)
	var started []ring.DeviceID
	var err error
	process.Run(2*time.Hour, func() {
		started, err = mapDisks(process, []register.Disk{{ID: 1}, {ID: hungDevice}, {ID: 3}}, func(disk register.Disk) (ring.DeviceID, error) {
			if disk.ID == hungDevice {
				process.Sleep(24 * time.Hour)
			}
			// The second operation begins after the pause.
			process.Sleep(10 * time.Millisecond)
			process.Sleep(10 * time.Millisecond)
			return disk.ID, nil
		})
	})
	if expected := []ring.DeviceID{1, 3}; err != nil || !slices.Equal(started, expected) {
		t.Errorf("started=%v error=%v, expected %v", started, err, expected)
	}
}
