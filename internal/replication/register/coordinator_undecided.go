package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A proposal is undecided while only silent voters can show whether it was chosen. Every read of the partition may need a
// settlement, so that skips its key. A quorum stores a skippedKey, so no read returns a lower version without superseding the proposal.

func (c *coordinator) recordUndecided(key catalog.Key, proposed version.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.undecided == nil {
		c.undecided = map[catalog.Key]version.Version{}
	}
	c.undecided[key] = proposed
}

func (c *coordinator) selectUndecided(changes []change) []catalog.Key {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(listKeys(changes), func(key catalog.Key) bool { return c.undecided[key].IsZero() })
}

// resolveDecidable is resolveUncertain without the keys whose proposals are obsolete, or else undecided. It returns the latter.
// An earlier settlement covers all versions up to coveredThrough.
func (c *coordinator) resolveDecidable() (skippedKeys []record.SkippedKey, coveredThrough version.Version, err error) {
	err = c.resolveUncertainExcept(stageCompared, func(key catalog.Key) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		uncertain, undecided := c.uncertain[key], c.undecided[key]
		if rules.IsObsolete(c.obsoleteRanges, uncertain) {
			coveredThrough = version.Max(coveredThrough, uncertain)
			return true
		}
		if uncertain.IsZero() || undecided.IsZero() {
			return false
		}
		skippedKeys = append(skippedKeys, record.SkippedKey{Key: key, Version: version.Max(uncertain, undecided), IsIntact: true})
		return true
	}, c.server.environment.Runtime.Now().Add(callTimeout))
	slices.SortFunc(skippedKeys, func(a, b record.SkippedKey) int { return a.Version.Compare(b.Version) })
	return skippedKeys, coveredThrough, err
}

// mayAwaitSilentVoter is false for every key of the listing index.
func (c *coordinator) mayAwaitSilentVoter(key catalog.Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return key.Kind() != catalog.KindIndex && (rules.IsObsolete(c.obsoleteRanges, c.uncertain[key]) || !c.undecided[key].IsZero())
}

// ListUndecidedKeys returns, in order, the keys that a current coordinator of the node has found undecided, and has
// not resolved since. It reads no disk.
func (s *Server) ListUndecidedKeys() (keys []catalog.Key) {
	for _, r := range s.listReplicas(holdsBallot) {
		c := r.coordinator.Load()
		if c == nil || !c.IsCurrent() {
			continue
		}
		c.mutex.Lock()
		for key := range c.undecided {
			if !c.uncertain[key].IsZero() {
				keys = append(keys, key)
			}
		}
		c.mutex.Unlock()
	}
	slices.Sort(keys)
	return keys
}

func (s *Server) handleListUndecided(rpc.Peer, *rpc.Empty) (*undecidedReply, error) {
	keys := s.ListUndecidedKeys()
	return &undecidedReply{keys[:min(len(keys), MaxBatchSize)]}, nil
}

// FetchUndecidedKeys returns the first MaxBatchSize keys of Server.ListUndecidedKeys of node. The caller is a node or an administrator.
func FetchUndecidedKeys(environment catalog.Environment, node ring.NodeID) ([]catalog.Key, error) {
	deadline := environment.Runtime.Now().Add(quorum.UnreachableTimeout)
	reply, err := undecidedMethod.Call(environment.Runtime, environment.Transport, rpc.NodePeer(node), &rpc.Empty{}, deadline)
	if err != nil {
		return nil, err
	}
	return reply.Keys, nil
}
