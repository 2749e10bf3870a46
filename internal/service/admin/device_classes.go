package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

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

// CheckRingSpace returns an error if preview moves a ring to devices that are too small for its objects.
func (c *Client) CheckRingSpace(ctx context.Context, preview *controlapi.Preview) error {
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
	return checkRingSpace(preview.Policies, status.Nodes, usage.Total)
}

func hasMoves(policy controlapi.PolicyPreview) bool { return policy.MovingPartitionCount > 0 }

// checkRingSpace checks each moving ring against its own members, and all rings against the union of theirs.
func checkRingSpace(policies []controlapi.PolicyPreview, nodes []controlapi.NodeStatus, usage PolicyUsage) error {
	storedBytes := map[string]int64{
		ring.Hot.String():  (usage.Hot.SumBytes() - usage.Hot.ColdClassByteCount) * int64(ring.Hot.CopyCount()),
		ring.Cold.String(): (usage.Cold.SumBytes() + usage.Hot.ColdClassByteCount) / ring.DataFragmentCount * int64(ring.Cold.CopyCount()),
	}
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
	return nil
}
