package register

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// Other voters can choose a proposal, and its update can be answered, while the coordinator's own disk is still writing.
func TestQueuedAcceptRetainsItsPayload(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	store := memstore.New(process, memstore.Options{MinCommitLatency: time.Second, MaxCommitLatency: time.Second})
	d, err := openDevice(process, Disk{ID: 1, Incarnation: 1, IsNew: true, Store: store},
		catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}))
	RequireCode(t, err, 0)
	queueAccept := func(sequence uint64) rpc.Payload {
		record := makeEntries(makeVersion(1, sequence))[0].Record
		request := &acceptRequest{
			Header: makeBallotHeader(1), Proposals: []proposal{{Key: testKey, Record: record}}, Payload: rpc.Payload{Owner: newTestBuffer()},
		}
		RequireCode(t, d.getReplica(testPlacement.Partition).accept(request, func() error { return nil }, func(error) {}), 0)
		request.Owner.Release()
		return request.Payload
	}
	committed := queueAccept(1)
	world.RunFor(time.Minute)
	if hasReference(committed.Owner) {
		t.Error("the payload of a committed accept has not been released")
	}
	if !hasReference(queueAccept(2).Owner) {
		t.Error("the payload of a queued accept has been released")
	}
}

func TestProposalWithSeveralBlobsOwnsTheirData(t *testing.T) {
	var d draft
	for index := range byte(2) {
		request := &updateRequest{Inline: &blob.Copy{Header: blob.Header{ID: blob.ID{index}}}, Payload: rpc.Payload{Data: []byte{index}}}
		d.inlineUpdates = append(d.inlineUpdates, &queuedUpdate{updateRequest: request})
	}
	request := d.makeAcceptRequest(testKey, 0)
	for index, inline := range request.Proposals[0].Blobs {
		d.inlineUpdates[index].Data[0] = 0xff
		if !bytes.Equal(inline.Data, []byte{byte(index)}) || inline.Header.ID != d.record.Attached[index] {
			t.Errorf("blob at index=%d is %+v after the release of its update", index, inline)
		}
	}
	if len(request.Proposals[0].Blobs) != 2 || len(request.Data) != 0 {
		t.Errorf("request=%+v, expected 2 blobs and no payload", request)
	}
}
