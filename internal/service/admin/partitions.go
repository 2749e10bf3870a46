package admin

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// Partition describes the placement of a partition.
type Partition struct {
	ID    ring.PartitionID `json:"-"`
	Name  string           `json:"partition"`
	Epoch ring.Epoch       `json:"placement_epoch"`
	// HasQuorum means that enough voters answer. They may still be recovering.
	HasQuorum bool       `json:"has_quorum"`
	Current   []Position `json:"current"`
	// Next is empty unless the partition is moving.
	Next []Position `json:"next,omitempty"`
	// PossibleLoss is what a rebuild from the voters that answer would lose.
	PossibleLoss register.LossExtent `json:"possible_loss,omitempty"`
	// AbsentHolders, of the form NODE/DEVICE, are down and may hold records that a rebuild after a restore must read.
	AbsentHolders []string `json:"absent_holders,omitempty"`
	isRebuildOpen bool
}

// Position is one entry of a partition's device list.
type Position struct {
	Node       string              `json:"node"`
	Device     string              `json:"device"`
	IsVoter    bool                `json:"voter"`
	IsDown     bool                `json:"down"`
	VoterState register.VoterState `json:"voter_state,omitempty"`
	// IsAwaited means that the partition answers 503 until this device answers or is declared lost.
	IsAwaited bool `json:"awaited,omitempty"`
}

// ParsePartition is the inverse of ring.PartitionID.String.
func ParsePartition(name string) (ring.PartitionID, error) {
	policyName, indexText, _ := strings.Cut(name, "/")
	index, err := strconv.ParseUint(indexText, 10, 32)
	for policy := range ring.Policy(ring.PolicyCount) {
		if err == nil && index < ring.MaxPartitionCount && policy.String() == policyName {
			return ring.MakePartitionID(policy, int(index)), nil
		}
	}
	return 0, rpc.Errorf(rpc.CodeInvalid, "partition=%q is not of the form hot/INDEX or cold/INDEX", name)
}

// DescribePartition returns the current placement of the partition with the name, and the state of its voters.
func (c *Client) DescribePartition(ctx context.Context, name string) (Partition, error) {
	connection, err := c.connectForQuery(ctx)
	if err != nil {
		return Partition{}, err
	}
	m := connection.Follower.Current()
	placement, err := findPlacement(m, name)
	if err != nil {
		return Partition{}, err
	}
	return inspectPartition(connection.Environment, m, placement), nil
}

func findPlacement(m *catalog.Map, name string) (ring.Placement, error) {
	id, err := ParsePartition(name)
	if err != nil {
		return ring.Placement{}, err
	}
	placement, found := m.FindPlacement(id)
	if !found {
		return ring.Placement{}, rpc.Errorf(rpc.CodeNotFound, "partition=%v does not exist", id)
	}
	return placement, nil
}

func inspectPartition(environment catalog.Environment, m *catalog.Map, placement ring.Placement) Partition {
	id, quorum := placement.Partition, register.InspectQuorum(environment, m, placement)
	var absentHolders []string
	for _, id := range quorum.AbsentHolders {
		device := m.FindDevice(id)
		absentHolders = append(absentHolders, m.FindNode(device.Node).Name+"/"+device.Name)
	}
	return Partition{
		AbsentHolders: absentHolders, isRebuildOpen: m.FindRebuildOrder(placement) != nil,
		ID: id, Name: id.String(), Epoch: placement.Epoch, HasQuorum: quorum.HasAnsweringQuorum, PossibleLoss: quorum.PossibleLoss,
		Current: describePositions(m, id.Policy(), placement.Current, quorum), Next: describePositions(m, id.Policy(), placement.Next, quorum),
	}
}

func describePositions(m *catalog.Map, policy ring.Policy, list ring.List, quorum register.QuorumState) []Position {
	var positions []Position
	for index, id := range list {
		device := m.FindDevice(id)
		positions = append(positions, Position{
			Node: m.FindNode(device.Node).Name, Device: device.Name, IsVoter: index < policy.VoterCount(), IsDown: m.IsDeviceDown(id),
			VoterState: quorum.Voters[id], IsAwaited: slices.Contains(quorum.AwaitedDevices, id),
		})
	}
	return positions
}
