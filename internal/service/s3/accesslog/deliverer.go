package accesslog

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
)

const (
	// deliveryDelay is the time between the first line of a log object and its write. A crash loses that many seconds of lines.
	deliveryDelay = 5 * time.Second
	retryDelay    = time.Second
	closeTimeout  = 10 * time.Second
	// fullObjectBytes is the size at which a log object is written without the delay.
	fullObjectBytes = 4 << 20
	// maxTenantBytes and maxTotalBytes bound the undelivered lines, with batchOverheadBytes for each object.
	maxTenantBytes     = 32 << 20
	maxTotalBytes      = 128 << 20
	batchOverheadBytes = 8 << 10
	// maxTenantWriteCount bounds the concurrent writes for one tenant, so that no tenant waits for the targets of another.
	maxTenantWriteCount = 4
	maxLossCounterCount = 16384
)

var (
	deliveredLineCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ringstore_bucket_log_delivered_lines_total", Help: "Lines of bucket logs that were stored in their target bucket.",
	})
	lostLineCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ringstore_bucket_log_lost_lines_total", Help: "Lines of bucket logs that their target refused, or that exceeded the memory limit.",
	})

	errMemoryLimit = errors.New("the undelivered lines have reached their memory limit")
	errClosed      = errors.New("the gateway is stopping")
)

// StoreFunc writes a log object. A failure that isRetryable causes another call with the same object.
type StoreFunc func(*Object) (isRetryable bool, _ error)

// Deliverer batches lines into log objects. It has no goroutine while it has no lines. It is safe for concurrent use.
type Deliverer struct {
	store  StoreFunc
	logger *slog.Logger
	// closing ends the delays, and closed ends the retries.
	closing, closed chan struct{}
	deliveries      sync.WaitGroup
	// unreportedLosses holds the next Object.LostLineCount of each source bucket.
	unreportedLosses *lru.Cache[catalog.BucketID, *atomic.Int64]
	lossLog          rate.Sometimes

	mutex       sync.Mutex
	isClosing   bool
	openBatches map[batchKey]*batch
	// activations holds the batch.active of the batches of a destination that have only passive lines, whatever their eventDay.
	activations      map[Destination]chan struct{}
	backlogs         map[catalog.TenantID]*tenantBacklog
	pendingBytes     int
	pendingLineCount int64
}

type batchKey struct {
	Destination
	eventDay time.Time
}

// batch is immutable once it has left Deliverer.openBatches.
type batch struct {
	key       batchKey
	backlog   *tenantBacklog
	content   []byte
	lineCount int64
	full      chan struct{}
	// active is closed by the next line of the destination that is not BucketEntry.IsPassive.
	active chan struct{}
}

type tenantBacklog struct {
	pendingBytes int
	writeSlots   chan struct{}
}

// NewDeliverer returns a Deliverer, which the caller must Close.
func NewDeliverer(store StoreFunc, logger *slog.Logger) *Deliverer {
	return &Deliverer{
		store: store, logger: logger, closing: make(chan struct{}), closed: make(chan struct{}),
		unreportedLosses: lru.New[catalog.BucketID, *atomic.Int64](maxLossCounterCount, nil), lossLog: rate.Sometimes{Interval: 10 * time.Second},
		openBatches: map[batchKey]*batch{}, activations: map[Destination]chan struct{}{}, backlogs: map[catalog.TenantID]*tenantBacklog{},
	}
}

// Record queues the line of entry, or counts it as lost. It never waits for a write, and retains no string of entry.
func (d *Deliverer) Record(destination *Destination, entry *BucketEntry) {
	d.recordLine(destination, entry.StartedAt, entry.appendLine(make([]byte, 0, typicalLineBytes)), entry.IsPassive)
}

func (d *Deliverer) recordLine(destination *Destination, startedAt time.Time, line []byte, isPassive bool) {
	key := batchKey{*destination, destination.getEventDay(startedAt)}
	if err := d.queueLine(&key, line, isPassive); err != nil {
		d.ReportLoss(destination, 1, err)
	}
}

