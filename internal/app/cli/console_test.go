package cli_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/testing/testutil"
)

const consoleHost = "console.test"

// writeConsoleCertificate writes a self-signed certificate with its key to console.pem, and returns a pool that trusts it.
func writeConsoleCertificate(s *shell) *x509.CertPool {
	key := testutil.MustSucceed(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{"*.wildcard.test", consoleHost}, NotAfter: time.Now().Add(time.Hour)}
	certificate := testutil.MustSucceed(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testutil.MustSucceed(x509.MarshalPKCS8PrivateKey(key))})...)
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "console.pem"), content, 0o600))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(content)
	return pool
}

// testConsole serves the wildcard address, which is not a loopback address. Its client dials only the console's port on 127.0.0.1.
func testConsole(s *shell) {
	cluster, s3Client := startSmallCluster(s)
	testutil.MustSucceed(s3Client.PutObject(s.Context(), &s3.PutObjectInput{
		Bucket: new("hot"), Key: new("clip"), Body: strings.NewReader("clip"),
	}))
	const line = "console --address 0.0.0.0:0 --token-file token"
	s.requireFailure(line, 1, "requires --tls-certificate")
	pool := writeConsoleCertificate(s)
	command := s.newCommand(strings.Fields(line + " --json --tls-certificate console.pem --tls-key console.pem")...)
	output := testutil.MustSucceed(command.StdoutPipe())
	s.requireNoError(command.Start())
	defer s.stopProcess(command, os.Interrupt)
	var printed struct{ URL string }
	s.requireNoError(json.NewDecoder(output).Decode(&printed))
	address := testutil.MustSucceed(url.Parse(printed.URL))
	if address.Scheme != "https" || address.Hostname() != consoleHost {
		s.Fatalf("url=%q, expected HTTPS at the certificate's host=%q", printed.URL, consoleHost)
	}

	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: pool},
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:"+address.Port())
		},
	}}
	defer client.CloseIdleConnections()
	session := ""
	sendRequest := func(method, target, body string, expectedStatus int) []byte {
		s.Helper()
		request := testutil.MustSucceed(http.NewRequestWithContext(s.Context(), method, target, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+session)
		request.Header.Set("Origin", "https://"+address.Host)
		response, err := client.Do(request)
		s.requireNoError(err)
		defer response.Body.Close()
		content := testutil.MustSucceed(io.ReadAll(response.Body))
		if response.StatusCode != expectedStatus {
			s.Fatalf("%s %s: status=%d body=%s, expected %d", method, target, response.StatusCode, content, expectedStatus)
		}
		return content
	}
	fetchDocument := func(path string) document {
		return s.parseDocument(sendRequest("GET", printed.URL+"api/"+path, "", 200))
	}
	sendRequest("GET", "http://"+address.Host+"/", "", 400)
	sendRequest("GET", printed.URL, "", 200)
	sendRequest("GET", printed.URL+"api/overview", "", 401)
	token := strings.TrimSpace(string(testutil.MustSucceed(os.ReadFile(filepath.Join(s.directory, "token")))))
	session = s.parseDocument(sendRequest("POST", printed.URL+"api/session", `{"credential":"`+token+`"}`, 200)).getText("session")
	sendRequest("POST", printed.URL+"api/removals/pause", "", 200)
	s.waitUntil("the overview shows the pause", func() bool { return fetchDocument("overview").getText("status.removals_paused") == "true" })

	// The nodes answer these queries, so they need no controller.
	for _, controller := range cluster.Controllers() {
		s.requireNoError(controller.Kill())
	}
	fetchDocument("object?bucket=hot&key=clip").requireValues("get_status=200 verified_copies=3")
	fetchDocument("daemons").requireValues("#=5")
	fetchDocument("partition?name=hot/0").requireValues("has_quorum=true")
	fetchDocument("removals/log").requireValues("silent_nodes.#=0")
}
