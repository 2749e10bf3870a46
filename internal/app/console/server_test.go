package console

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

const testToken = "0123456789abcdefghijklmnopqrstuvwxyz"

// newDetachedServer returns a Server without a cluster. A request that would reach the cluster panics.
func newDetachedServer() *Server {
	return &Server{sessions: newSessionTable(testToken), querySlots: make(chan struct{}, 1)}
}

// expectStatus sends a request with headers, which alternates names and values.
func expectStatus(t *testing.T, s *Server, expectedStatus int, pattern, body string, headers ...string) *httptest.ResponseRecorder {
	t.Helper()
	method, path, _ := strings.Cut(pattern, " ")
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	s.newHandler().ServeHTTP(response, request)
	if response.Code != expectedStatus {
		t.Errorf("%s with headers=%q: status=%d, expected %d", pattern, headers, response.Code, expectedStatus)
	}
	if header := response.Header(); header.Get("Content-Security-Policy") != contentSecurityPolicy || header.Get("Set-Cookie") != "" ||
		header.Get("Access-Control-Allow-Origin") != "" {
		t.Errorf("%s: headers=%v, expected the policy, no cookie and no CORS", pattern, header)
	}
	return response
}

func TestEveryEndpointRequiresASession(t *testing.T) {
	s := newDetachedServer()
	expectStatus(t, s, 200, "GET /", "")
	expectStatus(t, s, 401, "POST /api/session", `{}`)
	expectStatus(t, s, 401, "POST /api/session", `{"credential":"wrong"}`)
	expectStatus(t, s, 400, "POST /api/session", `{"credential":"`+testToken+strings.Repeat(" ", maxRequestBytes)+`"}`)
	var login struct{ Session string }
	testutil.RequireNoError(t,
		json.Unmarshal(expectStatus(t, s, 200, "POST /api/session", `{"credential":"`+testToken+`\n"}`).Body.Bytes(), &login))
	for pattern := range s.listEndpoints() {
		expectStatus(t, s, 401, pattern, "")
		expectStatus(t, s, 401, pattern, "", "Authorization", "Bearer "+testToken)
	}
	bearer := "Bearer " + login.Session
	expectStatus(t, s, 200, "GET /api/overview", "", "Authorization", bearer)
	expectStatus(t, s, 403, "POST /api/removals/resume", "", "Authorization", bearer, "Sec-Fetch-Site", "same-site")
	expectStatus(t, s, 404, "GET /api/removals/resume", "", "Authorization", bearer)
	s.querySlots <- struct{}{}
	expectStatus(t, s, 503, "GET /api/daemons", "", "Authorization", bearer)
	expectStatus(t, s, 200, "DELETE /api/session", "", "Authorization", bearer)
	expectStatus(t, s, 401, "GET /api/overview", "", "Authorization", bearer)
}

func TestLoginCodesAndSessionsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newSessionTable(testToken)
		usedCode, unusedCode := table.createLoginCode(), table.createLoginCode()
		session, _ := table.openSession(usedCode)
		if _, isValid := table.openSession(usedCode); isValid {
			t.Error("a login code worked twice")
		}
		time.Sleep(LoginCodeLifetime)
		if _, isValid := table.openSession(unusedCode); isValid || !table.hasSession(session) {
			t.Errorf("after LoginCodeLifetime: code_valid=%v session_valid=%v", isValid, table.hasSession(session))
		}
		time.Sleep(sessionLifetime)
		if table.hasSession(session) {
			t.Error("a session outlived sessionLifetime")
		}
		for range 2 * maxSecretCount {
			session, _ = table.openSession(testToken)
		}
		if len(table.sessions) != maxSecretCount || !table.hasSession(session) {
			t.Errorf("session_count=%d, expected the newest %d", len(table.sessions), maxSecretCount)
		}
	})
}

func TestExpiredLoginsAreRefusedOverHTTP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newDetachedServer()
		makeLoginBody := func() string { return `{"credential":"` + strings.TrimPrefix(s.CreateLoginURL(), "#code=") + `"}` }
		timelyBody, lateBody := makeLoginBody(), makeLoginBody()
		time.Sleep(LoginCodeLifetime - time.Second)
		var login struct{ Session string }
		testutil.RequireNoError(t, json.Unmarshal(expectStatus(t, s, 200, "POST /api/session", timelyBody).Body.Bytes(), &login))
		expectStatus(t, s, 401, "POST /api/session", timelyBody)
		time.Sleep(time.Second)
		expectStatus(t, s, 401, "POST /api/session", lateBody)

		// Use does not extend a session.
		time.Sleep(sessionLifetime - 2*time.Second)
		expectStatus(t, s, 200, "GET /api/overview", "", "Authorization", "Bearer "+login.Session)
		time.Sleep(time.Second)
		for pattern := range s.listEndpoints() {
			expectStatus(t, s, 401, pattern, "", "Authorization", "Bearer "+login.Session)
		}
		expectStatus(t, s, 200, "POST /api/session", `{"credential":"`+testToken+`"}`)
	})
}

func TestTokenIsRandomPersistentAndPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	var tokens []string
	for _, tokenPath := range []string{path, path, path + "2"} {
		token, err := loadToken(tokenPath)
		testutil.RequireNoError(t, err)
		tokens = append(tokens, token)
	}
	if tokens[0] != tokens[1] || tokens[0] == tokens[2] {
		t.Errorf("tokens=%q, expected only the first two to be equal", tokens)
	}
	testutil.RequireNoError(t, os.Chmod(path, 0o644))
	testutil.RequireNoError(t, os.WriteFile(path+"2", []byte("password\n"), 0o600))
	for _, tokenPath := range []string{path, path + "2"} {
		if _, err := loadToken(tokenPath); err == nil {
			t.Errorf("path=%q was accepted", tokenPath)
		}
	}
}

func TestListenRequiresTLSBeyondLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		// Without TokenPath, Listen fails before it binds even if the address passes.
		if _, err := Listen(nil, Options{Address: address}); err == nil || !strings.Contains(err.Error(), "--tls-certificate") {
			t.Errorf("address=%q: error=%v, expected one that asks for TLS", address, err)
		}
	}
}

func TestListenServesTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "console.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw})
	testutil.RequireNoError(t,
		os.WriteFile(path, append(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	s, err := Listen(nil, Options{Address: "127.0.0.1:0", CertificatePath: path, KeyPath: path, TokenPath: path + ".token"})
	testutil.RequireNoError(t, err)
	defer s.listener.Close()
	go func() { _ = http.Serve(s.listener, s.newHandler()) }()
	response, err := issuer.Client().Get(s.URL())
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != 200 || response.TLS == nil {
		t.Errorf("GET %s: status=%d, expected 200 over TLS", s.URL(), response.StatusCode)
	}
}
