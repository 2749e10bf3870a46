package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// planProbes returns the device to probe before the primaries, or 0, and the only device that must read
// the blob, or 0 for all. Every quorum satisfies the read rules, so the plan affects only the number of remote calls.
//
// A local handoff replaces the last primary. It usually lacks the record, which then counts as chosen by the checkpoint
// or by the mark of the coordinator. A retry probes the primaries, whose replies can prove that without a coordinator.
func (a *readAttempt) planProbes() (first, source ring.DeviceID) {
	c, policy := a.client, a.placement.Partition.Policy()
	m, voters := c.environment.Maps.Current(), a.placement.Current[:policy.VoterCount()]
	localIndex := slices.IndexFunc(voters, func(device ring.DeviceID) bool { return m.FindDevice(device).Node == c.blobs.LocalNode })
	primaries := voters[:policy.QuorumSize()]
	if localIndex >= len(primaries) && a.retry.failureCount == 0 && !a.placement.IsJoint() {
		first, primaries = voters[localIndex], primaries[:len(primaries)-1]
	}
	if policy == ring.Hot || !a.options.WithBlob {
		source = c.selectReplica(m, primaries, localIndex)
	} else {
		source = c.blobs.SelectPlainCopySource(a.placement)
	}
	// Without a single source, the reader needs the fragment of every primary.
	if first == 0 || !slices.Contains(primaries, source) {
		return source, source
	}
	return first, source
}

// selectReplica returns a reachable one of primaries, or 0. It prefers that at localIndex, and otherwise draws one.
func (c *Client) selectReplica(m *catalog.Map, primaries ring.List, localIndex int) ring.DeviceID {
	start := localIndex
	if start < 0 || start >= len(primaries) {
		start = int(c.environment.Runtime.Uint64() % uint64(len(primaries)))
	}
	if source := findFirstReachable(c.environment, m, primaries[start:]); source != 0 {
		return source
	}
	return findFirstReachable(c.environment, m, primaries[:start])
}
