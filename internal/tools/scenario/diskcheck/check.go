package diskcheck

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

// Summary counts the live object records, and the verified copies and the anchored blobs that they reference.
type Summary struct{ RecordCount, CopyCount, AnchoredBlobCount int }

// Reporter receives a violation.
type Reporter func(kind, detail string)

type extentID struct {
	blob.Name
	index int
}

// CheckDisks requires a quorum of copies of every live record, and all 3 or 12 copies of every extent that
// one references. disks holds all devices of a cluster that was stopped after its repairs and checkpoints.
func CheckDisks(m *catalog.Map, disks []*Disk, report Reporter) (summary Summary, err error) {
	copies := map[extentID][]Copy{}
	for _, d := range disks {
		for _, stored := range d.Copies {
			id := extentID{blob.Name{Owner: stored.Owner, ID: stored.Blob}, int(stored.Extent)}
			copies[id] = append(copies[id], stored)
		}
	}
	entries := selectChosenRecords(m, disks, report)
	objects := newOfflineService(m, disks, entries)
	defer func() { err = errors.Join(err, objects.closeDisks()) }()
	for _, entry := range entries {
		if entry.Key.Kind() != catalog.KindObject || !entry.Record.IsLive() {
			continue
		}
		summary.RecordCount++
		if err := objects.openHolders(entry); err != nil {
			return summary, err
		}
		references, err := objects.ListReferences(entry.Key, entry.Record)
		if err != nil {
			report("lost-object", fmt.Sprintf("key=%v: %v", entry.Key, err))
		}
		for _, ref := range references.Blobs {
			policy, owner := m.FindKeyBucket(entry.Key).Policy, ref.ResolveOwner(entry.Key)
			if ref.IsAnchored {
				policy, summary.AnchoredBlobCount = ring.Cold, summary.AnchoredBlobCount+1
				if !hasLiveRecord(entries, owner) {
					report("lost-anchor", fmt.Sprintf("key=%v has no live record", owner))
				}
			}
			for index := range ref.CountExtents(policy) {
				count := CountRedundancy(copies[extentID{blob.Name{Owner: owner, ID: ref.ID}, index}])
				summary.CopyCount += count
				if count < policy.CopyCount() {
					report("lost-copy",
						fmt.Sprintf("key=%v blob=%x extent=%d has copy_count=%d, expected %d", entry.Key, ref.ID, index, count, policy.CopyCount()))
				}
			}
		}
	}
	return summary, nil
}

// hasLiveRecord requires entries in key order.
func hasLiveRecord(entries []register.Entry, key catalog.Key) bool {
	index, found := slices.BinarySearchFunc(entries, key, func(entry register.Entry, key catalog.Key) int { return cmp.Compare(entry.Key, key) })
	return found && entries[index].Record.IsLive()
}

type heldRecord struct {
	*register.Record
	disk *Disk
}

// selectChosenRecords returns the latest chosen record of each key of the unfinished buckets, in key order.
func selectChosenRecords(m *catalog.Map, disks []*Disk, report Reporter) (entries []register.Entry) {
	checkpoints, held := map[ring.PartitionID]version.Version{}, map[catalog.Key][]heldRecord{}
	for _, d := range disks {
		for partition, checkpoint := range d.checkpoints {
			checkpoints[partition] = version.Max(checkpoints[partition], checkpoint)
		}
		for _, entry := range d.Records {
			held[entry.Key] = append(held[entry.Key], heldRecord{entry.Record, d})
		}
	}
	for key, records := range held {
		placement, err := m.Locate(key)
		if err != nil {
			report("misrouted-record", fmt.Sprintf("key=%v: %v", key, err))
			continue
		}
		chosen, holderCount := selectChosenRecord(records, placement.Partition, checkpoints[placement.Partition])
		if chosen == nil || m.FindKeyBucket(key).IsFinished() {
			continue
		}
		if expected := placement.Partition.Policy().QuorumSize(); chosen.IsLive() && holderCount < expected {
			report("lost-record-copy", fmt.Sprintf("key=%v partition=%v version=%v has copy_count=%d, expected %d", key,
				placement.Partition, chosen.Version, holderCount, expected))
		}
		entries = append(entries, register.Entry{Key: key, Record: chosen})
	}
	slices.SortFunc(entries, func(a, b register.Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries
}

// selectChosenRecord returns the highest record that a quorum holds above checkpoint, or a complete replica below it.
func selectChosenRecord(
	records []heldRecord, partition ring.PartitionID, checkpoint version.Version,
) (chosen *register.Record, holderCount int) {
	holderCounts := map[version.Version]int{}
	for _, record := range records {
		holderCounts[record.Version]++
	}
	for _, record := range records {
		isChosen := record.disk.checkpoints[partition] == checkpoint
		if checkpoint.Less(record.Version) {
			isChosen = holderCounts[record.Version] >= partition.Policy().QuorumSize()
		}
		if isChosen && chosen.GetVersion().Less(record.Version) {
			chosen = record.Record
		}
	}
	// A proposal that the stop has interrupted replaces the chosen record on a minority.
	for _, record := range records {
		if !record.Version.Less(chosen.GetVersion()) {
			holderCount++
		}
	}
	return chosen, holderCount
}
