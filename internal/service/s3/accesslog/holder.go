package accesslog

import (
	"errors"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/cluster/catalog"
)

const (
	// maxHeldBytes bounds the lines of a Holder, with heldLineOverheadBytes for each.
	maxHeldBytes          = 8 << 20
	heldLineOverheadBytes = 256
	// confirmationInterval separates the confirmations of one bucket, so that forged requests cause little work in the cluster.
	confirmationInterval    = time.Second
	confirmationConcurrency = 8
	heldCloseTimeout        = 2 * time.Second
)

var errHeldLimit = errors.New("the lines that wait for the current catalog have reached their memory limit")

// Source is a bucket as the gateway knew it at a request.
type Source struct {
	Name string
	// ID and Tenant are 0 if the catalog had no such bucket.
	ID     catalog.BucketID
	Tenant catalog.TenantID
}

// Resolver finds the current logging configurations.
type Resolver interface {
	// SyncCatalog makes FindDestination current for all buckets. ConfirmSource does so for one, also without the controllers.
	SyncCatalog() error
	ConfirmSource(Source) error
	// FindDestination returns nil if the bucket has no logging.
	FindDestination(Source) (*Destination, error)
}

// Holder keeps the lines of buckets that have no logging in a catalog that may be outdated, until a Resolver has confirmed that.
// It has no goroutine while it has no lines. It is safe for concurrent use.
type Holder struct {
	deliverer *Deliverer
	resolver  Resolver
	closing   chan struct{}
	rounds    sync.WaitGroup

	mutex     sync.Mutex
	sources   map[Source]*heldLines
	heldBytes int
	isRunning bool
	isClosing bool
}

type heldLines struct {
	lines []heldLine
	// droppedCount counts the lines above maxHeldBytes.
	droppedCount int64
}

type heldLine struct {
	startedAt     time.Time
	requestFields []byte
}

// NewHolder returns a Holder, which the caller must Close before deliverer.
func NewHolder(deliverer *Deliverer, resolver Resolver) *Holder {
	return &Holder{deliverer: deliverer, resolver: resolver, closing: make(chan struct{}), sources: map[Source]*heldLines{}}
}

// Hold keeps the line of entry, or only counts it. It never waits for a confirmation, and retains no string of its arguments.
func (h *Holder) Hold(source Source, entry *BucketEntry) {
	line := heldLine{entry.StartedAt, entry.appendRequestFields(make([]byte, 0, typicalLineBytes))}
	source.Name = strings.Clone(source.Name)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isFull := h.heldBytes+line.computeSize() > maxHeldBytes
	if h.isClosing || isFull && source.ID == 0 && h.sources[source] == nil {
		// Only the catalog bounds the number of counters.
		return
	}
	if held := h.getLinesLocked(source); isFull {
		held.droppedCount++
	} else {
		held.lines = append(held.lines, line)
		h.heldBytes += line.computeSize()
	}
	if !h.isRunning {
		h.isRunning = true
		h.rounds.Go(h.runRounds)
	}
}

func (l *heldLine) computeSize() int { return cap(l.requestFields) + heldLineOverheadBytes }

func (h *Holder) getLinesLocked(source Source) *heldLines {
	if h.sources[source] == nil {
		h.sources[source] = &heldLines{}
	}
	return h.sources[source]
}

// runRounds runs one more round after the start of Close.
func (h *Holder) runRounds() {
	for {
		// A confirmation covers only the requests that have preceded its start.
		h.mutex.Lock()
		sources, isLast := h.sources, h.isClosing || len(h.sources) == 0
		h.sources, h.isRunning = map[Source]*heldLines{}, !isLast
		h.mutex.Unlock()
		if len(sources) > 0 {
			h.resolveSources(sources)
		}
		if isLast {
			return
		}
		select {
		case <-time.After(confirmationInterval):
		case <-h.closing:
		}
	}
}

func (h *Holder) resolveSources(sources map[Source]*heldLines) {
	isSynced := h.resolver.SyncCatalog() == nil
	var group errgroup.Group
	group.SetLimit(confirmationConcurrency)
	for source, held := range sources {
		group.Go(func() error {
			isConfirmed := isSynced || source.ID != 0 && h.resolver.ConfirmSource(source) == nil
			if destination, err := h.resolver.FindDestination(source); destination != nil || isConfirmed {
				h.releaseLines(held, destination, err)
			} else {
				h.restoreLines(source, held)
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
}

// releaseLines takes the results of Resolver.FindDestination.
func (h *Holder) releaseLines(held *heldLines, destination *Destination, err error) {
	byteCount := 0
	for _, line := range held.lines {
		byteCount += line.computeSize()
		switch {
		case destination == nil:
		case err != nil:
			h.deliverer.ReportLoss(destination, 1, err)
		default:
			bucketFields := appendFields(nil, destination.Tenant.String(), destination.SourceName)
			h.deliverer.recordLine(destination, line.startedAt, append(bucketFields, line.requestFields...), false)
		}
	}
	if destination != nil && held.droppedCount > 0 {
		h.deliverer.ReportLoss(destination, held.droppedCount, errHeldLimit)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.heldBytes -= byteCount
}

func (h *Holder) restoreLines(source Source, held *heldLines) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	later := h.getLinesLocked(source)
	later.lines, later.droppedCount = append(held.lines, later.lines...), held.droppedCount+later.droppedCount
}

// Close passes the lines to the Deliverer whose buckets it can confirm within heldCloseTimeout.
func (h *Holder) Close() {
	h.mutex.Lock()
	h.isClosing = true
	h.mutex.Unlock()
	close(h.closing)
	waitForGroup(&h.rounds, heldCloseTimeout)
}
