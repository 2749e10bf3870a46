//go:build clients

package clients_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// defaultHAProxyConfiguration has Debian's timeouts, and the default HTTP check with its default timing.
const defaultHAProxyConfiguration = `defaults
    mode http
    timeout connect 5s
    timeout client 50s
    timeout server 50s
listen s3
    bind :9000
    option httpchk
    server gateway-a gateway-a.example.com:9000 check
    server gateway-b gateway-b.example.com:9000 check
    server gateway-c gateway-c.example.com:9000 check
`

// These directives keep every file of nginx in its prefix. Its default group does not exist on Debian; only root applies user.
const (
	nginxMainDirectives = "user root; daemon off; master_process off; pid nginx.pid; error_log stderr;"
	nginxHTTPDirectives = "access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; " +
		"uwsgi_temp_path temp; scgi_temp_path temp;"
)

func readExample(name string) string {
	return string(testutil.MustSucceed(os.ReadFile(filepath.Join("../../deploy/load-balancers", name))))
}

// startLoadBalancers returns the address of each configuration by its name.
func startLoadBalancers(t *testing.T, endpoints []string) map[string]string {
	return map[string]string{
		"default-haproxy": startLoadBalancer(t, "haproxy", defaultHAProxyConfiguration, endpoints),
		"haproxy":         startLoadBalancer(t, "haproxy", readExample("haproxy.cfg"), endpoints),
		"nginx":           startLoadBalancer(t, "nginx", readExample("nginx.conf"), endpoints),
	}
}

func findFreeAddress() string {
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}

// startLoadBalancer replaces only the addresses and paths of configuration, and returns the address on which program listens.
func startLoadBalancer(t *testing.T, program, configuration string, endpoints []string) string {
	address, directory := findFreeAddress(), t.TempDir()
	path, executable := filepath.Join(directory, "configuration"), testutil.MustSucceed(exec.LookPath(program))
	moduleDirectory := filepath.Join(testutil.MustSucceed(filepath.EvalSymlinks(executable)), "../../lib/nginx/modules")
	writeFile(t, path, []byte(strings.NewReplacer("gateway-a.example.com:9000", endpoints[0],
		"gateway-b.example.com:9000", endpoints[1], "gateway-c.example.com:9000", endpoints[2],
		"bind :9000", "bind "+address, "listen 9000", "listen "+address, "127.0.0.1:19000", findFreeAddress(),
		"bind :9080", "bind "+findFreeAddress(), "listen 9080", "listen "+findFreeAddress(),
		"load_module modules", "load_module "+moduleDirectory, "\nhttp {", "\nhttp {"+nginxHTTPDirectives).Replace(configuration)))
	arguments := map[string][]string{
		"haproxy": {"-db", "-n", "256", "-f", path},
		"nginx":   {"-p", directory, "-e", "stderr", "-g", nginxMainDirectives, "-c", path},
	}
	command := exec.CommandContext(t.Context(), program, arguments[program]...)
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(syscall.SIGTERM) }
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context stops it.
	waitUntilReady(t, address)
	return address
}

func waitUntilReady(t *testing.T, address string) {
	testutil.WaitUntil(t, time.Minute, address+" is ready", func() bool {
		response, err := http.Get("http://" + address + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

// checkRoundTrip writes and reads key, whose path and metadata a proxy could change.
func checkRoundTrip(client *s3.Client, key string, content []byte) error {
	ctx, metadata := context.Background(), map[string]string{"reel_id": strings.Repeat("7", 1800)}
	_, err := client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: aws.String(devcluster.HotBucket), Key: &key, Body: bytes.NewReader(content), Metadata: metadata,
	})
	if err != nil {
		return err
	}
	output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String(devcluster.HotBucket), Key: &key})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	if actual, err := io.ReadAll(output.Body); err != nil || !bytes.Equal(actual, content) || output.Metadata["reel_id"] != metadata["reel_id"] {
		return errors.Join(fmt.Errorf("key=%q has other contents or metadata than were written", key), err)
	}
	return nil
}

// TestRollingRestartBehindLoadBalancers restarts nodes with the default shutdown_delay. The clients do not retry.
func TestRollingRestartBehindLoadBalancers(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, EditConfig: func(name string, file config.File) {
		if node, isNode := file.(*config.Node); isNode && (name == "node-0" || name == "node-1") {
			node.ShutdownDelay = ""
		}
	}})
	description := cluster.Describe()
	addresses := startLoadBalancers(t, description.Endpoints)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer func() { cancel(); tasks.Wait() }()
	for name, address := range addresses {
		client := devclustertest.NewS3Client(address, description.AccessKey, description.SecretKey,
			func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
		for _, size := range []int{0, 100, 4096, 3 << 20} {
			tasks.Go(func() {
				count := 0
				for ; ctx.Err() == nil; count++ {
					content := bytes.Repeat([]byte{byte(count)}, size)
					if err := checkRoundTrip(client, fmt.Sprintf("%s//a b+é/%d", name, size), content); err != nil {
						t.Errorf("%s: size=%d: %v", name, size, err)
						return
					}
					time.Sleep(20*time.Millisecond + time.Duration(size)*100*time.Nanosecond)
				}
				t.Logf("%s: size=%d round_trip_count=%d", name, size, count)
			})
		}
	}
	// HAProxy has just checked its first server, which is the worst time for that one to stop.
	for _, node := range cluster.Nodes()[:2] {
		// Process.Stop would kill the node before shutdown_delay has passed.
		testutil.RequireNoError(t, syscall.Kill(node.PID(), syscall.SIGTERM))
		testutil.WaitUntil(t, time.Minute, node.Name+" has exited", func() bool { return !node.IsRunning() })
		testutil.RequireNoError(t, node.Start())
		waitUntilReady(t, node.Endpoint)
	}
	cancel()
	tasks.Wait()
	// The cleanup need not wait for shutdown_delay.
	for _, node := range cluster.Nodes()[:2] {
		testutil.RequireNoError(t, node.Kill())
	}
}
