//go:build clients

package clients_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"ringstore/internal/testing/testutil"
)

type writeRequest struct {
	method   string
	bodySize int
}

var writeRequests = []writeRequest{
	{http.MethodDelete, 0}, {http.MethodPut, 0}, {http.MethodPut, 100}, {http.MethodPut, 3 << 20}, {http.MethodPost, 100},
}

// sendRequest returns 0 if the connection ends without a response. net/http repeats no write of which it has sent a byte.
func sendRequest(client *http.Client, url string, write writeRequest) (statusCode int) {
	response, err := client.Do(testutil.MustSucceed(http.NewRequest(write.method, url, bytes.NewReader(make([]byte, write.bodySize)))))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

// mockGateways share one set of committed paths, and answer 412 to a second write of a path.
// After the commit of a path that starts with /close or /reset, they end the connection without a response.
type mockGateways struct {
	servers        []*httptest.Server
	endpoints      []string
	committedSizes sync.Map
}

func startMockGateways(t *testing.T) *mockGateways {
	gateways := &mockGateways{}
	for range 3 {
		server := httptest.NewServer(gateways)
		t.Cleanup(server.Close)
		gateways.servers, gateways.endpoints = append(gateways.servers, server), append(gateways.endpoints, server.Listener.Addr().String())
	}
	return gateways
}

func (g *mockGateways) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	size, err := io.Copy(io.Discard, request.Body)
	path := request.URL.Path
	if err != nil || request.Method == http.MethodGet || request.Method == http.MethodOptions {
		return
	}
	if _, isRepeated := g.committedSizes.LoadOrStore(path, int(size)); isRepeated {
		writer.WriteHeader(http.StatusPreconditionFailed)
	} else if isReset := strings.HasPrefix(path, "/reset"); isReset || strings.HasPrefix(path, "/close") {
		connection, _, _ := http.NewResponseController(writer).Hijack()
		if isReset {
			_ = connection.(*net.TCPConn).SetLinger(0)
		}
		_ = connection.Close()
	}
}

func (g *mockGateways) checkWrite(t *testing.T, client *http.Client, address, path string, write writeRequest, expected ...int) {
	t.Helper()
	path += fmt.Sprintf("/%s/%d", write.method, write.bodySize)
	statusCode := sendRequest(client, "http://"+address+path, write)
	if size, _ := g.committedSizes.Load(path); size != write.bodySize || !slices.Contains(expected, statusCode) {
		t.Errorf("path=%s: status_code=%d committed_size=%v, expected one of %v and %d", path, statusCode, size, expected, write.bodySize)
	}
}

func TestLoadBalancersRepeatNoSentWrite(t *testing.T) {
	t.Parallel()
	gateways := startMockGateways(t)
	client := gateways.servers[0].Client()
	for name, address := range startLoadBalancers(t, gateways.endpoints) {
		for _, write := range writeRequests {
			for _, failure := range []string{"close", "reset"} {
				// The first failure is on a reused connection. The last is on a new one, because the others have ended the idle ones.
				for index := range 3 {
					gateways.checkWrite(t, client, address, fmt.Sprintf("/success/%s/%s/%d", failure, name, index), write, http.StatusOK)
				}
				for index := range 4 {
					gateways.checkWrite(t, client, address, fmt.Sprintf("/%s/%s/%d", failure, name, index), write, 0, http.StatusBadGateway)
				}
			}
		}
	}
}

func TestLoadBalancersRepeatRefusedConnections(t *testing.T) {
	t.Parallel()
	for program, fileName := range map[string]string{"haproxy": "haproxy.cfg", "nginx": "nginx.conf"} {
		// Each write gets a new process, which has yet to mark a gateway as down.
		for _, write := range writeRequests {
			gateways := startMockGateways(t)
			address := startLoadBalancer(t, program, readExample(fileName), gateways.endpoints)
			client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			// This failure ends the idle connection of the readiness check.
			gateways.checkWrite(t, client, address, "/close/"+program, write, 0, http.StatusBadGateway)
			gateways.servers[2].Close()
			// Each failure makes the next write connect again, so that one of them selects the stopped gateway.
			for index := range 3 {
				gateways.checkWrite(t, client, address, fmt.Sprintf("/success/%s/%d", program, index), write, http.StatusOK)
				gateways.checkWrite(t, client, address, fmt.Sprintf("/close/%s/%d", program, index), write, 0, http.StatusBadGateway)
			}
		}
	}
}
