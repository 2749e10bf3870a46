package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
)

const (
	maxReloadRequestSize = 4 << 20
	reloadRequestTimeout = time.Minute
)

// Reloads tells a node when and how to read its configuration again. The zero value never does.
type Reloads struct {
	Signals <-chan os.Signal
	// LoadSettings returns a validated configuration.
	LoadSettings func() (config.Node, error)
}

// reloadRequest carries the tables themselves. Under the packaged unit, the running node sees only the file that
// existed at its start, and an editor replaces that file.
type reloadRequest struct{ Devices []config.Device }

type reloadReply struct {
	Outcomes *controlapi.DeviceOutcomes
	Error    string
}

// RequestReload passes the tables of settings to the node on settings.ReloadSocketPath, and waits for the result.
func RequestReload(ctx context.Context, settings config.Node) (*controlapi.DeviceOutcomes, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", settings.ReloadSocketPath)
	if err != nil {
		return nil, fmt.Errorf("connect to the running node on reload_socket: %w", err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var reply reloadReply
	if err = json.NewEncoder(connection).Encode(reloadRequest{Devices: settings.Devices}); err == nil {
		err = json.NewDecoder(connection).Decode(&reply)
	}
	if err != nil {
		return nil, fmt.Errorf("no reply on reload_socket; the reload may still take effect: %w", err)
	}
	if reply.Outcomes == nil {
		return nil, errors.New(reply.Error)
	}
	return reply.Outcomes, nil
}

// listenForReloads replaces the socket of a process that has died. The caller holds rpc_address, so that is not this node.
func listenForReloads(ctx context.Context, path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if connection, err := new(net.Dialer).DialContext(ctx, "unix", path); err == nil {
			return nil, errors.Join(fmt.Errorf("another process listens on reload_socket=%q", path), connection.Close())
		}
		// Listen reports a socket that remains.
		_ = os.Remove(path)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", path)
	if err != nil {
		return nil, fmt.Errorf("listen on reload_socket: %w", err)
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// serveReloads returns once listener is closed.
func (m *deviceManager) serveReloads(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("cannot accept a connection on reload_socket", "error", err)
			time.Sleep(time.Second)
			continue
		}
		go m.answerReload(connection)
	}
}

func (m *deviceManager) answerReload(connection net.Conn) {
	defer connection.Close()
	var request reloadRequest
	var reply reloadReply
	err := connection.SetReadDeadline(time.Now().Add(reloadRequestTimeout))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(connection, maxReloadRequestSize)).Decode(&request)
	}
	if err == nil {
		reply.Outcomes, err = m.reloadDevices(request.Devices)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	logReload(reply.Outcomes, err)
	// The log has the result if the caller has left.
	_ = json.NewEncoder(connection).Encode(reply)
}

// reloadOnSignals returns when ctx ends.
func (m *deviceManager) reloadOnSignals(ctx context.Context, reloads Reloads) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-reloads.Signals:
		}
		settings, err := reloads.LoadSettings()
		if err != nil {
			logReload(nil, fmt.Errorf("the configuration was not loaded: %w", err))
			continue
		}
		logReload(m.reloadDevices(settings.Devices))
	}
}

func logReload(outcomes *controlapi.DeviceOutcomes, err error) {
	if err == nil {
		err = outcomes.JoinErrors()
	}
	if err != nil {
		slog.Error("reload failed", "error", err)
	} else {
		slog.Info("reload finished")
	}
}
