package s3

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"ringstore/internal/testing/testutil"
)

func TestUnauthenticatedCallsCauseFewRequestsToProvider(t *testing.T) {
	key := testutil.MustSucceed(rsa.GenerateKey(rand.Reader, 2048))
	mock := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "known", Algorithm: oidc.RS256}}}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		mock.ServeHTTP(writer, request)
	}))
	defer server.Close()
	mock.SetIssuer(server.URL)
	var cache providerCache
	provider := testutil.MustSucceed(cache.fetchProvider(server.URL))
	verifyToken := func(keyID string) error {
		claims := fmt.Sprintf(`{"iss":%q,"aud":"ringstore","exp":99999999999}`, server.URL)
		_, err := verifyIDToken(provider, oidctest.SignIDToken(key, keyID, oidc.RS256, claims), "ringstore")
		return err
	}
	for name, call := range map[string]func() error{
		"unknown key":      func() error { return verifyToken("unknown") },
		"failed discovery": func() error { _, err := cache.fetchProvider(server.URL + "/absent"); return err },
	} {
		requestCount.Store(0)
		startedAt := time.Now()
		for range 100 {
			if call() == nil {
				t.Fatalf("%s: the call has succeeded", name)
			}
		}
		if limit := 4 + int64(time.Since(startedAt)/(10*time.Second)); requestCount.Load() > limit {
			t.Errorf("%s: request_count=%d, expected at most %d", name, requestCount.Load(), limit)
		}
	}
	testutil.RequireNoError(t, verifyToken("known"))
}

func TestSilentConnectionToProviderIsReplaced(t *testing.T) {
	t.Parallel()
	server, silenceConnections := testutil.StartHTTP2Server(t, http.NotFoundHandler())
	transport := newProviderConnections()
	transport.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	sendRequest := func() error {
		response, err := (&http.Client{Timeout: providerTimeout, Transport: transport}).Get(server.URL)
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	testutil.RequireNoError(t, sendRequest())
	silenceConnections()
	for range 5 {
		if sendRequest() == nil {
			return
		}
	}
	t.Fatal("5 requests have failed, expected a new connection")
}
