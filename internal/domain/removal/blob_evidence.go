package removal

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

const (
	// maxCopyCount bounds the headers that one removal holds in memory.
	maxCopyCount = 1 << 16
	// verifyTimeout covers reading one page of an inventory from a slow disk.
	verifyTimeout = 30 * time.Second
)

// finding is what the evidence says about a candidate.
type finding uint8

const (
	// findingUnknown means that the evidence is incomplete. The candidate stays as it is.
	findingUnknown finding = iota
	// findingKeep also takes a candidate out of the trash.
	findingKeep
	findingNeedsFence
	findingNeedsConfirmation
	findingRemove
)

// candidate holds local copies of one blob that share their fragment and their TrashedAt.
type candidate struct {
	blob.Name
	headers []blob.Header

	finding       finding
	reason        Reason
	recordVersion version.Version
	ref           blob.Ref
	detail        string
	// isPaced selects controlapi.RemovalPacedOrphan for the fence of an orphan.
	isPaced bool
	// isAlwaysCharged makes the breakers count an orphan even if its fence is already raised.
	isAlwaysCharged bool
	// earlierPartsSize is the size of the other parts that the fence of this candidate excludes.
	earlierPartsSize int64
	// anchor is set if the candidate stands for an anchor. headers then has one element, with only an ID and an Origin.
	anchor *object.Anchor
}

func (c *candidate) isTrashed() bool { return c.headers[0].TrashedAt != 0 }

func (c *candidate) sumExtentSizes() (size int64) {
	size = c.earlierPartsSize
	if c.anchor != nil {
		return size + c.anchor.Blob.ContentSize()
	}
	for index := range c.headers {
		size += c.headers[index].ContentSize()
	}
	return size
}

// inspection is the evidence for one Target.
type inspection struct {
	*removal
	// holder is the ID of device. For anchors, device is nil.
	holder     ring.DeviceID
	device     *device
	placement  ring.Placement
	candidates []*candidate
}

func (i *inspection) selectCandidates(expected finding) (selected []*candidate) {
	for _, c := range i.candidates {
		if c.finding == expected {
			selected = append(selected, c)
		}
	}
	return selected
}

func (i *inspection) makeEntry(c *candidate, action Action) Entry {
	return i.completeEntry(Entry{
		Action: action, Reason: c.reason, Device: i.device.ID, Partition: i.placement.Partition,
		Key: c.Owner, Blob: c.ID, Version: c.recordVersion, Detail: c.detail,
	})
}

// collectEvidence reads the records after the copies, as object.References.Classify requires.
func (i *inspection) collectEvidence(names []blob.Name) {
	names = slices.DeleteFunc(slices.Clone(names), func(name blob.Name) bool { return isOwnerDropped(i.m, name.Owner) })
	if !i.listCandidates(names) {
		i.markUnsettled(i.placement.Partition)
	}
	for _, c := range i.candidates {
		if isBucketFinished(i.m, c.Owner) {
			c.finding, c.reason, c.detail = findingRemove, ReasonFinishedBucket,
				"the catalog lists the bucket as "+i.m.FindBucket(c.Owner.Bucket()).State.String()
		}
	}
	if i.request.Plan.Job == JobGarbage {
		i.findExcludedBlobs(i.selectCandidates(findingUnknown))
	}
	i.applyStoredEvidence(i.selectCandidates(findingUnknown))
	i.classifyCandidates(i.selectCandidates(findingUnknown))
	i.confirmSurplus(i.selectCandidates(findingNeedsConfirmation))
}

// listCandidates selects the trashed copies for JobTrash, and the others for any other job. It reports
// whether it has listed all.
func (i *inspection) listCandidates(names []blob.Name) bool {
	query := blob.Query{Blobs: slices.Compact(slices.SortedFunc(slices.Values(names), blob.CompareNames))}
	for cursor, hasMore := []byte(nil), len(names) > 0; hasMore; hasMore = len(cursor) > 0 {
		if i.copyCount.Load() >= maxCopyCount || i.Runtime.Now().After(i.workDeadline) {
			return false
		}
		page, err := i.device.Disk.Blobs.ListPageForRemoval(i.placement.Partition, query, cursor)
		if err != nil {
			return false
		}
		for index := range page.Copies {
			if info := &page.Copies[index]; (info.Header.TrashedAt != 0) == (i.request.Plan.Job == JobTrash) {
				i.addCopy(info)
			}
		}
		i.copyCount.Add(int64(len(page.Copies)))
		cursor = page.NextCursor
	}
	return true
}

func (i *inspection) addCopy(info *blob.CopyInfo) {
	name := blob.Name{Owner: info.Owner, ID: info.Header.ID}
	for _, c := range slices.Backward(i.candidates) {
		if c.Name != name {
			break
		}
		if first := &c.headers[0]; first.Fragment == info.Header.Fragment && first.TrashedAt == info.Header.TrashedAt &&
			first.Origin.UploadStartVersion == info.Header.Origin.UploadStartVersion {
			c.headers = append(c.headers, info.Header)
			return
		}
	}
	i.candidates = append(i.candidates, &candidate{Name: name, headers: []blob.Header{info.Header}})
}

