package machine

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

var _ register.ProposalMachine = (*Machine)(nil)

// ListBlobs implements register.ProposalMachine.
func (*Machine) ListBlobs(key catalog.Key, state register.State) (refs []blob.Ref, err error) {
	if state.IsTombstone {
		return nil, nil
	}
	if key.Kind() == catalog.KindAnchor {
		var anchor Anchor
		err = Decode(state.Value, &anchor)
		return []blob.Ref{anchor.Blob}, err
	}
	if key.Kind() == catalog.KindPart {
		var value Part
		err = Decode(state.Value, &value)
		return []blob.Ref{value.Blob}, err
	}
	var value Value
	err = value.DecodeState(&state)
	for _, version := range slices.Concat(value.Versions, value.Trash) {
		refs = append(refs, version.Blob)
	}
	for _, ref := range slices.Concat(value.Pages, value.TrashPages) {
		refs = append(refs, ref.Blob)
	}
	for _, ref := range value.UploadPages {
		refs = append(refs, ref.Page.Blob)
	}
	return refs, err
}

// Postpone implements register.ProposalMachine. It restarts the retention of the trash in the record, which
// includes all that the update has added: only chosen entries move to a page.
func (*Machine) Postpone(m *catalog.Map, key catalog.Key, state register.State, clusterTime time.Time) (register.State, error) {
	if key.Kind() != catalog.KindObject {
		return state, nil
	}
	var value Value
	if err := value.DecodeState(&state); err != nil || len(value.Trash) == 0 {
		return state, err
	}
	if m.ClusterVersion.Permits(rpc.GateVersion6) {
		// The clocks of this coordinator may have stopped, so that it does not know how old clusterTime is.
		// Each TrashedAt stays, because a later one would move an earlier delete into an UndeleteScope.
		value.TrashRetainedSince = pendingRetention
	} else {
		for index := range value.Trash {
			value.Trash[index].TrashedAt = max(value.Trash[index].TrashedAt, clusterTime.UnixMilli())
		}
	}
	// Neither change enlarges the encoding.
	postponed := *value.EncodeState()
	outbox, _ := event.SplitValue(state.Value)
	postponed.Value = outbox.Attach(postponed.Value)
	return postponed, nil
}
