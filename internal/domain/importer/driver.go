package importer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	progressInterval = 500 * time.Millisecond
	// errorRetention is the time for which the progress shows the cause of a retry.
	errorRetention = 15 * time.Second
	// listedBatchCount is the number of batches by which the listing runs ahead of the transfers.
	listedBatchCount = 16
)

// driver lists the source of one run, and has its batches executed.
type driver struct {
	*Server
	store progressStore
	// bucket is as at the start.
	bucket *catalog.Bucket
	// listed bounds the unfinished batches, and running those that are on a node.
	listed, running *sched.Semaphore
	stopped         sched.Event

	stateMutex sync.Mutex
	// progress lacks the Report.
	progress Progress
	// spans covers the keys beyond progress.Marker, in order.
	spans       []*span
	failedAt    time.Time
	batchCounts map[ring.NodeID]int
}

// span is a batch, or a sequence of batches that are done.
type span struct {
	through string
	report  Report
	isDone  bool
}

func newDriver(server *Server, store progressStore, bucket *catalog.Bucket) *driver {
	batchCount := int64(max(bucket.Import.Concurrency/maxKeyConcurrency, 1))
	return &driver{
		Server: server, store: store, bucket: bucket, batchCounts: map[ring.NodeID]int{},
		listed: sched.NewSemaphore(store.runtime, batchCount+listedBatchCount), running: sched.NewSemaphore(store.runtime, batchCount),
	}
}

// isActive stays false once it is false, because a task that sees a pause ends, and only a new driver replaces it.
func (d *driver) isActive() bool {
	if !d.store.coordinator.IsCurrent() || d.findRunningBucket(d.bucket.ID, d.bucket.Import.Run) == nil {
		d.stopped.Set()
	}
	return !d.stopped.IsSet()
}

// run returns when the run is done or d is inactive. A supervision then starts another driver if necessary.
func (d *driver) run() {
	defer d.stopped.Set()
	var err error
	if d.progress, err = d.store.readProgress(); err != nil {
		return
	}
	if run := d.bucket.Import.Run; d.progress.Run != run {
		d.progress = Progress{Run: run, StartedAt: d.environment.Maps.ReferenceTime().UnixMilli()}
	} else if d.progress.IsDone {
		return
	}
	after := d.progress.Marker
	d.store.runtime.Go(func() { d.listSource(after) })
	for isLast := false; !isLast; {
		// The last batch sets stopped too.
		isLast = d.stopped.Wait(d.store.runtime, d.store.runtime.Now().Add(progressInterval)) || !d.isActive()
		progress := d.snapshotProgress()
		if err := d.store.writeProgress(progress, func() bool { return d.findRunningBucket(d.bucket.ID, progress.Run) != nil }); err != nil {
			slog.Debug("store the progress of an import", "bucket", d.bucket.Name, "error", err)
		} else if progress.IsDone {
			slog.Info("import run finished", "bucket", d.bucket.Name, "counts", progress.Report.Counts)
			return
		}
	}
}

func (d *driver) snapshotProgress() *Progress {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	progress := d.progress
	progress.Report, progress.UpdatedAt = progress.Committed, d.environment.Maps.ReferenceTime().UnixMilli()
	for _, pending := range d.spans {
		progress.Report.addReport(pending.report)
	}
	if progress.IsDone || !progress.IsBlocked && d.store.runtime.Now().Sub(d.failedAt) > errorRetention {
		progress.LastError = ""
	}
	return &progress
}

// waitBeforeRetry records cause, unless that may be the end of the run.
func (d *driver) waitBeforeRetry(retryCount int, cause error) {
	if !d.isActive() {
		return
	}
	d.stateMutex.Lock()
	if !d.progress.IsBlocked {
		d.progress.LastError, d.failedAt = truncateText(cause.Error(), 1024), d.store.runtime.Now()
	}
	d.stateMutex.Unlock()
	retryBackoff.Sleep(d.store.runtime, retryCount)
}

// listPage also updates Progress.IsBlocked.
func (d *driver) listPage(prefix string, marker Marker) (page Page, _ error) {
	source, err := d.getSource(d.bucket)
	if err == nil {
		page, err = source.ListVersions(prefix, marker)
	}
	isBlocked := errors.Is(err, ErrSourceReplaced) || errors.Is(err, ErrSourceRefused)
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	if isBlocked && !d.progress.IsBlocked {
		slog.Warn("import run is blocked", "bucket", d.bucket.Name, "error", err)
	}
	d.progress.IsBlocked = isBlocked
	if isBlocked {
		d.progress.LastError = truncateText("list the source: "+err.Error(), 1024)
	}
	return page, err
}

