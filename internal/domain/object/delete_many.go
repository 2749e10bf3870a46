package object

import (
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

const (
	// DeleteConcurrency is the number of updates, or batches of them, that DeleteMany runs at once.
	DeleteConcurrency = 32
	// deleteRetryTimeout is the time after which DeleteMany starts no further deletion if one has failed for lack of devices. Each such
	// failure can take as long.
	deleteRetryTimeout = 20 * time.Second
	// deleteBatchSize is the limit of versions in one update.
	deleteBatchSize = 256
)

// Deletion is one element of DeleteMany.
type Deletion struct {
	Input  DeleteInput
	Output DeleteOutput
	Err    error

	isDone bool
}

// DeleteMany is Delete for each of deletions that has no Err, in no particular order. The paged versions of one
// key share their updates, and the keys of one partition their rounds.
func (s *Service) DeleteMany(deletions []Deletion) {
	deadline := s.runtime.Now().Add(deleteRetryTimeout)
	var groups [][]*Deletion
	groupIndexes := map[catalog.Key]int{}
	for index := range deletions {
		if deletion := &deletions[index]; deletion.Err == nil && deletion.Input.VersionID != "" {
			key := catalog.MakeObjectKey(deletion.Input.Bucket, deletion.Input.Name)
			if _, found := groupIndexes[key]; !found {
				groupIndexes[key], groups = len(groups), append(groups, nil)
			}
			groups[groupIndexes[key]] = append(groups[groupIndexes[key]], deletion)
		}
	}
	groups = slices.DeleteFunc(groups, func(group []*Deletion) bool { return len(group) <= machine.KeptVersionCount })
	sched.ForEach(s.runtime, len(groups), DeleteConcurrency, func(index int) {
		for batch := range slices.Chunk(groups[index], deleteBatchSize) {
			s.deletePagedVersions(batch)
		}
	})
	var remaining []*Deletion
	var batched []batchedMutation
	for index := range deletions {
		if deletion := &deletions[index]; deletion.Err == nil && !deletion.isDone {
			key := catalog.MakeObjectKey(deletion.Input.Bucket, deletion.Input.Name)
			remaining, batched = append(remaining, deletion), append(batched, batchedMutation{m: mutation{key: key}})
		}
	}
	var hasFailed atomic.Bool
	s.commitBatches(batched, DeleteConcurrency, batchSteps{
		prepare: func(index int) (objectRequest, mutation, error) {
			if cancelable, found := remaining[index].Input.Authorizer.(Cancelable); found {
				if err := cancelable.CheckCanceled(); err != nil {
					return objectRequest{}, mutation{}, err
				}
			}
			return s.prepareDeletion(&remaining[index].Input)
		},
		checkRound: func() error {
			if hasFailed.Load() && s.runtime.Now().After(deadline) {
				return machine.NewError(CodeSlowDown, "other keys of the request were unavailable for timeout=%v", deleteRetryTimeout)
			}
			return nil
		},
		onUnavailable: func() { hasFailed.Store(true) },
	})
	for index, deletion := range remaining {
		deletion.Err = batched[index].err
		if deletion.Err == nil {
			deletion.Output = deletion.Input.makeOutput(batched[index].result)
		}
	}
}

// deletePagedVersions applies, in one update, those deletions of one key that name a paged version and that nothing
// refuses. It leaves the others to Delete, and all of them after a failure without effect.
func (s *Service) deletePagedVersions(deletions []*Deletion) {
	h, err := s.openTarget(deletions[0].Input.Target)
	if err != nil {
		return
	}
	value, err := h.readValue()
	if err != nil {
		return
	}
	m := &mutation{key: h.key}
	var batch jointAuthorizer
	for _, deletion := range deletions {
		if paged := h.planPagedDeletion(&value, &deletion.Input); paged != nil {
			m.command.DeletePaged, batch = append(m.command.DeletePaged, *paged), append(batch, deletion)
		}
	}
	if len(batch) == 0 {
		return
	}
	h.authorizer = batch
	_, err = h.commitBuffered(m)
	for index, deletion := range batch {
		if err == nil {
			version := m.command.DeletePaged[index].Page.Version
			deletion.Output, deletion.isDone = DeleteOutput{VersionID: deletion.Input.VersionID, IsDeleteMarker: version.IsDeleteMarker}, true
		} else if GetCode(err) == CodeServiceUnavailable {
			deletion.Err = err
		}
	}
}

// planPagedDeletion returns nil unless the Machine is expected to remove a paged version for input.
func (h *objectRequest) planPagedDeletion(value *machine.Value, input *DeleteInput) *machine.PagedDeletion {
	s, err := h.parseVersionID(input.VersionID)
	if err != nil || s.Timestamp == 0 || input.Authorizer == nil {
		return nil
	}
	paged, _, err := h.findPagedVersion(value, s)
	if err == nil {
		paged, err = h.addPagedDuplicates(value, s, paged)
	}
	if err != nil || paged == nil || paged.Version == nil {
		return nil
	}
	version := *paged.Version
	if input.Conditions.Check(&version) != nil || h.readClock().CheckLock(&version, input.BypassGovernance) != nil {
		return nil
	}
	// The other attributes would only enlarge the command.
	attributes := version.Attributes
	version.Attributes = Attributes{Lock: attributes.Lock, StorageClass: attributes.StorageClass, Source: attributes.Source}
	paged.Version = &version
	request := machine.DeleteCommand{Selector: s, Conditions: input.Conditions, BypassGovernance: input.BypassGovernance}
	// The page is immutable, so the check above holds at the commit.
	request.Conditions.Access = nil
	return &machine.PagedDeletion{Delete: request, Page: *paged}
}

// jointAuthorizer permits an update only while the authorizer of each of its deletions does. All belong to one request.
type jointAuthorizer []*Deletion

var _ register.Authorizer = jointAuthorizer{}

func (a jointAuthorizer) Authorize(m *catalog.Map) (access catalog.Access, err error) {
	for _, deletion := range a {
		if access, err = deletion.Input.Authorizer.Authorize(m); err != nil {
			break
		}
	}
	return access, err
}
