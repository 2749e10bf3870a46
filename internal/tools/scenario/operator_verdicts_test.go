package scenario

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/tools/scenario/diskcheck"
)

func TestWitnessesNeedCopiesOnDistinctNodes(t *testing.T) {
	const secondDeviceOfFirstNode = 6
	driver := statetest.NewDriver(t, 5, 1)
	addition := controlapi.DeviceWeight{Selector: controlapi.DeviceSelector{Node: "node-1", Device: "second"}, Weight: 1}
	driver.ChangeMembership(controlapi.MembershipChange{AddDevices: []controlapi.DeviceWeight{addition}}, 0)
	key := catalog.MakeObjectKey(driver.CreateBucket(1, "bucket"), "key")
	record := &register.Record{State: register.State{Value: []byte("value")}}

	for _, testCase := range []struct {
		name                       string
		copyDevices, recordDevices []ring.DeviceID
		expected                   string
	}{
		{name: "complete", copyDevices: []ring.DeviceID{1, 2, 3}, recordDevices: []ring.DeviceID{1, 2, 3}},
		{
			name: "two copies on one node", copyDevices: []ring.DeviceID{1, 2, secondDeviceOfFirstNode}, recordDevices: []ring.DeviceID{1, 2, 3},
			expected: "copies on node_count=2",
		},
		{
			name: "missing record", copyDevices: []ring.DeviceID{1, 2, 3}, recordDevices: []ring.DeviceID{1, 2},
			expected: "records on node_count=2",
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var disks []*diskcheck.Disk
			for _, id := range testCase.copyDevices {
				stored := diskcheck.Copy{Address: blob.Address{Owner: key}, Device: id, IsLive: true}
				disks = append(disks, &diskcheck.Disk{ID: id, Copies: []diskcheck.Copy{stored}})
			}
			for _, id := range testCase.recordDevices {
				disks = append(disks, &diskcheck.Disk{ID: id, Records: []register.Entry{{Key: key, Record: record}}})
			}
			var actual string
			(&witnesses{keys: []catalog.Key{key}}).checkDisks(driver.Map(), disks, func(detail string) { actual = detail })
			if (actual == "") != (testCase.expected == "") || !strings.Contains(actual, testCase.expected) {
				t.Errorf("violation=%q, expected %q", actual, testCase.expected)
			}
		})
	}
}