// listSource starts the batches of all keys above after. After a failure it returns to the last complete batch, because a token may expire.
func (d *driver) listSource(after string) {
	batches := batcher{maxKeyCount: cmp.Or(d.MaxBatchKeyCount, maxBatchKeyCount)}
	marker := batches.restartAfter(after)
	for retryCount := 0; d.isActive(); {
		page, err := d.listPage("", marker)
		if err != nil {
			d.waitBeforeRetry(retryCount, fmt.Errorf("list the source: %w", err))
			marker, retryCount = batches.restartAfter(batches.current.After), retryCount+1
			continue
		}
		for _, entry := range page.Entries {
			if complete := batches.addEntry(entry); complete != nil {
				d.startBatch(complete)
				retryCount = 0
			}
		}
		marker = page.Next
		if marker == (Marker{}) {
			d.startBatch(batches.finishBatch(""))
			return
		}
	}
}

func (d *driver) startBatch(b *batch) {
	d.listed.Acquire(1, time.Time{})
	pending := &span{through: b.Through}
	d.stateMutex.Lock()
	d.spans = append(d.spans, pending)
	d.stateMutex.Unlock()
	d.store.runtime.Go(func() {
		defer d.listed.Release(1)
		d.running.Acquire(1, time.Time{})
		defer d.running.Release(1)
		var node *catalog.Node
		for retryCount := 0; d.isActive(); retryCount++ {
			node = d.selectNode(node)
			err := d.runBatch(node.ID, b, pending)
			d.stateMutex.Lock()
			d.batchCounts[node.ID]--
			d.stateMutex.Unlock()
			if err == nil {
				return
			}
			d.waitBeforeRetry(retryCount, fmt.Errorf("node=%s: %w", node.Name, err))
			if len(b.Keys) > 0 {
				// The listing may have ended, or wait for this batch. Only the effect on Progress.IsBlocked is needed.
				_, _ = d.listPage(b.Keys[0].Name, Marker{})
			}
		}
	})
}

func listServingNodes(m *catalog.Map) []*catalog.Node {
	return slices.DeleteFunc(slices.Collect(m.AllNodes()), func(node *catalog.Node) bool {
		return node.IsDown || node.IsRevoked || !slices.ContainsFunc(m.ListNodeDevices(node.ID), (*catalog.Device).IsInService)
	})
}

// selectNode assigns a batch to one of the nodes with the fewest. failed, which may be nil, has just failed it.
func (d *driver) selectNode(failed *catalog.Node) *catalog.Node {
	m := d.environment.Maps.Current()
	nodes := slices.DeleteFunc(listServingNodes(m), func(node *catalog.Node) bool { return failed != nil && node.ID == failed.ID })
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	selected := m.FindNode(d.node)
	if len(nodes) > 0 {
		// A node that fails at once always has the fewest batches, so a retry ignores the counts.
		start := int(d.store.runtime.Uint64() % uint64(len(nodes)))
		selected = nodes[start]
		for _, node := range slices.Concat(nodes[start:], nodes[:start]) {
			if failed == nil && d.batchCounts[node.ID] < d.batchCounts[selected.ID] {
				selected = node
			}
		}
	}
	d.batchCounts[selected.ID]++
	return selected
}

// runBatch polls node until it has executed b, or until d is inactive.
func (d *driver) runBatch(node ring.NodeID, b *batch, pending *span) error {
	runtime := d.store.runtime
	request := batchRequest{ID: runtime.Uint64(), Bucket: d.bucket.ID, Run: d.bucket.Import.Run, Batch: b}
	for ; d.isActive(); request.Batch = nil {
		reply, err := runBatchMethod.Call(runtime, d.environment.Transport, rpc.NodePeer(uint32(node)), new(request), runtime.Now().Add(callTimeout))
		if err != nil {
			return err
		}
		d.recordReply(pending, reply)
		if reply.IsDone {
			break
		}
	}
	return nil
}

// recordReply advances the marker over the batches that are done, and joins the later ones, so that a slow batch bounds no other.
func (d *driver) recordReply(pending *span, reply *batchReply) {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	pending.report, pending.isDone = reply.Report, reply.IsDone
	// The next failure sets IsBlocked again if the batch has not needed the source.
	d.progress.IsBlocked = d.progress.IsBlocked && !reply.IsDone
	for index := len(d.spans) - 1; index > 0; index-- {
		if earlier, later := d.spans[index-1], d.spans[index]; earlier.isDone && later.isDone {
			earlier.report.addReport(later.report)
			earlier.through, d.spans = later.through, slices.Delete(d.spans, index, index+1)
		}
	}
	if first := d.spans[0]; first.isDone {
		d.progress.Committed.addReport(first.report)
		d.progress.Marker, d.progress.IsDone, d.spans = first.through, first.through == "", d.spans[1:]
	}
	if d.progress.IsDone {
		d.stopped.Set()
	}
}
