package admin

import (
	"fmt"
	"slices"
	"strings"
)

const absentHolderAction = "start each with its disk; only if a disk cannot return, start it with an empty one, or remove it"

// CheckRebuildHolders fails if the rebuild of one of partitions would have to omit a device that may hold its records.
func CheckRebuildHolders(partitions []Partition) error {
	for _, partition := range partitions {
		if len(partition.AbsentHolders) > 0 {
			return fmt.Errorf("devices=%s are down, and may hold records of partition=%s from a placement that a restore has discarded: %s",
				strings.Join(partition.AbsentHolders, ","), partition.Name, absentHolderAction)
		}
	}
	return nil
}

// addWaitingRebuilds reports the devices that have failed between the order of a rebuild and its execution.
func (r *Report) addWaitingRebuilds(partitions []Partition) {
	var names []string
	for _, partition := range partitions {
		if partition.isRebuildOpen {
			names = append(names, partition.AbsentHolders...)
		}
	}
	slices.Sort(names)
	r.addNames(HealthCritical, "rebuild_waiting", "rebuilds wait for these devices, which may hold their records", slices.Compact(names),
		absentHolderAction)
	r.sortFindings()
}
