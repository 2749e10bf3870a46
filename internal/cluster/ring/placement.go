// Package ring maps partitions to devices.
package ring

import (
	"fmt"
	"slices"
)

//go:generate go tool msgp -file placement.go -io=false -tests=false
//msgp:ignore Placement List

// NodeID identifies a node. IDs start at 1 and are never reused.
type NodeID uint32

// DeviceID identifies a disk. IDs start at 1 and are never reused.
type DeviceID uint32

// Epoch numbers the ring changes of a cluster, over all policies, starting at 1.
type Epoch uint32

// Policy is a storage policy. Each policy has its own ring.
type Policy uint8

// The storage policies.
const (
	Hot Policy = iota
	Cold
	PolicyCount = 2
)

// The shape of the cold policy's erasure code.
const (
	DataFragmentCount   = 8
	ParityFragmentCount = 4
	// MinParityCount is the number of parity fragments that the write rule requires.
	MinParityCount = 2
)

var policies = [PolicyCount]struct {
	name                                                 string
	faultTolerance, copyCount, writeCount, maxListLength int
}{
	Hot: {name: "hot", faultTolerance: 2, copyCount: 3, writeCount: 3, maxListLength: 5},
	Cold: {
		name: "cold", faultTolerance: 4, copyCount: DataFragmentCount + ParityFragmentCount,
		writeCount: DataFragmentCount + MinParityCount, maxListLength: 16,
	},
}

func (p Policy) String() string { return policies[p].name }

// FaultTolerance returns f, the number of voters that may fail.
func (p Policy) FaultTolerance() int { return policies[p].faultTolerance }

// QuorumSize returns f+1. The first QuorumSize positions of a list are the record primaries.
func (p Policy) QuorumSize() int { return p.FaultTolerance() + 1 }

// VoterCount returns 2f+1. The first VoterCount positions of a list vote.
func (p Policy) VoterCount() int { return 2*p.FaultTolerance() + 1 }

// CopyCount returns the number of replicas or fragments of a blob. The first CopyCount positions
// of a list store them, and the remaining positions are handoffs for blobs.
func (p Policy) CopyCount() int { return policies[p].copyCount }

// WriteCount returns the number of devices of a list that must store a copy before a write succeeds.
func (p Policy) WriteCount() int { return policies[p].writeCount }

// MinListLength returns the number of nodes that the policy needs.
func (p Policy) MinListLength() int { return max(p.VoterCount(), p.CopyCount()) }

// MaxListLength returns the length of a list in a cluster with at least that many nodes.
func (p Policy) MaxListLength() int { return policies[p].maxListLength }

// PartitionID holds a policy in its top 8 bits and a partition index below.
type PartitionID uint32

// MaxPartitionCount is the largest number of partitions in one ring.
const MaxPartitionCount = 1 << 22

// MakePartitionID returns the ID of partition index in the ring of policy.
func MakePartitionID(policy Policy, index int) PartitionID {
	return PartitionID(policy)<<24 | PartitionID(index)
}

// Policy returns the policy whose ring contains the partition.
func (id PartitionID) Policy() Policy { return Policy(id >> 24) }

// Index returns the index of the partition in its ring.
func (id PartitionID) Index() int { return int(id & (1<<24 - 1)) }

func (id PartitionID) String() string {
	if id.Policy() >= PolicyCount {
		return fmt.Sprintf("invalid/%d", uint32(id))
	}
	return fmt.Sprintf("%v/%d", id.Policy(), id.Index())
}

// List holds the devices of a partition by position, each on a different node. It is immutable.
type List []DeviceID

// Placement is the assignment of one partition.
type Placement struct {
	Partition PartitionID
	// Epoch is the ring epoch at which Current or Next last changed.
	Epoch   Epoch
	Current List
	// Next is the list that the partition is moving to. It is nil unless the placement is joint.
	Next List
}

// IsJoint reports whether the partition is moving.
func (p Placement) IsJoint() bool { return p.Next != nil }

// Target returns the list on which the write rule counts copies.
func (p Placement) Target() List {
	if p.IsJoint() {
		return p.Next
	}
	return p.Current
}

// Primaries returns the record primaries of both lists, in order of preference as coordinator.
func (p Placement) Primaries() List { return p.mergePrefixes(p.Partition.Policy().QuorumSize()) }

// BlobPrimaries returns the devices of the current list that store the copies of blobs.
func (p Placement) BlobPrimaries() List { return p.Current[:p.Partition.Policy().CopyCount()] }

// Voters returns the voters of both lists.
func (p Placement) Voters() List { return p.mergePrefixes(p.Partition.Policy().VoterCount()) }

// Devices returns every device of both lists.
func (p Placement) Devices() List { return p.mergePrefixes(p.Partition.Policy().MaxListLength()) }

func (p Placement) mergePrefixes(length int) List {
	devices := slices.Clip(p.Current[:min(length, len(p.Current))])
	for _, device := range p.Next[:min(length, len(p.Next))] {
		if !slices.Contains(devices, device) {
			devices = append(devices, device)
		}
	}
	return devices
}

// HasQuorum reports whether isMember holds for a quorum of the voters of each list.
func (p Placement) HasQuorum(isMember func(DeviceID) bool) bool {
	policy := p.Partition.Policy()
	return p.Current.HasQuorum(policy, isMember) && (p.Next == nil || p.Next.HasQuorum(policy, isMember))
}

// HasQuorum reports whether isMember holds for a quorum of the voters of l.
func (l List) HasQuorum(policy Policy, isMember func(DeviceID) bool) bool {
	memberCount := 0
	for _, device := range l[:policy.VoterCount()] {
		if isMember(device) {
			memberCount++
		}
	}
	return memberCount >= policy.QuorumSize()
}
