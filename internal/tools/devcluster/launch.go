package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

// launch is idempotent, so a cluster whose first start was interrupted resumes too.
func (c *Cluster) launch(ctx context.Context) (err error) {
	if err := os.RemoveAll(c.getPath(DescriptionFileName)); err != nil {
		return err
	}
	if c.layout, err = resolveLayout(c.getPath(layoutFileName), c.options); err != nil {
		return err
	}
	if c.layout.BasePort == 0 {
		// The ports of spare nodes and of stopped processes are unbound for as long as the cluster runs.
		if c.layout.BasePort, c.releasePorts, err = reserveFreePorts(c.layout.NodeCount + c.options.SpareNodeCount); err != nil {
			return err
		}
	}
	// A provisioned cluster keeps its stored BasePort until the controllers have accepted the new addresses.
	if !c.layout.IsProvisioned {
		if err := c.saveLayout(); err != nil {
			return err
		}
	}
	if err := c.openAdministration(); err != nil {
		return err
	}
	if err := c.addProcesses(&c.controllers, ControllerCount, c.defineController); err != nil {
		return err
	}
	status, err := c.waitForLeader(ctx)
	if err != nil {
		return err
	}
	if err := c.provisionCatalog(status); err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.IsRevoked {
			c.revokedNodes = append(c.revokedNodes, node.ID)
		}
	}
	if err := c.readdressNodes(ctx, status); err != nil {
		return err
	}
	if err := c.saveLayout(); err != nil {
		return err
	}
	if status.Revision > 0 && len(c.options.Settings) > 0 {
		if err := c.applySettings(ctx); err != nil {
			return err
		}
	}
	return c.launchNodes(ctx)
}