func (d *Deliverer) queueLine(key *batchKey, line []byte, isPassive bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	open, backlog, addedBytes := d.openBatches[*key], d.backlogs[key.Tenant], len(line)
	if open == nil {
		addedBytes += batchOverheadBytes
	}
	switch {
	case d.isClosing:
		return errClosed
	case d.pendingBytes+addedBytes > maxTotalBytes || backlog != nil && backlog.pendingBytes+addedBytes > maxTenantBytes:
		return errMemoryLimit
	case backlog == nil:
		backlog = &tenantBacklog{writeSlots: make(chan struct{}, maxTenantWriteCount)}
		d.backlogs[key.Tenant] = backlog
	}
	if open == nil {
		if d.activations[key.Destination] == nil {
			d.activations[key.Destination] = make(chan struct{})
		}
		created := &batch{key: *key, backlog: backlog, full: make(chan struct{}), active: d.activations[key.Destination]}
		open, d.openBatches[*key] = created, created
		d.deliveries.Go(func() { d.deliverBatch(created) })
	}
	open.content = append(open.content, line...)
	open.lineCount++
	if active := d.activations[key.Destination]; !isPassive && active != nil {
		delete(d.activations, key.Destination)
		close(active)
	}
	d.pendingLineCount++
	d.pendingBytes += addedBytes
	backlog.pendingBytes += addedBytes
	if len(open.content) >= fullObjectBytes {
		delete(d.openBatches, *key)
		close(open.full)
	}
	return nil
}

func (d *Deliverer) deliverBatch(b *batch) {
	defer d.releaseBatch(b)
	select {
	case <-b.active:
	case <-b.full:
	case <-d.closing:
	}
	select {
	case <-time.After(deliveryDelay):
	case <-b.full:
	case <-d.closing:
	}
	// The batch takes further lines until it has a slot, so slow writes cause larger objects and not more of them.
	b.backlog.writeSlots <- struct{}{}
	object := d.sealBatch(b)
	for {
		isRetryable, err := d.store(object)
		<-b.backlog.writeSlots
		switch {
		case err == nil:
			deliveredLineCounter.Add(float64(b.lineCount))
			return
		case !isRetryable:
			d.getLossCounter(object.SourceID).Add(object.LostLineCount)
			d.ReportLoss(&object.Destination, b.lineCount, err)
			return
		}
		select {
		case <-time.After(retryDelay):
			b.backlog.writeSlots <- struct{}{}
		case <-d.closed:
			return
		}
	}
}

func (d *Deliverer) sealBatch(b *batch) *Object {
	d.mutex.Lock()
	if d.openBatches[b.key] == b {
		delete(d.openBatches, b.key)
	}
	d.mutex.Unlock()
	return &Object{
		Destination: b.key.Destination, Key: b.key.makeKey(b.key.eventDay), Content: b.content,
		LostLineCount: d.getLossCounter(b.key.SourceID).Swap(0),
	}
}

func (d *Deliverer) releaseBatch(b *batch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pendingLineCount -= b.lineCount
	d.pendingBytes -= len(b.content) + batchOverheadBytes
	b.backlog.pendingBytes -= len(b.content) + batchOverheadBytes
	if b.backlog.pendingBytes == 0 {
		delete(d.backlogs, b.key.Tenant)
	}
}

func (d *Deliverer) getLossCounter(source catalog.BucketID) *atomic.Int64 {
	return d.unreportedLosses.FindOrAdd(source, new(atomic.Int64), 1)
}

// ReportLoss counts lineCount lines as lost: in the metric, the process's log, and the next Object of their source bucket.
func (d *Deliverer) ReportLoss(destination *Destination, lineCount int64, cause error) {
	lostLineCounter.Add(float64(lineCount))
	unreportedCount := d.getLossCounter(destination.SourceID).Add(lineCount)
	d.lossLog.Do(func() {
		d.logger.Warn("bucket log lines lost", "bucket", destination.SourceName, "target_bucket", destination.Bucket,
			"line_count", unreportedCount, "error", cause)
	})
}

// Close writes the queued lines. Those that remain after closeTimeout are lost, as are all that are recorded later.
func (d *Deliverer) Close() {
	d.mutex.Lock()
	d.isClosing = true
	d.mutex.Unlock()
	close(d.closing)
	defer close(d.closed)
	waitForGroup(&d.deliveries, closeTimeout)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pendingLineCount > 0 {
		lostLineCounter.Add(float64(d.pendingLineCount))
		d.logger.Error("bucket log lines lost", "line_count", d.pendingLineCount, "error", errClosed)
	}
}

func waitForGroup(group *sync.WaitGroup, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() {
		group.Wait()
		cancel()
	}()
	<-ctx.Done()
}
