package console

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

const (
	sampleInterval = 2 * time.Second
	// maxStatusAge is the age beyond which the page stops showing a verdict.
	maxStatusAge = 4 * sampleInterval
)

// overview is what the page polls. Its slices and pointers are never modified in place.
type overview struct {
	// Status is nil until the controllers have answered once.
	Status  *admin.Report `json:"status"`
	Summary string        `json:"summary"`
	// IsStale means that Status is missing or too old to trust. Error is that of the latest attempt.
	IsStale   bool      `json:"stale"`
	Error     string    `json:"error"`
	Rebalance rebalance `json:"rebalance"`
	// Drains describes the nodes that are being removed.
	Drains []admin.Progress `json:"drains,omitempty"`
	// StatusAge is the time since Status was requested, in milliseconds. Status shows every change confirmed before that.
	StatusAge int64 `json:"status_age_ms"`

	Traffic []trafficPoint `json:"traffic,omitempty"`
	// SilentNodeCount counts the nodes that are up, but are missing from Traffic and Rings.
	SilentNodeCount int       `json:"silent_nodes"`
	Rings           []ringMap `json:"rings,omitempty"`
}

// sampler polls the cluster for all browsers together. Status and activity have separate loops, because
// nodes keep serving while calls to the controllers time out.
type sampler struct {
	mutex  sync.Mutex
	latest overview
	// ringCatalog is the Map of latest.Rings, or nil.
	ringCatalog *catalog.Map
	// statusRequestedAt and statusAt are the start and the end of the sample that returned latest.Status.
	statusRequestedAt, statusAt time.Time
	// isPaused is the state of removals that the controllers confirmed to this console at pauseChangedAt.
	isPaused       bool
	pauseChangedAt time.Time
}

// recordPause overrides the samples that began before a confirmed pause or resume.
func (s *sampler) recordPause(isPaused bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused, s.pauseChangedAt = isPaused, time.Now()
}

func (s *sampler) getOverview() overview {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest.IsStale = time.Since(s.statusAt) > maxStatusAge
	if s.latest.Status != nil {
		s.latest.StatusAge = time.Since(s.statusRequestedAt).Milliseconds()
		if s.statusRequestedAt.Before(s.pauseChangedAt) {
			report, status := *s.latest.Status, *s.latest.Status.Status
			status.AreRemovalsPaused, report.Status, s.latest.Status = s.isPaused, &status, &report
		}
	}
	return s.latest
}

// getAffectedPartitions uses the latest sample, so it asks no node.
func (s *sampler) getAffectedPartitions(nodeID string) (affectedPartitions, error) {
	s.mutex.Lock()
	m, rings := s.ringCatalog, s.latest.Rings
	s.mutex.Unlock()
	if m == nil {
		return affectedPartitions{}, rpc.Errorf(rpc.CodeUnavailable, "the partitions have not been sampled yet")
	}
	id, err := strconv.ParseUint(nodeID, 10, 32)
	if err != nil || m.FindNode(ring.NodeID(id)) == nil {
		return affectedPartitions{}, rpc.Errorf(rpc.CodeNotFound, "node_id=%.16q does not exist", nodeID)
	}
	return listAffectedPartitions(m, rings, ring.NodeID(id)), nil
}

func repeatSample(ctx context.Context, takeSample func()) {
	// The only error is that of ctx.
	_ = admin.PollUntil(ctx, sampleInterval, func() (bool, error) {
		takeSample()
		return false, nil
	})
}

func (s *sampler) sampleStatus(ctx context.Context, client *admin.Client) {
	var moves rebalanceMeter
	repeatSample(ctx, func() {
		requestedAt := time.Now()
		report, err := client.GetReport(ctx)
		var drains []admin.Progress
		if err == nil {
			drains, err = fetchDrains(ctx, client, report.Status)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err != nil {
			s.latest.Error = err.Error()
			return
		}
		s.statusAt, s.latest.Status, s.latest.Summary, s.latest.Error = time.Now(), report, report.Summarize(), ""
		s.statusRequestedAt, s.latest.Drains = requestedAt, drains
		// An abort turns moves into held ones, which are not finished.
		s.latest.Rebalance = moves.addSample(s.statusAt, report.MovingPartitionCount+report.HeldPartitionCount)
	})
}

// fetchDrains calls a node safe to switch off only after new heartbeats, as `ringstore node progress` does.
func fetchDrains(ctx context.Context, client *admin.Client, status *controlapi.Status) ([]admin.Progress, error) {
	drains := admin.ListDrains(status)
	if !slices.ContainsFunc(drains, func(drain admin.Progress) bool { return drain.IsSafeToSwitchOff }) {
		return drains, nil
	}
	status, err := client.ConfirmDrainVerdicts(ctx, status)
	if err != nil {
		return nil, err
	}
	return admin.ListDrains(status), nil
}

func (s *sampler) sampleActivity(ctx context.Context, client *admin.Client) {
	var connection *member.Connection
	var traffic trafficMeter
	repeatSample(ctx, func() {
		if connection == nil {
			// sampleStatus reports the same error.
			connection, _ = client.Connect(ctx)
			if connection == nil {
				return
			}
		}
		now := time.Now()
		reports, silentCount := activity.FetchReports(connection.Environment)
		var unavailable []ring.PartitionID
		if report := s.getOverview().Status; report != nil {
			unavailable = slices.Concat(report.WaitingPartitions, report.LostPartitions)
		}
		m := connection.Follower.Current()
		points, rings := traffic.addReports(now, reports), describeRings(m, reports, unavailable...)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.latest.Traffic, s.latest.Rings, s.latest.SilentNodeCount, s.ringCatalog = points, rings, silentCount, m
	})
}

// appendBounded returns the last maxCount of values and value. It overwrites no element of values.
func appendBounded[T any](values []T, value T, maxCount int) []T {
	return append(values[max(len(values)+1-maxCount, 0):], value)
}
