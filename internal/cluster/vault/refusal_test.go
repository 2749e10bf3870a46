package vault

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/vault/vaulttest"
	"ringstore/internal/testing/testutil"
)

func TestOnlyRefusalOfCiphertextMeansReplacedKey(t *testing.T) {
	settings := vaulttest.Start(t).Settings
	for body, isReplaced := range map[string]bool{
		`{"errors":["cipher: message authentication failed"]}`:                             true,
		`{"errors":["chacha20poly1305: message authentication failed"]}`:                   true,
		`{"errors":["invalid ciphertext: version is too new"]}`:                            true,
		`{"errors":["ciphertext or signature version is disallowed by policy (too old)"]}`: true,
		`{"errors":["missing client token"]}`:                                              false,
		"Client sent an HTTP request to an HTTPS server.":                                  false,
		"": false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(writer, body)
		}))
		t.Cleanup(server.Close)
		settings.VaultURL = server.URL
		err := testutil.MustSucceed(NewTransit(settings)).VerifyKey(testKey, "vault:v1:AAAA")
		if err == nil || errors.Is(err, encryption.ErrKeyReplaced) != isReplaced {
			t.Errorf("body=%q: error=%v, expected is_replaced=%t", body, err, isReplaced)
		}
	}
}
