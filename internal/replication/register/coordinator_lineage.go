package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
)

// An obsolete version shows only that one proposal failed, or was superseded. Its contents may have been chosen under another version.
// A coordinator repeats the highest record of a quorum, so every such version below a re-proposal is among those that it descends
// from. Record.Lineage lists them. A settlement leaves the latest chosen version out of its ranges, so the contents are chosen
// exactly if one of those versions is not obsolete.

// maxLineageLength bounds record.Lineage.Versions. A longer lineage becomes unknown.
const maxLineageLength = 16

// makeLineage returns the Record.Lineage of a re-proposal of v.
func (c *coordinator) makeLineage(v view) *record.Lineage {
	repeated := v.record
	switch {
	case v.isChosen || repeated.IsIntent() || repeated.Lineage != nil && repeated.Lineage.IsChosen:
		return &record.Lineage{IsChosen: true}
	case repeated.ContentVersion == nil:
		return &record.Lineage{Versions: []version.Version{repeated.Version}, ReplacesAbsentKey: repeated.ReplacesAbsentKey}
	case repeated.Lineage == nil || len(repeated.Lineage.Versions) == maxLineageLength:
		return nil
	}
	extended := *repeated.Lineage
	extended.Versions = append(slices.Clone(extended.Versions), repeated.Version)
	return &extended
}

// repeatsChosenContents reports whether the record of v, which a range proves obsolete, has the contents of the latest chosen one.
func (c *coordinator) repeatsChosenContents(v view) bool {
	lineage := v.record.Lineage
	return lineage != nil && (lineage.IsChosen || slices.ContainsFunc(lineage.Versions, func(earlier version.Version) bool {
		// No range covers the versions up to a checkpoint.
		return v.markers.CompleteThrough.Less(earlier) && !rules.IsObsolete(c.getObsoleteRanges(), earlier)
	}))
}

// hasObsoleteLineage reports whether ranges that are proven for key contain proposed and all of its earlier versions.
func (c *coordinator) hasObsoleteLineage(key catalog.Key, proposed *Record) bool {
	mayBeChosen := func(v version.Version) bool { return !rules.IsProvenObsolete(c.getObsoleteRanges(), key, v, v) }
	lineage := proposed.Lineage
	return lineage != nil && !lineage.IsChosen && !mayBeChosen(proposed.Version) && !slices.ContainsFunc(lineage.Versions, mayBeChosen)
}

// isNeverChosen reports whether the ranges show that no proposal of the contents of proposed was chosen.
func (c *coordinator) isNeverChosen(key catalog.Key, proposed *Record) bool {
	return c.hasObsoleteContents(key, proposed, proposed.Version) || c.hasObsoleteLineage(key, proposed)
}
