package devcluster

import "testing"

func TestFindFreePortsReservesItsRange(t *testing.T) {
	basePort, err := FindFreePorts(DefaultNodeCount)
	if err != nil {
		t.Fatal(err)
	}
	for _, port := range []int{basePort - countPorts(1) + 1, basePort + countPorts(DefaultNodeCount) - 1} {
		if _, err := reservePorts(port, 1); err == nil {
			t.Errorf("reserved the range from port=%d, which overlaps that from base_port=%d", port, basePort)
		}
	}
}
