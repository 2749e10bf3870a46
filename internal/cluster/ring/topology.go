package ring

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// deviceIndex is an index into topology.devices.
type deviceIndex int32

// vacant marks a position without a device.
const vacant deviceIndex = 0

// A list has two groups of positions. Sites and zones are spread over the copy group, and over both together.
const (
	copyGroup = iota
	handoffGroup
	groupCount
)

// A class is a range of positions whose load is balanced separately: the coordinator, the other
// record primaries, the other copies and the handoffs. A class can be empty.
const classCount = 4

type deviceLocation struct {
	id               DeviceID
	node, zone, site int32
}

// topology is the validated input of the solver, without the members of weight 0.
type topology struct {
	policy         Policy
	partitionCount int
	listLength     int
	// devices[vacant] is unused.
	devices       []deviceLocation
	deviceIndexes map[DeviceID]deviceIndex
	nodeCount     int
	// root has sites as children, which have zones, which have nodes, which have devices.
	root  *domain
	zones []*domain
	// spreads[group] applies to the positions up to the end of group.
	spreads [groupCount]zoneSpread
	// Class c has the positions from classBounds[c] up to, and excluding, classBounds[c+1].
	classBounds [classCount + 1]int
	classes     [maxListLength]int
	// seed differs between memberships, so successive plans choose different partitions.
	seed uint64
}

func checkMembers(members []Member) error {
	devices := make(map[DeviceID]bool, len(members))
	zones := map[NodeID]string{}
	for _, member := range members {
		if member.Device == 0 || member.Node == 0 {
			return fmt.Errorf("device=%d node=%d: IDs start at 1", member.Device, member.Node)
		}
		if devices[member.Device] {
			return fmt.Errorf("device=%d is listed twice", member.Device)
		}
		if zone, ok := zones[member.Node]; ok && zone != member.Zone {
			return fmt.Errorf("node=%d is in both zone=%q and zone=%q", member.Node, zone, member.Zone)
		}
		devices[member.Device], zones[member.Node] = true, member.Zone
	}
	return nil
}

func newTopology(policy Policy, partitionCount int, members []Member) (*topology, error) {
	if err := checkMembers(members); err != nil {
		return nil, err
	}
	members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return member.Weight == 0 })
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(
			cmp.Compare(GetSite(a.Zone), GetSite(b.Zone)), cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Device, b.Device))
	})
	t := &topology{
		policy:         policy,
		partitionCount: partitionCount,
		devices:        make([]deviceLocation, 1, len(members)+1),
		deviceIndexes:  make(map[DeviceID]deviceIndex, len(members)),
		root:           &domain{},
	}
	t.addMembers(members)
	if t.nodeCount < policy.MinListLength() {
		return nil, fmt.Errorf("policy=%v node_count=%d required_count=%d: %w", policy, t.nodeCount, policy.MinListLength(), ErrTooFewNodes)
	}
	t.listLength = min(policy.MaxListLength(), t.nodeCount)
	t.classBounds = [...]int{0, 1, policy.QuorumSize(), policy.CopyCount(), t.listLength}
	for class := range classCount {
		for position := t.classBounds[class]; position < t.classBounds[class+1]; position++ {
			t.classes[position] = class
		}
	}
	t.assignShares()
	return t, nil
}

// addMembers requires members sorted by site, zone and node.
func (t *topology) addMembers(members []Member) {
	var site, zone, node *domain
	seedInput := []byte(t.policy.String())
	for index, member := range members {
		if index == 0 || GetSite(member.Zone) != GetSite(members[index-1].Zone) {
			site = t.root.addChild()
		}
		if index == 0 || member.Zone != members[index-1].Zone {
			zone = site.addChild()
			t.zones = append(t.zones, zone)
		}
		if index == 0 || member.Node != members[index-1].Node {
			node = zone.addChild()
			t.nodeCount++
		}
		device := node.addChild()
		device.device = deviceIndex(len(t.devices))
		for _, ancestor := range []*domain{site, zone, node, device} {
			ancestor.weight += int64(member.Weight)
		}
		t.deviceIndexes[member.Device] = device.device
		t.devices = append(t.devices, deviceLocation{member.Device, int32(t.nodeCount - 1), int32(len(t.zones) - 1), int32(len(t.root.children) - 1)})
		seedInput = fmt.Appendf(seedInput, " %d:%d", member.Device, member.Weight)
	}
	t.seed = xxh3.Hash(seedInput)
}

func (t *topology) getGroup(position int) int {
	if position < t.policy.CopyCount() {
		return copyGroup
	}
	return handoffGroup
}

// getGroupBounds returns the first position of group and the position after its last.
func (t *topology) getGroupBounds(group int) (start, end int) {
	if group == copyGroup {
		return 0, t.policy.CopyCount()
	}
	return t.policy.CopyCount(), t.listLength
}

func (t *topology) appendDeviceIDs(list List, row []deviceIndex) List {
	for _, device := range row[:t.listLength] {
		list = append(list, t.devices[device].id)
	}
	return list
}

// rowTable holds one row of devices per partition. A row is longer than topology.listLength if
// the policy allows longer lists; the remainder holds the handoffs of a list that has to shrink.
type rowTable struct {
	stride  int
	devices []deviceIndex
}

func (t *topology) newRowTable() rowTable {
	stride := t.policy.MaxListLength()
	return rowTable{stride, make([]deviceIndex, t.partitionCount*stride)}
}

func (t rowTable) getRow(index int) []deviceIndex {
	return t.devices[index*t.stride : (index+1)*t.stride]
}

func (t rowTable) hasVacantCopy(policy Policy) bool {
	for row := range slices.Chunk(t.devices, t.stride) {
		if slices.Contains(row[:policy.CopyCount()], vacant) {
			return true
		}
	}
	return false
}
