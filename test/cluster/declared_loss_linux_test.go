package cluster_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

// interruptibleLink is a set of TCP proxies that a test can cut.
type interruptibleLink struct {
	mutex       sync.Mutex
	isCut       bool
	connections []net.Conn
}

// startProxies returns the address of one proxy for each of targets.
func (l *interruptibleLink) startProxies(t *testing.T, targets []string) (addresses []string) {
	for _, target := range targets {
		listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		addresses = append(addresses, listener.Addr().String())
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go l.forwardConnection(client, target)
			}
		}()
	}
	return addresses
}

func (l *interruptibleLink) forwardConnection(client net.Conn, target string) {
	defer client.Close()
	l.mutex.Lock()
	isCut := l.isCut
	l.connections = append(l.connections, client)
	l.mutex.Unlock()
	if isCut {
		return
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, client)
		server.Close()
	}()
	_, _ = io.Copy(client, server)
}

// setCut closes all connections. While isCut holds, new ones are closed too.
func (l *interruptibleLink) setCut(isCut bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, connection := range l.connections {
		connection.Close()
	}
	l.isCut, l.connections = isCut, nil
}

// interposeControllerLink restarts node so that it reaches the controllers only through the result.
func (f *keyFixture) interposeControllerLink(node *devcluster.Process) *interruptibleLink {
	link, path := new(interruptibleLink), node.Command[slices.Index(node.Command, "--config")+1]
	targets, text := f.loadConfig(node).Controllers, string(testutil.MustSucceed(os.ReadFile(path)))
	for index, address := range link.startProxies(f.t, targets) {
		text = strings.ReplaceAll(text, targets[index], address)
	}
	f.requireNoError(errors.Join(node.Stop(), os.WriteFile(path, []byte(text), 0o600), node.Start()))
	f.requireNoError(f.WaitUntilReady(f.t.Context()))
	return link
}

// pauseAllThreads returns once SIGSTOP has taken effect. Until then a thread can still answer a request.
func (h *harness) pauseAllThreads(processes ...*devcluster.Process) {
	for _, process := range processes {
		h.requireNoError(process.Pause())
		h.waitUntil("all threads have stopped", func() bool {
			paths := testutil.MustSucceed(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", process.PID())))
			return !slices.ContainsFunc(paths, func(path string) bool {
				state, _ := os.ReadFile(path) // The next attempt omits a thread that has exited.
				return !strings.Contains(string(state), ") T ")
			})
		})
	}
}

func TestDeclaredDeviceBehindANetworkCutIsFenced(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, false)
	isolated, node := &keyFixture{f.harness, f.connectToGateway(4)}, f.Nodes()[4]
	link := f.interposeControllerLink(node)
	f.writeKeys("key", "old")
	link.setCut(true)
	f.waitUntilDown([]*devcluster.Process{node})
	f.runCommand("device declare-lost node-4 --yes", 1, "answers this command")

	f.pauseAllThreads(node)
	f.runCommand("device declare-lost node-4 --yes", 0, "Declared lost")
	f.writeKeys("key", "new")
	f.requireNoError(node.Resume())
	// With these two paused, only a vote of the declared device could complete a quorum.
	f.pauseAllThreads(f.Nodes()[2:4]...)
	for _, reader := range []*keyFixture{f, isolated} {
		bodies := slices.DeleteFunc(reader.readKeys("key", 2*time.Second), func(body string) bool { return body == unavailableBody })
		if len(bodies) > 0 {
			t.Errorf("is_isolated=%t bodies=%q, expected no answer from two voters and a declared device", reader == isolated, bodies)
		}
	}
	f.requireNoError(applyToAll(f.Nodes()[2:4], (*devcluster.Process).Resume))

	link.setCut(false)
	f.waitForStartWithLoss(node)
	f.waitUntilHealthy()
	isolated.requireBodies("key", "new")
}