// findExcludedBlobs settles most retired blobs with one request instead of a quorum. Any chosen record
// that excludes a blob is evidence, because no later one can reference it. That does not hold for a part,
// whose upload an old record may predate. Only the object of an anchor shows whether its write has failed. candidates are ordered by owner.
func (i *inspection) findExcludedBlobs(candidates []*candidate) {
	candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return c.headers[0].Origin.Upload != nil })
	candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return c.Owner.Kind() == catalog.KindAnchor })
	keys := make([]catalog.Key, len(candidates))
	for index, c := range candidates {
		keys[index] = c.Owner
	}
	records := i.Records.ProbeChosen(i.placement, slices.Compact(keys))
	i.addToResult(0, len(candidates)*jobs.ReadCost)
	var references object.References
	for index, c := range candidates {
		if index == 0 || candidates[index-1].Owner != c.Owner {
			// After an error, as without a record, references classifies no blob as garbage.
			references, _ = i.Objects.ListReferences(c.Owner, records[c.Owner])
		}
		if isGarbage(i.classifyBlob(c.ID, c.headers[0].Origin, &references)) {
			c.finding, c.reason, c.recordVersion = findingRemove, selectGarbageReason(records[c.Owner], c.ID), records[c.Owner].GetVersion()
		}
	}
}

func (i *inspection) classifyBlob(id blob.ID, origin blob.Origin, references *object.References) object.Verdict {
	return references.Classify(id, origin, i.clusterTime, i.m.Settings.OrphanAge+i.m.TimeGaps.SumSince(time.UnixMilli(origin.CreatedAt)))
}

func selectGarbageReason(record *register.Record, id blob.ID) Reason {
	if record.IsAbandoned(id) {
		return ReasonAbandoned
	}
	return ReasonGarbage
}

// classifyCandidates judges candidates, which are ordered by owner, by the latest chosen records.
func (i *inspection) classifyCandidates(candidates []*candidate) {
	for batch := range slices.Chunk(candidates, register.MaxBatchSize) {
		keys := make([]catalog.Key, len(batch))
		for index, c := range batch {
			keys[index], c.finding = c.Owner, findingUnknown
		}
		entries, err := i.Records.ReadBatch(i.placement.Partition, keys, register.ReadOptions{WithHistory: true})
		i.addToResult(0, len(keys)*jobs.ReadCost)
		if err != nil {
			return
		}
		var references object.References
		var cache object.ReferenceCache
		var absent []*candidate
		for index, c := range batch {
			if index == 0 || keys[index-1] != c.Owner {
				references, err = i.Objects.ListRetainedBlobs(c.Owner, entries[index].Record, &cache)
			}
			if _, isReferenced := references.FindBlob(c.ID); isReferenced || err == nil {
				i.classifyCandidate(c, entries[index].Record, &references)
			}
			if c.finding == findingRemove && c.reason == ReasonGarbage && cache.IsAbandoned(c.Owner) {
				c.reason = ReasonAbandoned
			}
			if entries[index].Record == nil && (c.finding == findingKeep || c.finding == findingNeedsFence && c.reason == ReasonOrphan) {
				absent = append(absent, c)
			}
		}
		i.findFencedOrphans(absent)
	}
}

func (i *inspection) classifyCandidate(c *candidate, record *register.Record, references *object.References) {
	header := &c.headers[0]
	verdict := i.classifyBlob(c.ID, header.Origin, references)
	isRetired := i.isRetired(c)
	isPart := header.Origin.Upload != nil
	isLostPart := isPart && (record == nil || isGarbage(verdict)) && !isRetired && i.mayHaveLostUpload(c)
	if isLostPart {
		verdict = i.judgeLostPart(c, record, references)
	}
	c.recordVersion = record.GetVersion()
	switch {
	case verdict == object.Referenced && isMisplaced(i.placement, i.holder, header.Fragment):
		c.finding, c.reason = findingNeedsConfirmation, ReasonSurplus
		c.ref, _ = references.FindBlob(c.ID)
	case verdict == object.Referenced:
		c.finding, c.reason, c.detail = findingKeep, ReasonSurplus, "the device is the primary of a referenced copy"
	case isGarbage(verdict):
		c.finding = findingRemove
		if c.reason != ReasonOrphan {
			c.reason = selectGarbageReason(record, c.ID)
		}
	case isPart && !isLostPart && record == nil, !isPart && (c.isTrashed() || isRetired || record.MayHaveAcknowledgedBlob(header.Origin)):
		// No write can be waiting to introduce this blob, but the record that proved it has been
		// reclaimed or has dropped the write from its history.
		c.finding, c.reason = findingNeedsFence, ReasonGarbage
	case verdict == object.NeedsFence:
		c.finding, c.reason = findingNeedsFence, ReasonOrphan
		// Each restart of a node leaves the copies of its unfinished transitions, which must trip no breaker.
		c.isPaced = c.isPaced || c.anchor != nil && c.anchor.IsTransition && !i.precedesRebuild(c)
	default:
		// The write may still commit, which makes a misplaced copy surplus.
		c.finding = findingKeep
		if FindOwnFragment(i.placement, i.holder) != int(header.Fragment) {
			i.markUnsettled(i.placement.Partition)
		}
	}
}