// applySettings starts the nodes, without which restarted controllers refuse the change. No daemon runs with the old settings.
func (c *Cluster) applySettings(ctx context.Context) error {
	if err := c.addProcesses(&c.nodes, c.layout.NodeCount, c.defineNode); err != nil {
		return err
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	_, err := c.Admin.Administer(controlapi.AdminChange{ChangeSettings: c.options.Settings})
	return err
}

// wasRevoked reports whether p is a node or daemon that was revoked when the cluster resumed.
func (c *Cluster) wasRevoked(p *Process) bool {
	return p.peer.Role != rpc.RoleController && slices.Contains(c.revokedNodes, ring.NodeID(p.peer.ID))
}

func (c *Cluster) getNonce(p *Process) uint64 {
	if p.peer.Role == rpc.RoleController {
		return 0
	}
	return c.layout.Nonces[ring.NodeID(p.peer.ID)]
}

func (c *Cluster) saveLayout() error { return writeJSONFile(c.getPath(layoutFileName), c.layout) }

// addProcesses defines, configures and starts processes until the list has count of them.
func (c *Cluster) addProcesses(processes *[]*Process, count int, define func(index int) *Process) error {
	var group errgroup.Group
	group.SetLimit(launchConcurrency)
	for index := len(*processes); index < count; index++ {
		p := define(index)
		c.mutex.Lock()
		*processes = append(*processes, p)
		c.mutex.Unlock()
		group.Go(func() error {
			if c.options.EditConfig != nil {
				c.options.EditConfig(p.Name, p.file)
			}
			if _, err := c.issuer.WithNonce(c.getNonce(p)).WriteFiles(p.Name, p.peer, p.file); err != nil {
				return err
			}
			isStopped := p.peer.Role == rpc.RoleDaemon && c.options.AreDaemonsStopped ||
				p.peer.Role != rpc.RoleController && c.options.AreNodesStopped
			if isStopped || c.wasRevoked(p) {
				return nil
			}
			return p.Start()
		})
	}
	return group.Wait()
}

// launchNodes starts the nodes of the layout that are not defined yet, and publishes cluster.json.
func (c *Cluster) launchNodes(ctx context.Context) error {
	if err := c.addProcesses(&c.nodes, c.layout.NodeCount, c.defineNode); err != nil {
		return err
	}
	if err := c.addProcesses(&c.daemons, c.layout.NodeCount, c.defineDaemon); err != nil {
		return err
	}
	if !c.options.AreNodesStopped {
		if err := c.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return writeJSONFile(c.getPath(DescriptionFileName), c.Describe())
}

// provisionCatalog creates the catalog, whose state is status, unless that was done.
func (c *Cluster) provisionCatalog(status *controlapi.Status) error {
	if c.layout.IsProvisioned && status.Revision == 0 {
		return fmt.Errorf("the controllers in directory=%q have lost their state", c.options.Directory)
	}
	if !c.layout.IsProvisioned {
		if err := c.createCatalog(); err != nil {
			return err
		}
		c.layout.IsProvisioned = true
		if err := c.saveLayout(); err != nil {
			return err
		}
	}
	return nil
}

// readdressNodes starts the nodes first if their ports have changed, because restarted controllers refuse the change without them.
func (c *Cluster) readdressNodes(ctx context.Context, status *controlapi.Status) error {
	var change controlapi.MembershipChange
	for _, node := range status.Nodes {
		if address := c.layout.getNodeAddress(int(node.ID)-1, portRPC); int(node.ID) <= c.layout.NodeCount && node.Address != address {
			change.Readdress = append(change.Readdress, controlapi.NodeAddress{Node: node.Name, Address: address})
		}
	}
	if len(change.Readdress) == 0 {
		return nil
	}
	if err := c.addProcesses(&c.nodes, c.layout.NodeCount, c.defineNode); err != nil {
		return err
	}
	var conflictErr error
	err := c.waitForSuccess(ctx, func() error {
		_, err := c.Admin.Administer(controlapi.AdminChange{ChangeMembership: &change})
		// A new address is the old one of another node, which no retry changes.
		if rpc.GetCode(err) == rpc.CodeConflict {
			conflictErr, err = err, nil
		}
		return err
	})
	return cmp.Or(err, conflictErr)
}

func ignoreConflict(_ *controlapi.ChangeReply, err error) error {
	if rpc.GetCode(err) == rpc.CodeConflict {
		return nil
	}
	return err
}

func (c *Cluster) createCatalog() error {
	// A resumed cluster starts every process, including removed nodes.
	settings := append([]string{"revoke-after=87600h"}, c.options.Settings...)
	spec := controlapi.ClusterSpec{
		Region: Region, PartitionCount: c.layout.PartitionCount, Settings: settings, Nodes: c.listNodeSpecs(0, c.layout.NodeCount),
	}
	if err := ignoreConflict(
		c.Admin.WithTimeout(admin.InitializationTimeout).Administer(controlapi.AdminChange{Initialize: &spec}),
	); err != nil {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	tenant := controlapi.TenantCreation{Name: TenantName, AccessKey: catalog.AccessKey{ID: c.layout.AccessKey, Secret: c.layout.SecretKey}}
	if err := ignoreConflict(c.Admin.Administer(controlapi.AdminChange{CreateTenant: &tenant})); err != nil {
		return fmt.Errorf("create tenant=%q: %w", TenantName, err)
	}
	const firstTenantID = 1
	for _, bucket := range []controlapi.BucketCreation{{Name: HotBucket, Policy: ring.Hot}, {Name: ColdBucket, Policy: ring.Cold}} {
		bucket.Tenant = firstTenantID
		if c.layout.NodeCount < bucket.Policy.MinListLength() {
			continue
		}
		if err := ignoreConflict(c.Admin.ChangeBucket(controlapi.BucketChange{Create: &bucket})); err != nil {
			return fmt.Errorf("create bucket=%q: %w", bucket.Name, err)
		}
	}
	return nil
}

// AddNodes adds count nodes with their daemons in one membership change, and returns the nodes once they
// are ready. Partitions move to them afterwards.
func (c *Cluster) AddNodes(ctx context.Context, count int) ([]*Process, error) {
	startIndex := c.layout.NodeCount
	change := controlapi.MembershipChange{AddNodes: c.listNodeSpecs(startIndex, startIndex+count)}
	if _, err := c.Admin.Administer(controlapi.AdminChange{ChangeMembership: &change}); err != nil {
		return nil, fmt.Errorf("add node_count=%d: %w", count, err)
	}
	if err := c.Admin.FetchNonces(ctx, change.AddNodes); err != nil {
		return nil, err
	}
	c.layout.Nonces = maps.Collect(maps.All(c.layout.Nonces))
	for _, spec := range change.AddNodes {
		c.layout.Nonces[spec.ID] = spec.Nonce
	}
	c.layout.NodeCount += count
	if err := c.saveLayout(); err != nil {
		return nil, err
	}
	if err := c.launchNodes(ctx); err != nil {
		return nil, err
	}
	return c.Nodes()[startIndex:], nil
}
