package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestStopReservationExpiresUnlessItsStopHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reservations := stopReservations{runtime: suspendedRuntime{}}
		reserveDevices := func(id uint64, names ...string) []string {
			return testutil.MustSucceed(reservations.handleReserve(rpc.Peer{}, &controlapi.StopReservation{ID: id, Names: names})).Names
		}
		reserveDevices(1, "closing")
		if names := reserveDevices(2, "delayed"); len(names) != 2 {
			t.Fatalf("names=%q, expected both reservations", names)
		}
		release := testutil.MustSucceed(reservations.useReservation(1))
		time.Sleep(controlapi.StopReservationDuration + time.Second)
		if _, err := reservations.useReservation(2); rpc.GetCode(err) != rpc.CodeConflict {
			t.Errorf("error=%v, expected a refusal of the delayed stop", err)
		}
		if names := reserveDevices(0); !slices.Equal(names, []string{"closing"}) {
			t.Errorf("names=%q, expected the device that is closing", names)
		}
		release()
		if names := reserveDevices(0); len(names) > 0 {
			t.Errorf("names=%q, expected none", names)
		}
	})
}

type suspendedRuntime struct {
	sched.System
	duration time.Duration
}

func (r suspendedRuntime) BootNow() time.Time { return time.Now().Add(r.duration) }

func TestStopReservationExpiresDuringSuspension(t *testing.T) {
	reservations := stopReservations{runtime: suspendedRuntime{}}
	testutil.MustSucceed(reservations.handleReserve(rpc.Peer{}, &controlapi.StopReservation{ID: 1, Names: []string{"delayed"}}))
	reservations.runtime = suspendedRuntime{duration: 2 * controlapi.StopReservationDuration}
	if _, err := reservations.useReservation(1); rpc.GetCode(err) != rpc.CodeConflict {
		t.Errorf("error=%v, expected a refusal of the delayed stop", err)
	}
}
