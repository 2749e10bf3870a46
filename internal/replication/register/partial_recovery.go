package register

import (
	"maps"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
)

// An undecided key cannot be copied, but need not keep a voter from recovering. A voter that may have lost it stores a skippedKey.

func (c *coordinator) mayHaveLostData(status quorum.Vote[*statusReply]) bool {
	return !status.Reply.IsIntact || mayBeDiskImage(c.server.environment.Maps.Current(), status.Device, status.Reply)
}

// listBlockedKeys returns the undecided proposals that a recovery may skip.
func (c *coordinator) listBlockedKeys() map[catalog.Key]version.Version {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.undecided)
}

// synchronizeRecovering returns the undecided proposals without which targets may be activated.
func (c *coordinator) synchronizeRecovering(promises, targets, voters quorum.Votes[*statusReply]) (map[catalog.Key]version.Version, error) {
	var skippedKeys map[catalog.Key]version.Version
	for {
		err := c.synchronize(promises, targets, voters, skippedKeys)
		blockedKeys := c.listBlockedKeys()
		if err == nil || len(blockedKeys) <= len(skippedKeys) {
			return skippedKeys, err
		}
		skippedKeys = blockedKeys
	}
}

func makeSkippedKeys(undecided map[catalog.Key]version.Version, hasLostData bool) (keys []skippedKey) {
	for _, key := range slices.Sorted(maps.Keys(undecided)) {
		keys = append(keys, skippedKey{Key: key, Version: undecided[key], HasLostData: hasLostData})
	}
	return keys
}
