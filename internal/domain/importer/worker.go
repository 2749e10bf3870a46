package importer

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// maxKeyConcurrency is the number of keys of one batch that are in transfer at a time.
	maxKeyConcurrency = 16
	// pollTimeout is the time for which a request waits for the end of its batch.
	pollTimeout = time.Second
	// abandonmentTimeout is the time without a request after which a worker stops.
	abandonmentTimeout = 2 * callTimeout
)

// worker executes one attempt at a batch.
type worker struct {
	*Server
	bucket *catalog.Bucket
	source openedSource
	// sender is nil unless the worker executes a message of the other site.
	sender register.Authorizer
	done   sched.Event
	// err is set before done.
	err error

	stateMutex sync.Mutex
	polledAt   time.Time
	report     Report
	// incompleteKeys and failedDeletions are those of the batchReply.
	incompleteKeys  []int
	failedDeletions []change
	extraKeys       []*extraVersions
}

func (s *Server) handleRunBatch(_ rpc.Peer, request *batchRequest) (*batchReply, error) {
	var execute func(*worker) error
	if request.Batch != nil {
		execute = func(w *worker) error { return w.runBatch(request.Batch) }
	}
	return s.pollWorker(request, execute)
}

// pollWorker starts execute, which may be nil, unless the worker of request exists.
func (s *Server) pollWorker(request *batchRequest, execute func(*worker) error) (*batchReply, error) {
	w, err := s.openWorker(request, execute)
	if err != nil {
		return nil, err
	}
	isDone := w.done.Wait(s.environment.Runtime, s.environment.Runtime.Now().Add(pollTimeout))
	if isDone && w.err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%v", w.err)
	}
	w.stateMutex.Lock()
	defer w.stateMutex.Unlock()
	w.polledAt = s.environment.Runtime.Now()
	return &batchReply{
		Report: w.report, IsDone: isDone, IncompleteKeys: slices.Clone(w.incompleteKeys), FailedDeletions: slices.Clone(w.failedDeletions),
	}, nil
}

func (s *Server) openWorker(request *batchRequest, execute func(*worker) error) (*worker, error) {
	bucket, runtime := s.findRunningBucket(request.Bucket, request.Run), s.environment.Runtime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w := s.workers[request.ID]; w != nil {
		return w, nil
	}
	if bucket == nil || execute == nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the node knows neither the batch nor a current run=%d of bucket_id=%d", request.Run, request.Bucket)
	}
	w := &worker{Server: s, bucket: bucket, polledAt: runtime.Now()}
	s.workers[request.ID] = w
	runtime.Go(func() {
		w.source, w.err = w.getSource(bucket)
		if w.err == nil {
			w.err = execute(w)
		}
		w.done.Set()
		s.closed.Wait(runtime, runtime.Now().Add(callTimeout))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.workers, request.ID)
	})
	return w, nil
}

// checkActive only saves work. The coordinator of each key decides whether a write may take effect.
func (w *worker) checkActive() error {
	w.stateMutex.Lock()
	polledAt := w.polledAt
	w.stateMutex.Unlock()
	if w.environment.Runtime.Now().Sub(polledAt) > abandonmentTimeout || w.findRunningBucket(w.bucket.ID, w.bucket.Import.Run) == nil {
		return &object.Error{Code: object.CodeImportFenced, Message: "the run or its driver has ended"}
	}
	if w.sender == nil {
		return nil
	}
	_, err := w.sender.Authorize(w.environment.Maps.Current())
	return err
}

func (w *worker) addReport(report Report) {
	w.stateMutex.Lock()
	defer w.stateMutex.Unlock()
	w.report.addReport(report)
}

// runBatch fails if the node cannot reach the source or the cluster. The batch then runs elsewhere.
func (w *worker) runBatch(b *batch) error {
	unlisted, err := w.listUnlistedKeys(b)
	if err != nil {
		return err
	}
	concurrency := min(w.bucket.Import.Concurrency, maxKeyConcurrency)
	err = sched.TryEach(w.environment.Runtime, len(b.Keys)+len(unlisted), concurrency, func(index int) error {
		if index >= len(b.Keys) {
			return w.importKey(unlisted[index-len(b.Keys)], nil)
		}
		key, listErr := b.Keys[index], error(nil)
		if len(key.Versions) == 0 {
			key.Versions, listErr = w.listHistory(key.Name)
		}
		if listErr != nil {
			return listErr
		}
		return w.importKey(key.Name, key.Versions)
	})
	if err != nil {
		return err
	}
	return w.reportExtraVersions()
}

// reportsExtraVersions is false at a primary, which has versions of its own.
func (w *worker) reportsExtraVersions() bool {
	return w.bucket.Import.Link == nil || w.bucket.Import.IsReplica()
}

// listUnlistedKeys returns the keys in the range of b that only the bucket has.
func (w *worker) listUnlistedKeys(b *batch) (names []string, _ error) {
	if !w.reportsExtraVersions() {
		return nil, nil
	}
	isListed := map[string]bool{}
	for _, key := range b.Keys {
		isListed[key.Name] = true
	}
	for query := (listing.Query{Bucket: w.bucket.ID, Marker: b.After, MaxKeys: maxBatchKeyCount + 1}); ; {
		page, err := w.Listings.ListVersions(query, "")
		if err = cmp.Or(err, w.checkActive()); err != nil {
			return nil, err
		}
		for _, version := range page.Versions {
			if b.Through != "" && version.Name > b.Through {
				return names, nil
			}
			if !isListed[version.Name] {
				names, isListed[version.Name] = append(names, version.Name), true
			}
		}
		query.Marker = page.NextMarker
		if !page.IsTruncated {
			return names, nil
		}
	}
}

// listHistory returns the versions of one key of the source, oldest first.
func (w *worker) listHistory(name string) ([]object.SourceVersion, error) {
	return listSourceHistory(w.source, name)
}

func listSourceHistory(source Source, name string) (history []object.SourceVersion, _ error) {
	for marker := (Marker{}); ; {
		page, err := source.ListVersions(name, marker)
		if err != nil {
			return nil, err
		}
		marker = page.Next
		for _, entry := range page.Entries {
			if entry.Name == name {
				history = append(history, entry.Version)
			} else {
				marker = Marker{}
			}
		}
		if marker == (Marker{}) {
			slices.Reverse(history)
			return history, nil
		}
	}
}

// addFinding also logs it, because a Report holds only a sample.
func (w *worker) addFinding(kind, name string, id object.VersionID, cause error) {
	slog.Warn("import finding", "bucket", w.bucket.Name, "kind", kind, "key", name, "version_id", id, "error", cause)
	w.addReport(makeFindingReport(kind, name, id, cause))
}
