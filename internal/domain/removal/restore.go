package removal

import (
	"fmt"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

const (
	// restoreTimeout is the time within which the update of a restore must be evaluated.
	restoreTimeout       = time.Minute
	maxRestoreRetryCount = 11
)

var restoreBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Max: 2 * time.Second}

// Restore undoes the expiries and purges in the trash of key, as object.Service.Restore does. It requires the
// administrator's role. However long its request is delayed, it changes only the state that it has seen, and only within restoreTimeout.
func (c Client) Restore(key catalog.Key, undeletes bool) (*RestoreResult, error) {
	return c.RestoreInScope(key, undeletes, object.UndeleteScope{})
}

// CheckUndeleteScope refuses a scope that a node of the previous release would ignore.
func CheckUndeleteScope(m *catalog.Map, scope object.UndeleteScope) error {
	if scope != (object.UndeleteScope{}) && !m.ClusterVersion.Permits(rpc.GateVersion6) {
		return rpc.Errorf(rpc.CodeConflict, "a limited undelete needs cluster_version=%d, but %d is active: finish the upgrade",
			rpc.GateVersion6, m.ClusterVersion)
	}
	return m.ClusterVersion.CheckMinimum()
}

// RestoreInScope is Restore with a limit on what undeletes returns.
func (c Client) RestoreInScope(key catalog.Key, undeletes bool, scope object.UndeleteScope) (*RestoreResult, error) {
	if err := CheckUndeleteScope(c.Environment.Maps.Current(), scope); err != nil {
		return nil, err
	}
	for retryCount := 0; ; retryCount++ {
		result, err := c.attemptRestore(key, undeletes, scope)
		if rpc.GetCode(err) != rpc.CodeConflict || retryCount == maxRestoreRetryCount {
			return result, err
		}
		restoreBackoff.Sleep(c.Environment.Runtime, retryCount)
	}
}

// attemptRestore fails with rpc.CodeConflict if key changes during the call.
func (c Client) attemptRestore(key catalog.Key, undeletes bool, scope object.UndeleteScope) (*RestoreResult, error) {
	request := &restoreRequest{Key: key, Undeletes: undeletes, Since: scope.Since, CurrentID: string(scope.CurrentID)}
	if bucket := c.Environment.Maps.Current().FindBucket(key.Bucket()); bucket != nil {
		request.Revision = bucket.Revision
	}
	seen, err := jobs.CallNode(jobs.Client(c), digestMethod, &restoreRequest{Key: key, Revision: request.Revision}, jobs.StepTimeout)
	if err != nil {
		return nil, err
	}
	request.Digest, request.Deadline = seen.Digest, c.Environment.Maps.ReferenceTime().Add(restoreTimeout).UnixMilli()
	return jobs.CallNode(jobs.Client(c), restoreMethod, request, jobs.StepTimeout)
}

func (s *Server) checkRestoreRevision(request *restoreRequest) error {
	if revision := s.Maps.Current().Revision; revision < request.Revision {
		return rpc.Errorf(rpc.CodeStaleMap, "catalog revision=%d is below %d", revision, request.Revision)
	}
	return nil
}

func (s *Server) handleReadRestoreDigest(_ rpc.Peer, request *restoreRequest) (*digestReply, error) {
	if err := s.checkRestoreRevision(request); err != nil {
		return nil, err
	}
	digest, err := s.Objects.ReadRestoreDigest(request.Key)
	return &digestReply{Digest: digest}, err
}

func (s *Server) handleRestore(caller rpc.Peer, request *restoreRequest) (*RestoreResult, error) {
	if err := s.checkRestoreRevision(request); err != nil {
		return nil, err
	}
	scope := object.UndeleteScope{Since: request.Since, CurrentID: object.VersionID(request.CurrentID)}
	condition := object.RestoreCondition{Digest: request.Digest, Deadline: request.Deadline, Scope: scope}
	output, err := s.Objects.Restore(request.Key, request.Undeletes, condition)
	if err != nil {
		return nil, fmt.Errorf("restore key=%v: %w", request.Key, err)
	}
	entries := make([]Entry, len(output.Restored))
	for index, trashed := range output.Restored {
		entries[index] = Entry{
			Action: ActionRestored, Reason: Reason(trashed.TrashedBy.String()), Key: request.Key,
			Detail: fmt.Sprintf("version_id=%s by %v", trashed.VersionID, caller),
		}
	}
	s.writeLog(entries)
	return &RestoreResult{
		RestoredCount: len(output.Restored), SkippedCount: output.SupersededCount, DueCount: output.DueCount, DueRuleID: output.DueRuleID,
		UnverifiedCount: output.UnverifiedCount, HasUnverifiedMarker: output.HasUnverifiedMarker,
	}, nil
}
