package bench

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"time"
)

const (
	noOpInterval = 20 * time.Millisecond
	// noOpsPerConnection is the number of requests after which the probe moves to the next endpoint.
	noOpsPerConnection = 25
)

// measureNoOps times `GET /-/live` on the endpoints in turn until ctx ends. A server answers it without touching
// the store, so its latency is that of the generator, the network and the server's scheduler. Any status counts.
func (g *Generator) measureNoOps(ctx context.Context) (latency Latency) {
	for index := g.firstEndpointIndex; sleepFor(ctx, noOpInterval); index++ {
		if e := g.endpoints[index%len(g.endpoints)]; !e.isDead.Load() {
			_ = e.sendNoOps(ctx, &latency) // The workers report the failures of an endpoint.
		}
	}
	return latency
}

func (e *endpoint) sendNoOps(ctx context.Context, latency *Latency) error {
	socket, err := e.dialSocket(ctx, e.probeTimeout)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	reader, request := bufio.NewReader(socket), []byte("GET /-/live HTTP/1.1\r\nHost: "+e.host+"\r\n\r\n")
	for count := 0; count < noOpsPerConnection && sleepFor(ctx, noOpInterval); count++ {
		start := time.Now()
		if err := socket.SetDeadline(start.Add(e.probeTimeout)); err != nil {
			return err
		}
		if _, err := socket.Write(request); err != nil {
			return err
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close() // It can fail only after the copy has.
		if err != nil {
			return err
		}
		latency.addDuration(time.Since(start))
	}
	return nil
}
