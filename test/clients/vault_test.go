//go:build clients

package clients_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// TestKeyService runs check_kms.py against a real Vault. The last gateway has no vault_url.
func TestKeyService(t *testing.T) {
	const token = "root-token"
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	address, tokenPath := listener.Addr().String(), filepath.Join(t.TempDir(), "token")
	listener.Close()
	server := exec.CommandContext(t.Context(), "vault", "server", "-dev", "-dev-no-store-token", "-dev-root-token-id", token,
		"-dev-listen-address", address)
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the context kills it.
	writeFile(t, tokenPath, []byte(token+"\r\n"))
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, EditConfig: func(name string, file config.File) {
		if node, isNode := file.(*config.Node); isNode && name != "node-4" {
			node.VaultURL, node.VaultTokenPath = "http://"+address, tokenPath
		}
	}}).Describe()
	check := exec.CommandContext(t.Context(), "python", append([]string{"check_kms.py", "http://" + address, token}, cluster.Endpoints...)...)
	check.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+cluster.AccessKey, "AWS_SECRET_ACCESS_KEY="+cluster.SecretKey,
		"AWS_DEFAULT_REGION="+cluster.Region, "AWS_MAX_ATTEMPTS=1")
	if output, err := check.CombinedOutput(); err != nil {
		t.Fatalf("check_kms.py: %v\n%s", err, output)
	}
}
