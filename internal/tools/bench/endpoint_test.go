package bench

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestFailedProbeAbortsDial(t *testing.T) {
	// The listener accepts nothing, so no TLS handshake ends.
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	silent := testutil.MustSucceed(parseEndpoint("https://"+listener.Addr().String(), &Options{ProbeTimeout: 10 * time.Millisecond}))
	go silent.monitorLiveness(t.Context())
	if _, err := silent.openConnection(time.Minute); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected a cancellation", err)
	}
}
