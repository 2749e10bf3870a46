package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

// A proposal is undecided while only silent voters can show whether it was chosen. Every read of the partition may need a
// settlement, so that skips its key and declares it obsolete. This is safe even if it was chosen: dropping it still needs the proof.

func (c *coordinator) recordUndecided(key catalog.Key, proposed version.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.undecided == nil {
		c.undecided = map[catalog.Key]version.Version{}
	}
	c.undecided[key] = proposed
}

func (c *coordinator) hasDeclaredObsolete(proposed version.Version) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return isObsolete(c.declaredRanges, proposed)
}

// findHighestDeclared returns a version above the chosen records of the keys whose proposals the ballot has declared obsolete, or zero.
func (c *coordinator) findHighestDeclared() version.Version {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.declaredRanges) == 0 {
		return version.Version{}
	}
	return c.declaredRanges[len(c.declaredRanges)-1].Before
}

// resolveDecidable is resolveUncertain without the keys whose proposals are undecided or obsolete. ranges includes those proposals.
// An earlier settlement covers all versions up to coveredThrough.
func (c *coordinator) resolveDecidable() (ranges obsoleteRanges, coveredThrough version.Version, err error) {
	err = c.resolveUncertainExcept(func(key catalog.Key) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		uncertain, undecided := c.uncertain[key], c.undecided[key]
		if isObsolete(c.obsoleteRanges, uncertain) {
			coveredThrough = version.Max(coveredThrough, uncertain)
			return true
		}
		if uncertain.IsZero() || undecided.IsZero() {
			return false
		}
		c.declaredRanges = mergeObsoleteRanges(version.Version{}, c.declaredRanges, encloseVersion(uncertain), encloseVersion(undecided))
		return true
	}, c.server.environment.Runtime.Now().Add(callTimeout))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return mergeObsoleteRanges(version.Version{}, c.obsoleteRanges, c.declaredRanges), coveredThrough, err
}

func encloseVersion(v version.Version) obsoleteRanges {
	return obsoleteRanges{{After: version.Version{Ballot: v.Ballot, Sequence: v.Sequence - 1}, Before: v.Next(), IsUnproven: true}}
}

// mayAwaitSilentVoter is false for every key of the listing index.
func (c *coordinator) mayAwaitSilentVoter(key catalog.Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return key.Kind() != catalog.KindIndex && (isObsolete(c.obsoleteRanges, c.uncertain[key]) || !c.undecided[key].IsZero())
}
