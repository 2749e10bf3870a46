package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

// ClassSpace is the space of the devices of one class, and the policies that use them.
type ClassSpace struct {
	Class    string   `json:"class"`
	Policies []string `json:"policies"`
	Space
}

func listAdmittingPolicies(m *catalog.Map, class string) []string {
	policies := []string{}
	for policy := range ring.Policy(ring.PolicyCount) {
		if m.Settings.AdmitsClass(policy, class) {
			policies = append(policies, policy.String())
		}
	}
	return policies
}

func (r *Report) assessClasses(m *catalog.Map) {
	classes := map[string]bool{}
	var unused []string
	for _, node := range r.Nodes {
		for _, device := range node.Devices {
			if device.IsEmptied() {
				continue
			}
			classes[device.Class] = true
			if !device.IsRemoved && len(listAdmittingPolicies(m, device.Class)) == 0 {
				unused = append(unused, node.Name+"/"+device.Name)
			}
		}
	}
	r.addNames(HealthOK, "devices_unused", "devices whose class no ring uses", unused, "run `ringstore device set-class CLASS NODE/DEVICE`")
	if len(classes) == 1 && classes[""] {
		return
	}
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		space := sumSpace(r.Nodes, func(device controlapi.DeviceStatus) bool { return device.Class == class })
		r.Classes = append(r.Classes, ClassSpace{class, listAdmittingPolicies(m, class), space})
	}
}

// CheckRingSpace returns an error if preview moves a ring to devices that are too small for its objects, or on too few nodes.
func (c *Client) CheckRingSpace(ctx context.Context, preview *controlapi.Preview) error {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return err
	}
	if err := checkRingsCanMove(m, preview.Policies); err != nil {
		return err
	}
	if !slices.ContainsFunc(preview.Policies, hasMoves) {
		return nil
	}
	status, err := c.GetStatus()
	if err != nil {
		return err
	}
	usage, err := c.GetUsage(ctx, "")
	if err != nil {
		return err
	}
	if usage.FailedBucketCount > 0 {
		return fmt.Errorf("the required space is unknown, because bucket_count=%d listings did not answer: try again", usage.FailedBucketCount)
	}
	if err := checkRingSpace(preview.Policies, status.Nodes, usage.Total); err != nil || m.Settings.TrashRetention <= maxIgnoredRetention {
		return err
	}
	return checkSpaceWithTrash(preview.Policies, listRingMembers(m), status.Nodes, computeStoredBytes(usage.Total))
}

func hasMoves(policy controlapi.PolicyPreview) bool { return policy.MovingPartitionCount > 0 }

// checkRingsCanMove refuses to take devices from a ring whose remaining members are on too few nodes, because others are out. Its moves
// would wait for their return, and then start without a check of the space.
func checkRingsCanMove(m *catalog.Map, policies []controlapi.PolicyPreview) error {
	for policy := range ring.Policy(ring.PolicyCount) {
		index := slices.IndexFunc(policies, func(p controlapi.PolicyPreview) bool { return p.Policy == policy.String() && !p.IsNew })
		if index < 0 {
			continue
		}
		isMember, nodes, losesMember := makeDeviceSet(policies[index].Members), map[ring.NodeID]bool{}, false
		for device := range m.AllDevices() {
			if isMember[device.ID] {
				nodes[device.Node] = true
			} else if m.IsAssignable(policy, device) {
				losesMember = true
			}
		}
		if losesMember && len(nodes) < policy.MinListLength() {
			return fmt.Errorf("policy=%v needs %d nodes, but the change leaves node_count=%d with a device that is not out: start the others first",
				policy, policy.MinListLength(), len(nodes))
		}
	}
	return nil
}

func makeDeviceSet(devices []ring.DeviceID) map[ring.DeviceID]bool {
	set := map[ring.DeviceID]bool{}
	for _, device := range devices {
		set[device] = true
	}
	return set
}

// estimateShare returns the part of byteCount that a ring, which divides it among isMember by weight, stores on isSelected.
func estimateShare(byteCount int64, nodes []controlapi.NodeStatus, isMember, isSelected map[ring.DeviceID]bool) int64 {
	var selectedWeight, totalWeight float64
	for _, node := range nodes {
		for _, device := range node.Devices {
			if isMember[device.ID] {
				totalWeight += float64(device.Weight)
			}
			if isMember[device.ID] && isSelected[device.ID] {
				selectedWeight += float64(device.Weight)
			}
		}
	}
	return int64(float64(byteCount) * selectedWeight / max(totalWeight, 1))
}