// findFencedOrphans exempts from orphan-age the blobs of absent keys whose upload started below a reclaimed
// tombstone. Their uploads can no longer commit, so raising the fence fails no client. A blob from before a rebuild
// is not exempt, because the rebuild may have lost its record.
func (i *inspection) findFencedOrphans(absent []*candidate) {
	if len(absent) == 0 {
		return
	}
	reclaimedThrough, err := i.Records.FindReclaimed(i.placement)
	if err != nil {
		i.markUnsettled(i.placement.Partition)
		for _, c := range absent {
			if c.finding == findingNeedsFence {
				c.finding = findingUnknown
			}
		}
		return
	}
	for _, c := range absent {
		if c.headers[0].Origin.UploadStartVersion.Less(reclaimedThrough) && !i.precedesRebuild(c) {
			c.finding, c.reason, c.isPaced = findingNeedsFence, ReasonOrphan, true
		}
	}
}

// confirmSurplus asks every primary, at the epoch of the placement, for its own copy.
func (i *inspection) confirmSurplus(candidates []*candidate) {
	if len(candidates) == 0 {
		return
	}
	references := make([]blob.Reference, len(candidates))
	for index, c := range candidates {
		references[index] = blob.Reference{Owner: c.Owner, Ref: c.ref}
	}
	var confirmed, unconfirmed []*candidate
	keep := func(c *candidate, cause error) {
		c.finding, c.detail, unconfirmed = findingKeep, cause.Error(), append(unconfirmed, c)
	}
	// A wait for a suspected primary could outlast the daemon's lease, and so fail the other partitions of the request.
	options := blob.SurveyOptions{PageTimeout: jobs.QueryTimeout, BacksOff: true}
	for index, status := range i.Blobs.Survey(i.placement, references, options) {
		if err := checkPrimariesConfirm(status); err != nil {
			keep(candidates[index], err)
		} else {
			confirmed = append(confirmed, candidates[index])
		}
	}
	detail := fmt.Sprintf("confirmed by devices=%v at placement_epoch=%d", i.placement.BlobPrimaries(), i.placement.Epoch)
	verifiedCounts, requiredCounts := i.verifyReplacements(confirmed)
	for index, c := range confirmed {
		if err := checkReplacementsVerified(verifiedCounts[index], requiredCounts[index]); err != nil {
			keep(c, err)
		} else {
			c.finding, c.detail = findingRemove, detail
		}
	}
	if len(unconfirmed) > 0 {
		i.markUnsettled(i.placement.Partition)
		i.recordRefusal(i.makeEntry(unconfirmed[0], ActionRefused), fmt.Errorf("blob_count=%d: %s", len(unconfirmed), unconfirmed[0].detail))
	}
}

// verifyReplacements makes the primaries read the copies that replace those of each candidate.
func (i *inspection) verifyReplacements(candidates []*candidate) (verifiedCounts, requiredCounts []int) {
	verifiedCounts, requiredCounts = make([]int, len(candidates)), make([]int, len(candidates))
	for _, primary := range i.placement.BlobPrimaries() {
		var indexes []int
		var names []blob.Name
		fragment := FindOwnFragment(i.placement, primary)
		for index, c := range candidates {
			if int(c.headers[0].Fragment) == fragment {
				indexes, names = append(indexes, index), append(names, c.Name)
			}
		}
		isVerified := i.verifyCopies(primary, slices.Compact(names))
		for _, index := range indexes {
			for _, header := range candidates[index].headers {
				requiredCounts[index]++
				if isVerified[header.CopyID()] {
					verifiedCounts[index]++
				}
			}
		}
	}
	return verifiedCounts, requiredCounts
}

func (i *inspection) verifyCopies(primary ring.DeviceID, names []blob.Name) map[blob.CopyID]bool {
	isVerified := map[blob.CopyID]bool{}
	for batch := range slices.Chunk(names, blob.MaxQueryLength) {
		for cursor, hasMore := []byte(nil), true; hasMore; hasMore = len(cursor) > 0 {
			page, err := i.Blobs.ListCopies(i.placement, primary, blob.Query{Blobs: batch, Verify: true}, cursor, i.Runtime.Now().Add(verifyTimeout))
			if err != nil {
				return isVerified
			}
			for _, info := range page.Copies {
				isVerified[info.Header.CopyID()] = info.IsLive()
				i.addToResult(0, int(info.StoredSize))
			}
			cursor = page.NextCursor
		}
	}
	return isVerified
}
