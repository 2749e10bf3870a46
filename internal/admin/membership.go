package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

const progressInterval = 500 * time.Millisecond

// DescribeNode returns the spec of the node with the name, without its removed devices.
func DescribeNode(m *catalog.Map, name string) (control.NodeSpec, error) {
	node := m.FindNodeByName(name)
	if node == nil {
		return control.NodeSpec{}, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist", name)
	}
	spec := control.NodeSpec{ID: node.ID, Name: node.Name, Zone: node.Zone, Address: node.Address}
	for _, device := range m.ListNodeDevices(node.ID) {
		if !device.IsRemoved {
			spec.Devices = append(spec.Devices, control.DeviceSpec{Name: device.Name, Weight: device.Weight})
		}
	}
	return spec, nil
}

// AssignNodeIDs gives specs the IDs that follow those of m. The controllers refuse them if a concurrent
// change has taken one, so credentials that are issued for them never name another node.
func AssignNodeIDs(m *catalog.Map, specs []control.NodeSpec) {
	for index := range specs {
		specs[index].ID = ring.NodeID(max(len(m.Nodes), 1) + index)
	}
}

// Progress is the state of the partition moves of the cluster, or of the drain of one node.
type Progress struct {
	RemainingPartitionCount int  `json:"remaining_partitions"`
	IsDone                  bool `json:"done"`
	// IsSafeToSwitchOff means that the node holds nothing that the cluster needs.
	IsSafeToSwitchOff bool   `json:"safe_to_switch_off"`
	Message           string `json:"message"`
}

// GetProgress returns the progress of the removed devices of a node, or of all moves if nodeName is empty.
func (c *Client) GetProgress(nodeName string) (Progress, error) {
	status, err := c.GetStatus()
	if err != nil {
		return Progress{}, err
	}
	return DescribeProgress(status, nodeName)
}

// DescribeProgress derives the result of GetProgress from status.
func DescribeProgress(status *control.Status, nodeName string) (Progress, error) {
	if nodeName == "" {
		message := fmt.Sprintf("%d partitions to move, %d in transfer", status.MovingPartitionCount, status.JointPartitionCount)
		if status.HasHeldMoves {
			message += "; an abort holds moves back until `ringstore ring resume`"
		}
		return Progress{RemainingPartitionCount: status.MovingPartitionCount, IsDone: status.MovingPartitionCount == 0, Message: message}, nil
	}
	return describeDrain(status.Nodes, nodeName)
}

func isLeaving(device control.DeviceStatus) bool {
	return device.IsRemoved || device.IsOut || device.Weight == 0
}

// describeDrain selects the newest node with the name that has a leaving device, which after a
// replacement under the same name is the old one.
func describeDrain(nodes []control.NodeStatus, name string) (Progress, error) {
	for _, node := range slices.Backward(nodes) {
		if node.Name != name || !slices.ContainsFunc(node.Devices, isLeaving) {
			continue
		}
		progress, canConfirm := Progress{IsDone: true, IsSafeToSwitchOff: node.IsSafeToSwitchOff}, false
		for _, device := range node.Devices {
			if isLeaving(device) && !device.IsDrained {
				progress.RemainingPartitionCount += device.PartitionCount
				progress.IsDone, canConfirm = false, canConfirm || !node.IsDown && !device.IsOffline
			}
		}
		switch {
		case progress.IsSafeToSwitchOff:
			progress.IsDone, progress.Message = true, name+" is safe to switch off"
		case progress.IsDone:
			progress.Message = "the drained devices of " + name + " are safe to detach; keep the node running for its other devices"
		case progress.RemainingPartitionCount > 0:
			progress.Message = fmt.Sprintf("%s is NOT safe to switch off: %d partitions have yet to move away", name, progress.RemainingPartitionCount)
		case canConfirm:
			progress.Message = name + " is NOT safe to switch off: it is confirming that its copies exist elsewhere"
		default:
			progress.IsDone, progress.Message = true, "all partitions have left "+name+", but it cannot check its disks: keep them until `ringstore verify` reports no lost object"
		}
		return progress, nil
	}
	return Progress{}, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist or is not being drained", name)
}

// WaitForProgress passes each result of GetProgress to observe, which may be nil, until it is done or ctx
// ends. It continues through an outage of the controllers.
func (c *Client) WaitForProgress(ctx context.Context, nodeName string, observe func(Progress)) (progress Progress, err error) {
	err = PollUntil(ctx, progressInterval, func() (bool, error) {
		if progress, err = c.GetProgress(nodeName); err != nil {
			return rpc.GetCode(err) != rpc.CodeUnavailable, err
		}
		if observe != nil {
			observe(progress)
		}
		return progress.IsDone, nil
	})
	return progress, err
}
