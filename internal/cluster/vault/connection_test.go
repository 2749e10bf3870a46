package vault

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"ringstore/internal/cluster/vault/vaulttest"
	"ringstore/internal/testing/testutil"
)

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	vault := vaulttest.Start(t)
	server, silenceConnections := testutil.StartHTTP2Server(t, vault)
	settings := vault.Settings
	settings.VaultURL, settings.VaultAuthorityPath = server.URL, filepath.Join(t.TempDir(), "authority.pem")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	testutil.RequireNoError(t, os.WriteFile(settings.VaultAuthorityPath, authority, 0o600))
	transit := testutil.MustSucceed(NewTransit(settings))
	_, ciphertext, err := transit.GenerateKey(testKey)
	testutil.RequireNoError(t, err)
	silenceConnections()
	for range 5 {
		if err = transit.VerifyKey(testKey, ciphertext); err == nil {
			return
		}
	}
	t.Fatalf("error=%v, expected a new connection", err)
}
