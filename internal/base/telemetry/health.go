package telemetry

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
)

var readinessCheck atomic.Pointer[func() error]

// SetReadinessCheck makes the process ready whenever check returns nil, until ctx ends. The text of an
// error is served without authentication.
func SetReadinessCheck(ctx context.Context, check func() error) {
	readinessCheck.Store(new(func() error {
		if ctx.Err() != nil {
			return errors.New("stopping")
		}
		return check()
	}))
}

func checkReadiness() error {
	if check := readinessCheck.Load(); check != nil {
		return (*check)()
	}
	return errors.New("starting")
}

// AddHealthEndpoints returns a handler that serves GET /-/live and GET /-/ready, and passes all other
// requests to next.
func AddHealthEndpoints(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("GET /-/live", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "live") })
	mux.HandleFunc("GET /-/ready", func(response http.ResponseWriter, _ *http.Request) {
		if err := checkReadiness(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ready")
	})
	return mux
}
