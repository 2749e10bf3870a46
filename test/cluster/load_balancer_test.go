package cluster_test

import (
	"io"
	"net"
	"net/http"
	"testing"
)

// startLoadBalancer returns the address of a TCP proxy that gives each connection to the next backend that
// is ready. It repeats no request.
func startLoadBalancer(t *testing.T, backends []string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for startIndex := 0; ; startIndex++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(client, backends, startIndex)
		}
	}()
	return listener.Addr().String()
}

func isBackendReady(address string) bool {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address + "/-/ready")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func forwardConnection(client net.Conn, backends []string, startIndex int) {
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	for offset := range backends {
		if address := backends[(startIndex+offset)%len(backends)]; isBackendReady(address) {
			if backend, err := net.Dial("tcp", address); err == nil {
				go copyAndClose(backend, client)
				copyAndClose(client, backend)
				return
			}
		}
	}
	client.Close()
}
