package quorum

import "slices"

// AddVotes precedes Run, and replaces First. It counts votes that an earlier Round has collected for the same request.
func (r *Round[Request, Reply]) AddVotes(votes Votes[Reply]) {
	r.initializeOnce()
	r.First = 0
	for _, vote := range votes {
		r.AddSuccess(slices.Index(r.devices, vote.Device), vote.Reply)
	}
}
