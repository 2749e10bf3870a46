package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/stream"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// A target is behind once its first undelivered event has maxTargetDelay, or its backlog exceeds maxBacklogPercent of the limit.
	maxTargetDelay    = time.Minute
	maxBacklogPercent = 10
)

// Target describes a destination of events. Only the call that adds one returns its SigningSecret.
type Target struct {
	Name          string   `json:"name"`
	ARN           string   `json:"arn"`
	TenantNames   []string `json:"tenants"`
	Endpoint      string   `json:"endpoint"`
	MaxBacklog    int64    `json:"max_backlog_events"`
	BatchSize     int      `json:"batch_size"`
	SigningSecret string   `json:"signing_secret,omitempty"`
	// Status is nil if the queue has not been asked, or has failed with QueueError.
	*stream.Status
	QueueError string `json:"queue_error,omitempty"`
	// IsLinkAborted means that the target belongs to a replicated bucket that has had a purge order, or was deleted.
	IsLinkAborted bool `json:"link_aborted,omitempty"`
	// BlockedRunError is empty unless the backfill or comparison of that bucket has importer.Progress.IsBlocked.
	BlockedRunError string `json:"blocked_run_error,omitempty"`
	// DifferenceCount is the number of versions in which the latest backfill has left that bucket, a replica, different from its primary.
	DifferenceCount int64 `json:"backfill_differences,omitempty"`
}

func describeTarget(m *catalog.Map, target *catalog.Target) Target {
	described := Target{
		Name: target.Name, ARN: m.FormatTargetARN(target.Name), Endpoint: target.Endpoint, MaxBacklog: target.MaxBacklog,
		BatchSize: target.BatchSize,
	}
	if bucket := m.FindBucket(target.LinkedBucket); bucket != nil {
		described.IsLinkAborted = bucket.Import.FindLink() == nil
	}
	for _, id := range target.Tenants {
		described.TenantNames = append(described.TenantNames, m.FindTenant(id).Name)
	}
	return described
}

// PutTarget registers target for tenantNames. If isUpdate is set, it changes the target with its name, and zero values change nothing.
// It fails if it would remove a tenant, and so discard its backlog, that removableTenants does not name.
func (c *Client) PutTarget(
	ctx context.Context, target catalog.Target, tenantNames []string, isUpdate bool, removableTenants ...string,
) (described Target, _ error) {
	err := c.retryConditionalChange(ctx, func() (err error) {
		described, err = c.tryPutTarget(ctx, target, tenantNames, isUpdate, removableTenants)
		return err
	})
	return described, err
}

// ListRemovedTenants returns the tenants that PutTarget with tenantNames would remove from the existing target with the name.
func (c *Client) ListRemovedTenants(ctx context.Context, name string, tenantNames []string) ([]string, error) {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	for _, tenantName := range tenantNames {
		if _, err := findTenant(m, tenantName); err != nil {
			return nil, err
		}
	}
	return listRemovedTenants(m, name, tenantNames)
}

func listRemovedTenants(m *catalog.Map, name string, tenantNames []string) ([]string, error) {
	existing := m.FindTargetByName(name)
	if existing == nil {
		return nil, rpc.Errorf(rpc.CodeNotFound, "target=%q does not exist", name)
	}
	return slices.DeleteFunc(describeTarget(m, existing).TenantNames, func(tenantName string) bool {
		return len(tenantNames) == 0 || slices.Contains(tenantNames, tenantName)
	}), nil
}

func (c *Client) tryPutTarget(
	ctx context.Context, target catalog.Target, tenantNames []string, isUpdate bool, removableTenants []string,
) (Target, error) {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return Target{}, err
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(tenantNames))) {
		tenant, err := findTenant(m, name)
		if err != nil {
			return Target{}, err
		}
		target.Tenants = append(target.Tenants, tenant.ID)
	}
	request := controlapi.AdminChange{PutTarget: &target}
	if isUpdate {
		removed, err := listRemovedTenants(m, target.Name, tenantNames)
		if err != nil {
			return Target{}, err
		}
		if slices.ContainsFunc(removed, func(name string) bool { return !slices.Contains(removableTenants, name) }) {
			return Target{}, rpc.Errorf(rpc.CodeConflict, "the change would remove tenants=%q from target=%q, and only %q were confirmed",
				removed, target.Name, removableTenants)
		}
		existing := m.FindTargetByName(target.Name)
		target.ID, target.Endpoint = existing.ID, cmp.Or(target.Endpoint, existing.Endpoint)
		target.MaxBacklog, target.BatchSize = cmp.Or(target.MaxBacklog, existing.MaxBacklog), cmp.Or(target.BatchSize, existing.BatchSize)
		if len(target.Tenants) == 0 {
			target.Tenants = existing.Tenants
		}
		request.ReplacedTarget = existing.WithCredential(nil)
	}
	_, err = c.Administer(request)
	return describeTarget(m, &target), err
}

