package repair

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

type emptySource struct{ catalog.Source }

func (emptySource) Current() *catalog.Map { return new(catalog.Map) }

func TestProgressOfRingThatNodeLacksIsNotInvalid(t *testing.T) {
	server := &Server{environment: catalog.Environment{Maps: emptySource{}}}
	_, err := server.handleSaveProgress(&progressList{Entries: []Progress{{Cursor: FirstCursor}}})
	if rpc.GetCode(err) != rpc.CodeStaleMap {
		t.Errorf("error=%v, expected code=%d", err, rpc.CodeStaleMap)
	}
}
