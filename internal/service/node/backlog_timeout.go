package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"
)

// stopTimeoutExtension is the TimeoutStopSec of the systemd units.
const stopTimeoutExtension = backlogTimeout + 2*time.Minute

// makeBacklogContext returns a context that ends after the first backlogTimeout in which countStoredUploads has not grown.
// onRenewal precedes each further backlogTimeout.
func makeBacklogContext(parent context.Context, countStoredUploads func() uint64, onRenewal func()) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	previousCount := countStoredUploads()
	go func() {
		defer cancel()
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(backlogTimeout):
			}
			count := countStoredUploads()
			if count == previousCount {
				return
			}
			previousCount = count
			onRenewal()
		}
	}()
	return ctx, cancel
}

// extendStopTimeout postpones the SIGKILL of systemd, as sd_notify(3) describes.
func extendStopTimeout() {
	slog.Warn("the stop continues to store uploads that ffmpeg has sent", "timeout", backlogTimeout)
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return
	}
	socket, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Name: path, Net: "unixgram"})
	if err == nil {
		defer socket.Close()
		_, err = fmt.Fprintf(socket, "EXTEND_TIMEOUT_USEC=%d", stopTimeoutExtension.Microseconds())
	}
	if err != nil {
		slog.Error("cannot extend the stop timeout of systemd", "notify_socket", path, "error", err)
	}
}
