package devcluster

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// waitForSuccess repeats check until it returns nil, a process crashes or ctx ends.
func (c *Cluster) waitForSuccess(ctx context.Context, check func() error) error {
	return admin.PollUntil(ctx, pollInterval, func() (bool, error) {
		if err := c.CheckCrashes(); err != nil {
			return true, err
		}
		err := check()
		return err == nil, err
	})
}

func (c *Cluster) waitForLeader(ctx context.Context) (status *controlapi.Status, err error) {
	err = c.waitForSuccess(ctx, func() error {
		status, err = c.Admin.WithTimeout(probeTimeout).GetStatus()
		return err
	})
	return status, err
}

// WaitUntilReady waits until every running controller votes, and every running node has the current
// catalog, is active in all of its partitions and serves S3. A paused process is never ready. It fails at
// once if a process has crashed.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	for _, node := range c.Nodes() {
		if err := c.waitForSuccess(ctx, node.probeGateway); err != nil {
			return err
		}
	}
	status, err := c.waitForLeader(ctx)
	if err != nil {
		return err
	}
	return c.waitForSuccess(ctx, func() error { return c.checkStatus(status.Revision) })
}

// newProbeClient returns a client that uses no proxy and leaves no connection open. If Options.EditConfig
// gave the node a certificate, the client trusts it.
func (p *Process) newProbeClient() (client *http.Client, scheme string, err error) {
	roots := x509.NewCertPool()
	client = &http.Client{
		Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}}, Timeout: probeTimeout,
	}
	node, isNode := p.file.(*config.Node)
	if !isNode || node.TLSCertificatePath == "" {
		return client, "http", nil
	}
	certificate, err := os.ReadFile(node.TLSCertificatePath)
	roots.AppendCertsFromPEM(certificate)
	return client, "https", err
}

func (p *Process) probeGateway() error {
	if !p.IsRunning() {
		return nil
	}
	client, scheme, err := p.newProbeClient()
	if err != nil {
		return err
	}
	response, err := client.Get(scheme + "://" + p.Endpoint + "/-/ready")
	if err != nil {
		return fmt.Errorf("%s is not ready: %w", p.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, logTailSize))
		return fmt.Errorf("%s is not ready: status=%d body=%q", p.Name, response.StatusCode, body)
	}
	return nil
}

func (c *Cluster) checkStatus(revision catalog.Revision) error {
	status, err := c.Admin.WithTimeout(probeTimeout).GetStatus()
	if err != nil {
		return err
	}
	for _, controller := range status.Controllers {
		// A controller that has joined later is no process of this cluster.
		if controller.ID > ControllerCount {
			continue
		}
		if p := c.Controllers()[controller.ID-1]; p.IsRunning() && (!controller.IsReachable || !controller.IsVoter) {
			return fmt.Errorf("%s is not ready: reachable=%v voter=%v", p.Name, controller.IsReachable, controller.IsVoter)
		}
	}
	processes := c.Nodes()
	for _, node := range status.Nodes {
		isRunning := int(node.ID) <= len(processes) && processes[node.ID-1].IsRunning()
		if isRunning && (node.IsDown || !node.HasHeartbeat || node.Revision < revision || node.Statistics.RecoveringPartitionCount > 0) {
			return fmt.Errorf("%s is not ready: down=%v has_heartbeat=%v revision=%d expected_revision=%d recovering_partitions=%d",
				node.Name, node.IsDown, node.HasHeartbeat, node.Revision, revision, node.Statistics.RecoveringPartitionCount)
		}
	}
	return nil
}
