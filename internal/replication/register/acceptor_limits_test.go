package register

import (
	"testing"

	"ringstore/internal/transport/rpc"
)

func TestAcceptorMethodsBoundTheirHandlers(t *testing.T) {
	t.Parallel()
	const maxHandlerCount = 64
	mux, blockingCount := rpc.NewMux(), 0
	new(Server).registerAcceptor(mux)
	for id := statusMethod.ID; id < observeMethod.ID; id++ {
		handler, err := mux.FindHandler(rpc.NodePeer(1), id)
		if err != nil || !handler.MayBlock {
			continue
		}
		blockingCount++
		if limit := handler.Method.MaxConcurrency; limit == 0 || limit > maxHandlerCount {
			t.Errorf("method=%s has max_concurrency=%d, expected 1 to %d", handler.Method.Name, limit, maxHandlerCount)
		}
	}
	if blockingCount == 0 {
		t.Error("no method of an acceptor has a blocking handler")
	}
}
