package register

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/transport/rpc"
)

// view is what a quorum shows of one key.
type view struct {
	// record is nil if the key is absent.
	record   *Record
	isChosen bool
	// isUndecided is Entry.IsUndecided.
	isUndecided bool
	// isRefuted means that rules.IsRefuted holds for record, which is not chosen.
	isRefuted bool
	// omittedBy, unless it is zero, is a voter that has omitted the winning record. The view is then empty and proves nothing.
	omittedBy ring.DeviceID
	// markers holds the highest of each marker among the replies.
	markers record.Markers
	// holders is a subset of the devices that hold record. It is nil if isChosen is set.
	holders ring.List
}

func findHighestMarkers(replies quorum.Votes[*readReply]) (highest record.Markers, err error) {
	for _, v := range replies {
		highest = record.MergeMarkers(highest, v.Reply.Markers)
	}
	return highest, rules.CheckFloor(highest)
}

// evaluateKey applies read rules 2 and 3. getHeld returns what replies[index] holds for the key.
func evaluateKey(
	placement ring.Placement, replies quorum.Votes[*readReply], highest record.Markers, getHeld func(index int) heldRecord,
) (view, error) {
	// The constant capacity keeps votes on the stack.
	votes := make([]rules.Vote, 0, 10)
	for index, v := range replies {
		held := getHeld(index)
		votes = append(votes, rules.Vote{
			Device: v.Device, Version: held.Version, IsChosen: held.IsChosen, IsOmitted: held.IsOmitted,
			CompleteThrough: v.Reply.Markers.CompleteThrough,
		})
	}
	var winner heldRecord
	winnerIndex, isChosen := rules.SelectVote(placement, votes, highest.CompleteThrough)
	if winnerIndex >= 0 {
		winner = getHeld(winnerIndex)
	}
	if winner.IsOmitted {
		return view{omittedBy: replies[winnerIndex].Device}, nil
	}
	record, err := winner.decode()
	result := view{record: record, isChosen: isChosen, markers: highest}
	for index := 0; !isChosen && index < len(replies); index++ {
		if getHeld(index).Version == winner.Version {
			result.holders = append(result.holders, replies[index].Device)
		}
	}
	return result, err
}

// evaluateKeys returns a view of each of the keyCount keys of a readRequest.
func evaluateKeys(placement ring.Placement, replies quorum.Votes[*readReply], keyCount int) ([]view, error) {
	return appendViews(make([]view, 0, keyCount), placement, replies, keyCount)
}

// appendViews is evaluateKeys with the memory of views.
func appendViews(views []view, placement ring.Placement, replies quorum.Votes[*readReply], keyCount int) ([]view, error) {
	highest, err := findHighestMarkers(replies)
	if err != nil {
		return nil, err
	}
	for _, v := range replies {
		if len(v.Reply.Records) != keyCount {
			return nil, rpc.Errorf(rpc.CodeInternal, "device=%d returned %d records for %d keys", v.Device, len(v.Reply.Records), keyCount)
		}
	}
	for keyIndex := range keyCount {
		v, err := evaluateKey(placement, replies, highest, func(index int) heldRecord { return replies[index].Reply.Records[keyIndex] })
		if err != nil {
			return nil, err
		}
		v.isRefuted = !v.isChosen && !isOmitted(v) && isRefutedBy(replies, keyIndex, v.record)
		views = append(views, v)
	}
	return views, nil
}

// getContents returns a copy of the record, or for an absent key a tombstone that inherits the
// bounds of every tombstone that the replies have reclaimed.
func (v view) getContents() Record {
	if v.record != nil {
		return *v.record
	}
	history := &History{DiscardedThrough: v.markers.ReclaimedThrough}
	for class := range history.BlobFences {
		history.BlobFences[class] = v.markers.ReclaimedThrough
	}
	if v.markers.ReclaimedWrittenAt != 0 {
		history.LatestArrival = &Arrival{ReferenceTime: v.markers.ReclaimedWrittenAt}
	}
	return Record{State: State{IsTombstone: true}, History: history}
}

func (v view) toRulesView() rules.View { return rules.View{Record: v.record, Markers: v.markers} }
