//go:build !unguarded

// Package guard names the safety checks that a build with the tag `unguarded` can remove, to show that
// the scenarios detect their absence. In any other build they are constants.
package guard

const (
	// ChecksRemovals makes a removal require the current ring epoch, a live lease, a partition that is not
	// moving, and the confirmation of the primaries. It also stops the permits while a change waits for the outstanding ones.
	ChecksRemovals = true
	// AssignsSubstitutes is removed with ChecksRemovals, because a substitute would repair the loss before the scenario reads the disks.
	AssignsSubstitutes = true
	// VoidsOldRecords discards a record below a checkpoint unless a complete replica holds it.
	VoidsOldRecords = true
	// ChecksPurgeOrders makes a purge require an administrator's order for the bucket ID.
	ChecksPurgeOrders = true
	// ChecksTransitions makes the commit of a transition require the copied version, a due rule and all fragments.
	ChecksTransitions = true
	// RemembersDeletions makes the commit of an imported or replicated version refuse one that either site has deleted.
	RemembersDeletions = true
)
