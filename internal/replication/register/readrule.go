package register

import (
	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// view is what a quorum shows of one key.
type view struct {
	// record is nil if the key is absent.
	record   *Record
	isChosen bool
	// markers holds the highest of each marker among the replies.
	markers markers
}

func mergeMarkers(a, b markers) markers {
	return markers{
		Floor:            version.Max(a.Floor, b.Floor),
		CompleteThrough:  version.Max(a.CompleteThrough, b.CompleteThrough),
		ReclaimedThrough: version.Max(a.ReclaimedThrough, b.ReclaimedThrough),
	}
}

// checkFloor is read rule 1: a floor above every checkpoint means that a handoff has dropped
// records that the other replies predate.
func checkFloor(highest markers) error {
	if highest.CompleteThrough.Less(highest.Floor) {
		return rpc.Errorf(rpc.CodeConflict, "floor=%v is above checkpoint=%v", highest.Floor, highest.CompleteThrough)
	}
	return nil
}

func findHighestMarkers(replies quorum.Votes[*readReply]) (highest markers, err error) {
	for _, v := range replies {
		highest = mergeMarkers(highest, v.Reply.Markers)
	}
	return highest, checkFloor(highest)
}

// evaluateKey applies read rules 2 and 3. getHeld returns what replies[index] holds for the key.
func evaluateKey(placement ring.Placement, replies quorum.Votes[*readReply], highest markers, getHeld func(index int) heldRecord) view {
	result := view{markers: highest}
	checkpoint := highest.CompleteThrough
	for index, v := range replies {
		held := getHeld(index)
		heldVersion := held.Record.GetVersion()
		if isVoid := !checkpoint.Less(heldVersion) && v.Reply.Markers.CompleteThrough != checkpoint; guard.VoidsOldRecords && isVoid {
			continue
		}
		switch result.record.GetVersion().Compare(heldVersion) {
		case -1:
			result.record, result.isChosen = held.Record, held.IsChosen
		case 0:
			result.isChosen = result.isChosen || held.IsChosen
		}
	}
	winner := result.record.GetVersion()
	result.isChosen = result.isChosen || !checkpoint.Less(winner) || placement.HasQuorum(func(device ring.DeviceID) bool {
		for index, v := range replies {
			if v.Device == device {
				return getHeld(index).Record.GetVersion() == winner
			}
		}
		return false
	})
	return result
}

// evaluateKeys returns a view of each of the keyCount keys of a readRequest.
func evaluateKeys(placement ring.Placement, replies quorum.Votes[*readReply], keyCount int) ([]view, error) {
	highest, err := findHighestMarkers(replies)
	if err != nil {
		return nil, err
	}
	for _, v := range replies {
		if len(v.Reply.Records) != keyCount {
			return nil, rpc.Errorf(rpc.CodeInternal, "device=%d returned %d records for %d keys", v.Device, len(v.Reply.Records), keyCount)
		}
	}
	views := make([]view, keyCount)
	for keyIndex := range views {
		views[keyIndex] = evaluateKey(placement, replies, highest, func(index int) heldRecord { return replies[index].Reply.Records[keyIndex] })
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
	return Record{State: State{IsTombstone: true}, History: history}
}
