package register

import (
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
)

// poll is what all voters show of one key.
type poll struct {
	// votes omits the voters that have lost their data.
	votes quorum.Votes[*readReply]
	// unclean holds the voters that may be disk images.
	unclean ring.List
	// silent holds the voters that may still reply. It omits those that are down and out or removed.
	silent ring.List
}

func (p poll) isTrusted(device ring.DeviceID) bool {
	return p.votes.Contains(device) && !slices.Contains(p.unclean, device)
}

func (p poll) mayVote(device ring.DeviceID) bool {
	return p.votes.Contains(device) || slices.Contains(p.silent, device)
}

// selectBelow keeps the votes with a version below bound. A voter that has skipped a version above all of those is unclean or lost.
func (p poll) selectBelow(bound version.Version) poll {
	p.votes = slices.DeleteFunc(slices.Clone(p.votes), func(v quorum.Vote[*readReply]) bool { return !v.Reply.Records[0].Version.Less(bound) })
	var highest version.Version
	for _, v := range p.votes {
		highest = version.Max(highest, version.Max(v.Reply.Records[0].Version, v.Reply.Markers.CompleteThrough))
	}
	for index, v := range p.votes {
		for _, skipped := range v.Reply.SkippedKeys {
			switch {
			case !highest.Less(skipped.Version):
			case skipped.IsIntact:
			case skipped.HasLostData:
				p.votes = slices.Delete(p.votes, index, index+1)
				return p.selectBelow(bound)
			default:
				p.unclean = append(slices.Clip(p.unclean), v.Device)
			}
		}
	}
	return p
}

func (p poll) evaluateVotes(placement ring.Placement) (view, error) {
	views, err := evaluateKeys(placement, p.votes, 1)
	if err != nil {
		return view{}, err
	}
	return views[0], nil
}
