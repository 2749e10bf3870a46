package devcluster

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFindFreePortsReservesItsRange(t *testing.T) {
	basePort, err := FindFreePorts(t.Context(), DefaultNodeCount)
	if err != nil {
		t.Fatal(err)
	}
	for _, port := range []int{basePort - countPorts(1) + 1, basePort + countPorts(DefaultNodeCount) - 1} {
		if _, err := reservePorts(port, 1); err == nil {
			t.Errorf("reserved the range from port=%d, which overlaps that from base_port=%d", port, basePort)
		}
	}
}

func TestPortsStayReservedUntilTheContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		basePort, err := FindFreePorts(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
		if _, err := reservePorts(basePort, 1); err == nil {
			t.Errorf("base_port=%d was reserved again after an hour", basePort)
		}
	})
}
