package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/config"
	"ringstore/internal/tools/devcluster"
)

const (
	metricsHeaderTimeout = 10 * time.Second
	metricsIdleTimeout   = 5 * time.Minute
)

// newProcessCommand returns a command that loads file, of which process is a part, applies the keys that
// all processes share, and calls run, which returns when its context ends.
func newProcessCommand(name, summary string, file config.File, process *config.Process, run func(context.Context) error) *cobra.Command {
	command := newCommand(name, summary)
	command.Long = summary + ".\n\nA flag overrides the variable RINGSTORE_KEY, which overrides the key in the --config file."
	config.AddFlags(command.Flags(), file)
	lockPath := command.Flags().String("lock-file", "", "hold a shared lock on this `file`, through which 'ringstore dev' finds the process")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := loadConfig(command, file); err != nil {
			return err
		}
		if err := configureRuntime(process); err != nil {
			return err
		}
		if *lockPath != "" {
			lock, err := devcluster.AcquireProcessLock(*lockPath)
			if err != nil {
				return err
			}
			defer lock.Close()
		}
		if process.MetricsAddress != "" {
			server, err := startMetricsServer(process)
			if err != nil {
				return err
			}
			defer server.Close()
		}
		slog.Info("starting", "role", name, "version", describeBuild().Version, "pid", os.Getpid(), "max_threads",
			runtime.GOMAXPROCS(0), "controllers", process.Controllers)
		if err := run(command.Context()); err != nil && !errors.Is(err, context.Canceled) {
			return err
		}
		slog.Info("stopped", "role", name)
		return nil
	}
	return command
}

func configureRuntime(process *config.Process) error {
	if process.MaxThreads > 0 {
		runtime.GOMAXPROCS(process.MaxThreads)
	}
	cpuload.SetTimerSlack()
	if !process.HasProfiling {
		// Sampling allocations takes 1% of a node's CPU.
		runtime.MemProfileRate = 0
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(process.LogLevel)); err != nil {
		return err
	}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if process.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	slog.SetDefault(slog.New(handler))
	return nil
}

// startMetricsServer serves the default Prometheus registry.
func startMetricsServer(process *config.Process) (*http.Server, error) {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	if process.HasProfiling {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	var handler http.Handler = mux
	if process.MetricsTokenPath != "" {
		var err error
		if handler, err = requireBearerToken(process.MetricsTokenPath, mux); err != nil {
			return nil, fmt.Errorf("metrics_token_file: %w", err)
		}
	}
	listener, err := net.Listen("tcp", process.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("metrics_address: %w", err)
	}
	server := &http.Server{
		Handler: telemetry.AddHealthEndpoints(handler), ReadHeaderTimeout: metricsHeaderTimeout, IdleTimeout: metricsIdleTimeout,
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("the metrics server stopped", "error", err)
		}
	}()
	return server, nil
}
