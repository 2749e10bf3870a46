package monitor

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

func TestOnlyTheLatestIncarnationConfirmsMoves(t *testing.T) {
	l := newTestLeader(t)
	latest := l.Map().Devices[1].Incarnation
	// The higher incarnation is that of a start that a restore has discarded.
	for _, incarnation := range []catalog.Incarnation{latest - 1, latest, latest + 1} {
		l.sendHeartbeat(t, 0, controlapi.DeviceHeartbeat{
			Device: 1, Position: controlapi.Position{Incarnation: incarnation}, IsOffline: incarnation < latest,
			ConfirmedMoves: []ring.PartitionID{0},
		})
		if confirmed := l.monitor.ListConfirmedMoves(l.Map()); (len(confirmed) > 0) != (incarnation == latest) {
			t.Errorf("confirmed_moves=%v with incarnation=%d and latest_incarnation=%d", confirmed, incarnation, latest)
		}
	}
}
