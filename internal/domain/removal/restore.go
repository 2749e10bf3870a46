package removal

import (
	"fmt"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/transport/rpc"
)

// Restore undoes the expiries and purges in the trash of key, as object.Service.Restore does. It requires the
// administrator's role.
func (c Client) Restore(key catalog.Key, undeletes bool) (*RestoreResult, error) {
	request := &restoreRequest{Key: key, Undeletes: undeletes}
	if bucket := c.Environment.Maps.Current().FindBucket(key.Bucket()); bucket != nil {
		request.Revision = bucket.Revision
	}
	return jobs.CallNode(jobs.Client(c), restoreMethod, request, jobs.StepTimeout)
}

func (s *Server) handleRestore(caller rpc.Peer, request *restoreRequest) (*RestoreResult, error) {
	if revision := s.Maps.Current().Revision; revision < request.Revision {
		return nil, rpc.Errorf(rpc.CodeStaleMap, "catalog revision=%d is below %d", revision, request.Revision)
	}
	output, err := s.Objects.Restore(request.Key, request.Undeletes)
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
	}, nil
}
