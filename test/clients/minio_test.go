//go:build clients

package clients_test

import (
	"net"
	"os"
	"os/exec"
	"testing"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// TestImport runs check_import.py against a real MinIO.
func TestImport(t *testing.T) {
	const accessKey, secretKey = "source-user", "source-secret-key"
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	listener.Close()
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	server.Env = append(os.Environ(), "MINIO_ROOT_USER="+accessKey, "MINIO_ROOT_PASSWORD="+secretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the context kills it.
	started := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16})
	cluster := started.Describe()
	// The long history spans two pages of the source's listing.
	historyLength := "1050"
	if testing.Short() {
		historyLength = "1"
	}
	check := exec.CommandContext(t.Context(), "python", "check_import.py", "http://"+address, accessKey, secretKey,
		"http://"+cluster.Endpoints[0], started.Nodes()[0].Command[0], historyLength)
	check.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+cluster.AccessKey, "AWS_SECRET_ACCESS_KEY="+cluster.SecretKey,
		"AWS_DEFAULT_REGION="+cluster.Region, "RINGSTORE_CONFIG="+cluster.AdminConfigPath)
	if output, err := check.CombinedOutput(); err != nil {
		t.Fatalf("check_import.py: %v\n%s", err, output)
	}
}
