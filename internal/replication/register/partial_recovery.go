package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/quorum"
)

// An obsolete proposal that is undecided cannot be copied, but need not keep an intact voter from recovering. The decision has already
// counted that voter, so its activation creates no quorum below the proposal. A voter that has lost data, or may be a disk image, must wait.

func (c *coordinator) mayHaveLostData(status quorum.Vote[*statusReply]) bool {
	return !status.Reply.IsIntact || mayBeDiskImage(c.server.environment.Maps.Current(), status.Device, status.Reply)
}

// listBlockedKeys returns the keys whose undecided proposals are obsolete.
func (c *coordinator) listBlockedKeys() map[catalog.Key]bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keys := map[catalog.Key]bool{}
	for key, proposed := range c.undecided {
		if isObsolete(c.obsoleteRanges, proposed) {
			keys[key] = true
		}
	}
	return keys
}

// synchronizeRecovering returns those of targets that may be activated.
func (c *coordinator) synchronizeRecovering(promises, targets, voters quorum.Votes[*statusReply]) (quorum.Votes[*statusReply], error) {
	var skippedKeys map[catalog.Key]bool
	for {
		err := c.synchronize(promises, targets, voters, skippedKeys)
		if err == nil {
			return targets, nil
		}
		previousCount := len(skippedKeys)
		skippedKeys, targets = c.listBlockedKeys(), slices.DeleteFunc(slices.Clone(targets), c.mayHaveLostData)
		if len(skippedKeys) <= previousCount || len(targets) == 0 {
			return nil, err
		}
	}
}