// ListTargets returns the targets in order of creation, with the state of their queues.
func (c *Client) ListTargets(ctx context.Context) ([]Target, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return inspectTargets(connection.Environment), nil
}

func inspectTargets(environment catalog.Environment) []Target {
	m := environment.Maps.Current()
	targets, router := m.ListActiveTargets(), register.NewClient(environment, blob.NewClient(environment))
	described := make([]Target, len(targets))
	sched.ForEach(environment.Runtime, len(targets), max(len(targets), 1), func(index int) {
		described[index] = describeTarget(m, targets[index])
		status, err := stream.FetchStatus(environment, router, targets[index].ID)
		if err != nil {
			described[index].QueueError = err.Error()
		} else {
			described[index].Status = status
		}
		// The progress shares the partition of the queue, so err would apply to it too.
		if bucket := m.FindBucket(targets[index].LinkedBucket); err == nil && bucket != nil && bucket.Import.IsOpen() {
			run := inspectImport(environment, router, bucket)
			if run.State == ImportRunning && run.IsBlocked {
				described[index].BlockedRunError = run.LastError
			}
			if run.IsDone && !run.IsVerification && bucket.Import.IsReplica() {
				described[index].DifferenceCount = run.Report.Counts.CountDifferences()
			}
		}
	})
	return described
}

func (r *Report) addTargets(targets []Target) {
	var unavailable, discarding, behind, aborted, blocked, differing []string
	for _, target := range targets {
		if target.IsLinkAborted {
			aborted = append(aborted, target.Name)
		}
		if target.BlockedRunError != "" {
			blocked = append(blocked, target.Name)
		}
		if target.DifferenceCount > 0 {
			differing = append(differing, fmt.Sprintf("%s (%d versions)", target.Name, target.DifferenceCount))
		}
		if target.Status == nil {
			unavailable = append(unavailable, target.Name)
			continue
		}
		delay := time.Duration(target.DelayMilliseconds) * time.Millisecond
		if target.HasGap {
			discarding = append(discarding, target.Name)
		} else if delay >= maxTargetDelay || target.EventCount > target.MaxBacklog/(100/maxBacklogPercent) {
			behind = append(behind, fmt.Sprintf("%s (%d of at most %d events, for %v)", target.Name, target.EventCount, target.MaxBacklog,
				delay.Round(time.Second)))
		}
	}
	r.addNames(HealthAttention, "target_queue_unavailable", "targets whose queues do not answer", unavailable,
		"run `ringstore target list` for the error, and start the nodes that are down")
	r.addNames(HealthAttention, "replication_aborted", "links that a purge order or DeleteBucket has ended", aborted,
		"run `ringstore replication link` with an empty replica, or `ringstore target remove NAME`")
	r.addNames(HealthAttention, "replication_blocked", "links whose other site refuses the backfill or comparison", blocked,
		"run `ringstore replication list` for the error, and correct the key or the endpoint with `ringstore replication link`")
	r.addNames(HealthAttention, "replication_differs", "replicas that differ from their primaries after a backfill", differing,
		"run `ringstore replication backfill BUCKET`, which lists the versions, and resolve each")
	r.addNames(HealthAttention, "target_discarding", "targets that have lost events and have not received the gap event", discarding,
		"run `ringstore target list` for the error, repair the receiver, and have it list the buckets that the gap event names")
	r.addNames(HealthAttention, "target_behind", "targets with a backlog", behind,
		"run `ringstore target list` for the error, and repair the receiver before the backlog is full; "+
			"`ringstore target set NAME --max-backlog COUNT` raises the limit")
	r.sortFindings()
}
