package register_test

import (
	"encoding/binary"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

func TestHistoryKeepsOnlyUnacknowledgedWrites(t *testing.T) {
	t.Parallel()
	cluster := registertest.NewCluster(registertest.Options{
		Machine: swapMachine{}, Catalog: catalogtest.Options{NodeCount: 5, PartitionCount: 1},
	})
	defer cluster.Close()
	key := catalog.MakeObjectKey(catalogtest.HotBucket, "popular")
	overwriteKey := func(gateway *registertest.Client, count int) (last register.Write, read register.ReadResult) {
		var err error
		isFinished := gateway.Process.Run(time.Minute, func() {
			for index := 0; index < count && err == nil; index++ {
				last, err = gateway.Records.Begin(key, blob.Buffered)
				if err == nil {
					_, err = gateway.Records.Commit(last, register.Change{
						Command: binary.BigEndian.AppendUint64(nil, 1), Authorizer: registertest.Authorizer{},
					})
				}
			}
			if err == nil {
				read, err = gateway.Records.Read(key, register.ReadOptions{WithHistory: true})
			}
		})
		if !isFinished || err != nil {
			t.Fatalf("is_finished=%t error=%v", isFinished, err)
		}
		return last, read
	}
	busy, quiet := cluster.NewClient(rpc.RoleGateway), cluster.NewClient(rpc.RoleGateway)
	acknowledged, _ := overwriteKey(busy, 10)
	unacknowledged, _ := overwriteKey(quiet, 1)
	_, read := overwriteKey(busy, 300)
	record := read.Record
	if history := record.History; len(history.Writes) > 6 || !history.DiscardedThrough.IsZero() {
		t.Errorf("history_length=%d discarded_through=%v, expected at most 6 and zero", len(history.Writes), history.DiscardedThrough)
	}
	if !record.ExcludesBlob(unacknowledged.ID, unacknowledged.Origin) {
		t.Error("the history lacks a write that was not acknowledged")
	}
	if !record.MayHaveAcknowledgedBlob(acknowledged.Origin) {
		t.Errorf("acknowledged_through=%v does not cover upload_start_version=%v", record.History.AcknowledgedThrough,
			acknowledged.Origin.UploadStartVersion)
	}
}
