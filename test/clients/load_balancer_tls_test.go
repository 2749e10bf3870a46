//go:build clients

package clients_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ringstore/internal/testing/testutil"
)

// makeHTTPSExample follows the comment of the example on a further port of its frontend.
func makeHTTPSExample(t *testing.T, address string) (configuration string, roots *x509.CertPool) {
	certificatePath, keyPath := writeCertificate(t)
	certificate, bundlePath := testutil.MustSucceed(os.ReadFile(certificatePath)), filepath.Join(t.TempDir(), "s3.pem")
	writeFile(t, bundlePath, slices.Concat(certificate, testutil.MustSucceed(os.ReadFile(keyPath))))
	roots = x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	example := strings.Replace(readExample("haproxy.cfg"), "/etc/haproxy/s3.pem", bundlePath, 1)
	return strings.Replace(example, "# For HTTPS, append:", "bind "+address, 1), roots
}

func countUnsentBytes(socket *net.TCPConn) (byteCount int) {
	testutil.MustSucceed(0, testutil.MustSucceed(socket.SyscallConn()).Control(func(descriptor uintptr) {
		byteCount = testutil.MustSucceed(unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD))
	}))
	return byteCount
}

// ffmpeg reads nothing after the handshake. If a session ticket of TLS 1.3 follows that, its close discards the rest of its upload.
func TestUploadOverHTTPSOfHAProxyOutlastsItsClient(t *testing.T) {
	t.Parallel()
	const chunkSize, minUnsentBytes = 4 << 10, 16 << 10
	closed, sizes := make(chan struct{}), make(chan int64, 1)
	resumeGateway := sync.OnceFunc(func() { close(closed) })
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			<-closed
			size, _ := io.Copy(io.Discard, request.Body) // A failure shows in the size.
			sizes <- size
		}
	}))
	t.Cleanup(gateway.Close)
	defer resumeGateway()
	address := findFreeAddress()
	configuration, roots := makeHTTPSExample(t, address)
	startLoadBalancer(t, "haproxy", configuration, slices.Repeat([]string{gateway.Listener.Addr().String()}, 3))

	socket := testutil.MustSucceed(new(net.Dialer).DialContext(t.Context(), "tcp", address)).(*net.TCPConn)
	defer socket.Close()
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	client := tls.Client(socket, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", ClientSessionCache: tls.NewLRUClientSessionCache(1)})
	testutil.MustSucceed(io.WriteString(client, "PUT /media/segment HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n"))
	var sentSize int64
	for ; countUnsentBytes(socket) < minUnsentBytes; sentSize += chunkSize {
		testutil.MustSucceed(fmt.Fprintf(client, "%x\r\n%s\r\n", chunkSize, strings.Repeat("x", chunkSize)))
	}
	testutil.MustSucceed(io.WriteString(client, "0\r\n\r\n"))
	testutil.RequireNoError(t, client.Close())
	resumeGateway()
	select {
	case size := <-sizes:
		if size != sentSize {
			t.Errorf("size=%d, expected %d", size, sentSize)
		}
	case <-time.After(time.Minute):
		t.Error("the upload has not reached the gateway")
	}
}
