package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const progressInterval = 500 * time.Millisecond

// Progress is the state of the partition moves of the cluster, or of the drain of one node.
type Progress struct {
	RemainingPartitionCount int  `json:"remaining_partitions"`
	IsDone                  bool `json:"done"`
	// IsHeld means that the remaining partitions do not move until an administrator resumes them.
	IsHeld bool `json:"held"`
	// IsSafeToSwitchOff means that no node with the name holds anything that the cluster needs.
	IsSafeToSwitchOff bool   `json:"safe_to_switch_off"`
	Message           string `json:"message"`
}

// GetProgress returns the progress of the removed devices of a node, or of all moves if nodeName is empty.
func (c *Client) GetProgress(ctx context.Context, nodeName string) (Progress, error) {
	status, err := c.GetStatus()
	if err == nil && nodeName != "" {
		status, err = c.ConfirmDrainVerdicts(ctx, status)
	}
	if err != nil {
		return Progress{}, err
	}
	return DescribeProgress(status, nodeName)
}

// ConfirmDrainVerdicts replaces status by one with new heartbeats if it has a drained device.
func (c *Client) ConfirmDrainVerdicts(ctx context.Context, status *controlapi.Status) (*controlapi.Status, error) {
	for _, node := range status.Nodes {
		if slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool { return device.IsDrained }) {
			return c.GetFreshStatus(ctx, time.Now())
		}
	}
	return status, nil
}

// DescribeProgress is GetProgress for a given status.
func DescribeProgress(status *controlapi.Status, nodeName string) (progress Progress, err error) {
	if status.IsHalted() {
		return Progress{}, rpc.Errorf(rpc.CodeUnavailable, "the state of the controllers is not reliable; run `ringstore status`")
	}
	if nodeName == "" {
		progress = describeMoves(status)
	} else {
		progress, err = describeDrain(status, nodeName)
	}
	if status.HeldPartitionCount > 0 && progress.RemainingPartitionCount > 0 {
		progress.IsHeld = status.MovingPartitionCount == 0
		progress.Message += fmt.Sprintf("; an abort holds %d moves back until `ringstore ring resume`", status.HeldPartitionCount)
	}
	return progress, err
}

// ListDrains returns the progress of each running node that drains a removed device, or has only removed devices.
func ListDrains(status *controlapi.Status) (drains []Progress) {
	for _, node := range status.Nodes {
		isDraining := slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool {
			return device.IsRemoved && !device.IsDrained && !device.IsOffline
		})
		isStaying := slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool { return !device.IsRemoved })
		if node.IsDown || isStaying && !isDraining {
			continue
		}
		// Halted controllers have no verdict, and the findings say so.
		if progress, err := DescribeProgress(status, node.Name); err == nil {
			drains = append(drains, progress)
		}
	}
	return drains
}

func describeMoves(status *controlapi.Status) Progress {
	remainingCount := status.MovingPartitionCount + status.HeldPartitionCount
	return Progress{
		RemainingPartitionCount: remainingCount, IsDone: remainingCount == 0,
		Message: fmt.Sprintf("%d partitions to move, %d in transfer", remainingCount, status.JointPartitionCount),
	}
}

func isLeaving(device controlapi.DeviceStatus) bool {
	return device.IsRemoved || device.IsOut || device.Weight == 0
}

// drain sums the leaving devices of all nodes with one name. A replacement may reuse the name of a
// node or device, and the operator cannot tell which of them a message means unless it holds for all.
type drain struct {
	// leavingNames describes each leaving device. hasStayingDevice means that the name also has a device that is not leaving.
	leavingNames            []string
	hasStayingDevice        bool
	remainingPartitionCount int
	// confirmingCount devices can still report that they are drained, and uncheckedCount devices cannot.
	confirmingCount, uncheckedCount int
}

func collectDrain(nodes []controlapi.NodeStatus, name string) (d drain) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node controlapi.NodeStatus) bool { return node.Name != name })
	isNameReused := len(nodes) > 1
	for index, node := range nodes {
		// A predecessor that is switched off and on no list does not concern the drain of its successor.
		if newest := len(nodes) - 1; index < newest && node.IsDown && isRetired(node) && slices.ContainsFunc(nodes[newest].Devices, isLeaving) {
			continue
		}
		for _, device := range node.Devices {
			if !isLeaving(device) {
				d.hasStayingDevice = true
				continue
			}
			description := fmt.Sprintf("%s (device_id=%d)", device.Name, device.ID)
			if isNameReused {
				description = fmt.Sprintf("%s (device_id=%d of node_id=%d at %s)", device.Name, device.ID, node.ID, node.Address)
			}
			d.leavingNames = append(d.leavingNames, description)
			d.remainingPartitionCount += device.PartitionCount
			switch {
			case device.IsPermanentlyDrained():
			case node.IsDown || device.IsOffline:
				d.uncheckedCount++
			default:
				d.confirmingCount++
			}
		}
	}
	return d
}

func describeDrain(status *controlapi.Status, name string) (Progress, error) {
	d, obstacle := collectDrain(status.Nodes, name), status.FindRedundancyObstacle()
	if len(d.leavingNames) == 0 {
		return Progress{}, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist or is not being drained", name)
	}
	progress := Progress{RemainingPartitionCount: d.remainingPartitionCount}
	subject, suffix := name, ""
	if d.hasStayingDevice {
		subject, suffix = strings.Join(d.leavingNames, ", "), "; keep "+name+" running: its other devices are in service"
	}
	switch {
	case d.remainingPartitionCount > 0:
		progress.Message = fmt.Sprintf("%s is NOT safe to switch off: %d partitions have yet to move away", name, d.remainingPartitionCount)
	case d.confirmingCount > 0:
		progress.Message = name + " is NOT safe to switch off: it is confirming that its copies exist elsewhere"
	case d.uncheckedCount > 0:
		progress.IsDone = true
		progress.Message = "all partitions have left " + subject + ", but the disks cannot be checked: " +
			"keep them until `ringstore verify` reports no lost object" + suffix
	case obstacle != "":
		progress.Message = name + " is NOT safe to switch off: " + obstacle + "; see `ringstore status`"
	case d.hasStayingDevice:
		progress.IsDone, progress.Message = true, "drained and safe to detach: "+subject+suffix
	default:
		progress.IsDone, progress.IsSafeToSwitchOff, progress.Message = true, true, name+" is safe to switch off"
	}
	return progress, nil
}

// WaitForProgress passes each result of GetProgress to observe, which may be nil, until it is done or ctx
// ends. It continues through an outage of the controllers, and fails if only held moves remain.
func (c *Client) WaitForProgress(ctx context.Context, nodeName string, observe func(Progress)) (progress Progress, err error) {
	err = PollUntil(ctx, progressInterval, func() (bool, error) {
		if progress, err = c.GetProgress(ctx, nodeName); err != nil {
			return rpc.GetCode(err) != rpc.CodeUnavailable, err
		}
		if observe != nil {
			observe(progress)
		}
		if progress.IsHeld {
			return true, rpc.Errorf(rpc.CodeConflict, "%s", progress.Message)
		}
		return progress.IsDone, nil
	})
	return progress, err
}