// checkSharedSpace checks the devices that all rings use.
func checkSharedSpace(policies []controlapi.PolicyPreview, nodes []controlapi.NodeStatus, storedBytes map[string]int64) error {
	isShared := makeDeviceSet(policies[0].Members)
	for _, policy := range policies[1:] {
		isMember := makeDeviceSet(policy.Members)
		maps.DeleteFunc(isShared, func(device ring.DeviceID, _ bool) bool { return !isMember[device] })
	}
	var requiredBytes int64
	for _, policy := range policies {
		requiredBytes += estimateShare(storedBytes[policy.Policy], nodes, makeDeviceSet(policy.Members), isShared)
	}
	capacityBytes := sumSpace(nodes, func(device controlapi.DeviceStatus) bool { return isShared[device.ID] }).CapacityBytes
	if requiredBytes > capacityBytes/100*fullDevicePercent {
		return fmt.Errorf("the devices that both policies use need stored_bytes=%d, which is over %d%% of their capacity_bytes=%d",
			requiredBytes, fullDevicePercent, capacityBytes)
	}
	return nil
}

// maxIgnoredRetention is the trash-retention up to which moved copies count as freed at once.
const maxIgnoredRetention = time.Minute

// checkSpaceWithTrash adds what the members of a ring receive to what they hold now, because the copies that leave them stay in
// their trash, also under disk pressure. previous holds the members of each policy before the change.
func checkSpaceWithTrash(
	policies []controlapi.PolicyPreview, previous map[string][]ring.DeviceID, nodes []controlapi.NodeStatus, storedBytes map[string]int64,
) error {
	for _, checked := range policies {
		isChecked, incomingBytes := makeDeviceSet(checked.Members), int64(0)
		for _, policy := range policies {
			after := estimateShare(storedBytes[policy.Policy], nodes, makeDeviceSet(policy.Members), isChecked)
			incomingBytes += max(after-estimateShare(storedBytes[policy.Policy], nodes, makeDeviceSet(previous[policy.Policy]), isChecked), 0)
		}
		space := sumSpace(nodes, func(device controlapi.DeviceStatus) bool { return isChecked[device.ID] })
		if hasMoves(checked) && incomingBytes > 0 && space.UsedBytes+incomingBytes > space.CapacityBytes/100*fullDevicePercent {
			return fmt.Errorf("the devices of policy=%s have used_bytes=%d and would receive incoming_bytes=%d, which is over %d%% of their "+
				"capacity_bytes=%d while moved copies stay in the trash: move one ring and wait for trash-retention, or lower it to %v",
				checked.Policy, space.UsedBytes, incomingBytes, fullDevicePercent, space.CapacityBytes, maxIgnoredRetention)
		}
	}
	return nil
}

// listRingMembers returns the devices that each policy of m should use.
func listRingMembers(m *catalog.Map) map[string][]ring.DeviceID {
	members := map[string][]ring.DeviceID{}
	for policy := range ring.Policy(ring.PolicyCount) {
		for device := range m.AllDevices() {
			if m.IsAssignable(policy, device) {
				members[policy.String()] = append(members[policy.String()], device.ID)
			}
		}
	}
	return members
}

func computeStoredBytes(usage PolicyUsage) map[string]int64 {
	return map[string]int64{
		ring.Hot.String():  (usage.Hot.SumBytes() - usage.Hot.ColdClassByteCount) * int64(ring.Hot.CopyCount()),
		ring.Cold.String(): (usage.Cold.SumBytes() + usage.Hot.ColdClassByteCount) / ring.DataFragmentCount * int64(ring.Cold.CopyCount()),
	}
}

// checkRingSpace checks each moving ring against its own members, and all rings against the union and the intersection of theirs.
func checkRingSpace(policies []controlapi.PolicyPreview, nodes []controlapi.NodeStatus, usage PolicyUsage) error {
	storedBytes := computeStoredBytes(usage)
	for _, group := range append(slices.Collect(slices.Chunk(policies, 1)), policies) {
		var requiredBytes int64
		var names []string
		isMember := map[ring.DeviceID]bool{}
		for _, policy := range group {
			requiredBytes, names = requiredBytes+storedBytes[policy.Policy], append(names, policy.Policy)
			for _, device := range policy.Members {
				isMember[device] = true
			}
		}
		capacityBytes := sumSpace(nodes, func(device controlapi.DeviceStatus) bool { return isMember[device.ID] }).CapacityBytes
		if slices.ContainsFunc(group, hasMoves) && requiredBytes > capacityBytes/100*fullDevicePercent {
			return fmt.Errorf("policy=%s needs stored_bytes=%d, which is over %d%% of the capacity_bytes=%d that its devices have reported",
				strings.Join(names, "+"), requiredBytes, fullDevicePercent, capacityBytes)
		}
	}
	return checkSharedSpace(policies, nodes, storedBytes)
}
