//go:build unguarded

package guard

import "os"

// The environment variable REMOVED_GUARD selects the guard that this build lacks.
var (
	ChecksRemovals     = isKept("removals")
	AssignsSubstitutes = ChecksRemovals
	VoidsOldRecords    = isKept("old-records")
	ChecksPurgeOrders  = isKept("purge-orders")
	ChecksTransitions  = isKept("transitions")
	RemembersDeletions = isKept("deletions")
)

func isKept(name string) bool { return os.Getenv("REMOVED_GUARD") != name }
