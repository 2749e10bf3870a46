package blob

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
)

func TestBackgroundReadYieldsOnlyToActiveClients(t *testing.T) {
	background := readRequest{Priority: uint8(storage.PriorityMaintenance), IsSequential: true}
	for isIdle, expected := range map[bool]readRequest{
		false: {Priority: uint8(storage.PriorityMaintenance)}, true: {Priority: uint8(storage.PriorityClient), IsSequential: true},
	} {
		server := &Server{IsNodeIdle: func() bool { return isIdle }}
		if actual := *server.scheduleRead(&background); actual != expected {
			t.Errorf("is_idle=%t: request=%+v, expected %+v", isIdle, actual, expected)
		}
	}
}

func TestAnchoredPartsOfOneObjectShareARun(t *testing.T) {
	describeKey := func(name string, id ID) string {
		owner := catalog.MakeAnchorKey(catalog.MakeObjectKey(1, name), id)
		put := storage.Operation{Key: Address{Owner: owner, CopyID: CopyID{Blob: id}}.StorageKey()}
		describeRun(&put, &Header{}, true)
		return string(put.Key[:put.Blob.RunKeyLength])
	}
	if first, second, other := describeKey("a", ID{1}), describeKey("a", ID{2}), describeKey("b", ID{1}); first != second || first == other {
		t.Errorf("run keys=%q, %q and %q, expected only the first two to be equal", first, second, other)
	}
}
