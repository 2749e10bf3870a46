package controller

import (
	"log/slog"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const maxLoggedChangeSize = 2048

// logAdminChange records an administrator's request and its outcome, without secret keys.
func logAdminChange(logger *slog.Logger, caller rpc.Peer, change *controlapi.AdminChange, revision catalog.Revision, outcome error) {
	redacted := *change
	if creation := change.CreateTenant; creation != nil {
		redacted.CreateTenant = &controlapi.TenantCreation{Name: creation.Name, AccessKey: catalog.AccessKey{ID: creation.AccessKey.ID}}
	}
	if accessKey := change.CreateAccessKey; accessKey != nil {
		redacted.CreateAccessKey = accessKey.WithoutSecret()
	}
	if target := change.PutTarget; target != nil {
		redacted.PutTarget = target.WithCredential(nil)
	}
	if imported := change.ChangeImport; imported != nil && imported.Start != nil {
		redacted.ChangeImport = new(*imported)
		redacted.ChangeImport.Start = imported.Start.WithCredential(nil)
	}
	// Neither step can fail for a message that was decoded before; a failure would only shorten the text.
	var text strings.Builder
	encoded, _ := redacted.MarshalMsg(nil)
	_, _ = msgp.UnmarshalAsJSON(&text, encoded)
	logger.Info("administrative change", "caller", caller.String(), "change", text.String()[:min(text.Len(), maxLoggedChangeSize)],
		"revision", revision, "error", outcome)
}

// logDelta records the changes of delta that concern an operator.
func logDelta(logger *slog.Logger, previous *catalog.Map, delta *catalog.Delta) {
	for _, node := range delta.Nodes {
		if before := previous.FindNode(node.ID); before != nil && before.IsDown != node.IsDown {
			logger.Info("node liveness changed", "node", node.Name, "is_down", node.IsDown)
		}
	}
	for _, device := range delta.Devices {
		switch before := previous.FindDevice(device.ID); {
		case before == nil:
		case device.IsDeclaredLost && !before.IsDeclaredLost:
			logger.Warn("device declared lost", "node", previous.Nodes[device.Node].Name, "device", device.Name)
		case before.LostIncarnation != device.LostIncarnation:
			logger.Warn("device started with an old or empty disk", "node", previous.Nodes[device.Node].Name, "device",
				device.Name, "incarnation", device.Incarnation)
		case before.IsOffline != device.IsOffline || before.IsOut != device.IsOut || before.IsDrained != device.IsDrained:
			logger.Info("device state changed", "node", previous.Nodes[device.Node].Name, "device", device.Name, "is_offline",
				device.IsOffline, "is_out", device.IsOut, "is_drained", device.IsDrained)
		}
	}
	for _, bucket := range delta.Buckets {
		if bucket.IsFinished() {
			logger.Info("bucket finished", "bucket", bucket.Name, "bucket_id", bucket.ID, "state", bucket.State.String())
		}
	}
	if delta.Epoch != 0 {
		changeCount := 0
		for _, update := range delta.RingChanges {
			changeCount += len(update.Changes)
		}
		logger.Info("ring epoch committed", "epoch", delta.Epoch, "new_ring_count", len(delta.NewRings), "changed_partition_count", changeCount)
	}
}
