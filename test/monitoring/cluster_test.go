package monitoring_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

var (
	metricNamePattern = regexp.MustCompile(`\b(ringstore|process)_\w*[a-z]\b`)
	// Prometheus renames a label that collides with those of the target.
	reservedLabelPattern = regexp.MustCompile(`.*[{,](job|instance)=.*`)
)

func waitUntil(t *testing.T, checkCondition func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testutil.RequireNoError(t, admin.PollUntil(ctx, 200*time.Millisecond, func() (bool, error) {
		err := checkCondition()
		return err == nil, err
	}))
}

func fetchText(address, path string, expectedStatus int) (string, error) {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus {
		err = fmt.Errorf("GET %s%s: status=%d body=%q, expected %d", address, path, response.StatusCode, body, expectedStatus)
	}
	return string(body), err
}

func waitForStatus(t *testing.T, address, path string, expectedStatus int) {
	t.Helper()
	waitUntil(t, func() error {
		_, err := fetchText(address, path, expectedStatus)
		return err
	})
}

// startGateway runs a gateway process with an access log.
func startGateway(t *testing.T, cluster *devcluster.Cluster) (gateway config.Gateway) {
	var administrator config.Admin
	testutil.RequireNoError(t, config.Load(cluster.Describe().AdminConfigPath, &administrator, nil))
	authority, err := pki.LoadAuthority(administrator.AuthorityPath)
	testutil.RequireNoError(t, err)
	credentials, err := authority.Issue(pki.NewIdentity(rpc.RoleGateway))
	testutil.RequireNoError(t, err)
	gateway.CredentialsPath, gateway.AccessLogPath = filepath.Join(t.TempDir(), "gateway.pem"), filepath.Join(t.TempDir(), "access.log")
	testutil.RequireNoError(t, credentials.Save(gateway.CredentialsPath))
	port, err := devcluster.FindFreePorts(t.Context(), 0)
	testutil.RequireNoError(t, err)
	gateway.S3Address, gateway.MetricsAddress = fmt.Sprintf("127.0.0.1:%d", port), fmt.Sprintf("127.0.0.1:%d", port+1)
	command := exec.CommandContext(t.Context(), cluster.Nodes()[0].Command[0], "gateway", "--credentials", gateway.CredentialsPath,
		"--controllers", strings.Join(administrator.Controllers, ","), "--s3-address", gateway.S3Address,
		"--metrics-address", gateway.MetricsAddress, "--access-log", gateway.AccessLogPath)
	command.Stderr = t.Output()
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	waitForStatus(t, gateway.S3Address, "/-/ready", 200)
	return gateway
}

func TestRunningCluster(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, Settings: []string{"checkpoint-interval=500ms"}})
	gateway := startGateway(t, cluster)
	addresses := []string{gateway.MetricsAddress}
	for _, process := range cluster.Processes() {
		addresses = append(addresses, process.MetricsAddress)
	}
	for _, address := range addresses {
		waitForStatus(t, address, "/-/ready", 200)
	}
	checkRequestAccounting(t, cluster, gateway)
	// No rule names the target, so nothing is delivered.
	target := catalog.Target{Name: "idle", Credential: &catalog.AccessKey{}, MaxBacklog: 1, BatchSize: 1}
	testutil.MustSucceed(cluster.Admin.PutTarget(t.Context(), target, []string{"dev"}, false))

	names := metricNamePattern.FindAllString(readFile(t, alertsPath)+readFile(t, dashboardPath)+readFile(t, manualPath), -1)
	waitUntil(t, func() error { return checkExportedMetrics(addresses, names) })

	// Without a leader, only the processes that can still do their work are ready.
	testutil.RequireNoError(t, cluster.Controllers()[1].Kill())
	testutil.RequireNoError(t, cluster.Controllers()[2].Kill())
	waitForStatus(t, cluster.Controllers()[0].MetricsAddress, "/-/ready", 503)
	waitForStatus(t, cluster.Daemons()[0].MetricsAddress, "/-/ready", 503)
	waitForStatus(t, cluster.Daemons()[0].MetricsAddress, "/-/live", 200)
	waitForStatus(t, cluster.Nodes()[0].MetricsAddress, "/-/ready", 200)
	waitForStatus(t, gateway.MetricsAddress, "/-/ready", 200)
}

func checkExportedMetrics(addresses, expectedNames []string) error {
	var exported string
	for _, address := range addresses {
		text, err := fetchText(address, "/metrics", 200)
		if err != nil {
			return err
		}
		exported += text
	}
	for _, name := range expectedNames {
		if !strings.Contains(exported, "\n"+name+" ") && !strings.Contains(exported, "\n"+name+"{") {
			return fmt.Errorf("no process exports %s", name)
		}
	}
	if series := reservedLabelPattern.FindString(exported); series != "" {
		return fmt.Errorf("series=%s has a reserved label", series)
	}
	return nil
}
