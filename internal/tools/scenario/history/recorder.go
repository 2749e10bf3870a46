// Package history sends concurrent S3 requests to any endpoints, records each request and reply, and
// checks that the history of each key is linearizable and that the listings converge.
package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/time/rate"
)

const (
	// These limits of one key bound the search for its linearization. A versioned key has a state for each
	// order of its writes. A write is open until its outcome is known.
	maxWriteCount          = 32
	maxVersionedWriteCount = 10
	maxOpenWriteCount      = 4

	requestTimeout = 5 * time.Second
	// burstLength consecutive requests go to one key, so that they overlap at any rate.
	burstLength = 4
)

type bucket struct {
	name, policy string
	isVersioned  bool
}

var buckets = []bucket{
	{"history-hot", "hot", false}, {"history-hot-versioned", "hot", true},
	{"history-cold", "cold", false}, {"history-cold-versioned", "cold", true},
}

// ListHotBuckets returns the names of the replicated buckets that a Recorder writes.
func ListHotBuckets() (names []string) {
	for _, b := range buckets {
		if b.policy == "hot" {
			names = append(names, b.name)
		}
	}
	return names
}

// workload holds each kind in proportion to its frequency.
var workload = []operationKind{
	kindGet, kindGet, kindGet, kindGet, kindGet, kindGetVersion, kindGetTag,
	kindPut, kindPut, kindPut, kindPut, kindMultipart, kindCopy, kindDelete, kindDeleteVersion, kindPutTag,
}

// Options configures a Recorder.
type Options struct {
	Gateways Gateways
	// ClientCount bounds the concurrent operations, and Rate those that start in a second.
	ClientCount, Rate int
	// IsHotOnly suits a cluster that has too few nodes for the cold policy.
	IsHotOnly bool
	Seed      uint64
}

// keyHistory holds the finished operations of one key.
type keyHistory struct {
	Bucket      string       `json:"bucket"`
	Name        string       `json:"key"`
	IsVersioned bool         `json:"versioned"`
	Operations  []*operation `json:"operations"`

	index, writeCount, openWriteCount int
}

func (k *keyHistory) acceptsWrite() bool {
	return k.openWriteCount < maxOpenWriteCount && k.writeCount < maxWriteCount && (!k.IsVersioned || k.writeCount < maxVersionedWriteCount)
}

// listTargets returns the acknowledged writes that a request of kind can name. The ETag of a copy is
// not unique, so If-Match never names one.
func (k *keyHistory) listTargets(kind operationKind) (targets []*operation) {
	for _, o := range k.Operations {
		isObject := o.Kind.createsObject() && (o.Kind != kindCopy || !kind.createsObject())
		if o.Outcome == outcomeOK && (k.IsVersioned || kind.createsObject()) && (isObject || o.Kind == kindDelete && kind == kindDeleteVersion) {
			targets = append(targets, o)
		}
	}
	return targets
}

// Recorder owns the keys under a random prefix. Its methods must not be called concurrently.
type Recorder struct {
	options   Options
	buckets   []bucket
	prefix    string
	startedAt time.Time
	lastID    atomic.Int64

	// mutex guards the following fields and the contents of the keys.
	mutex      sync.Mutex
	random     *rand.Rand
	keys       []*keyHistory
	activeKeys []*keyHistory
}

// NewRecorder creates the buckets that do not exist yet.
func NewRecorder(ctx context.Context, options Options) (*Recorder, error) {
	if len(options.Gateways) == 0 || options.ClientCount < 1 || options.Rate < 1 {
		return nil, fmt.Errorf("endpoint_count=%d, clients=%d and rate=%d must be positive", len(options.Gateways),
			options.ClientCount, options.Rate)
	}
	r := &Recorder{
		options: options, prefix: fmt.Sprintf("%016x/", rand.Uint64()), startedAt: time.Now(), random: rand.New(rand.NewPCG(options.Seed, 0)),
	}
	for _, b := range buckets {
		if options.IsHotOnly && b.policy != "hot" {
			continue
		}
		if err := r.prepareBucket(ctx, b); err != nil {
			return nil, err
		}
		r.buckets = append(r.buckets, b)
	}
	for range max(options.ClientCount/2, len(r.buckets)) {
		r.activeKeys = append(r.activeKeys, r.addKey())
	}
	return r, nil
}

func (r *Recorder) prepareBucket(ctx context.Context, b bucket) error {
	if err := r.options.Gateways.CreateBucket(ctx, b.name, b.policy); err != nil || !b.isVersioned {
		return err
	}
	return r.options.Gateways.RetryRequest(ctx, func(ctx context.Context, client *s3.Client) error {
		configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
		_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &b.name, VersioningConfiguration: configuration})
		return err
	})
}

func (r *Recorder) addKey() *keyHistory {
	index := len(r.keys)
	b := r.buckets[index%len(r.buckets)]
	r.keys = append(r.keys, &keyHistory{
		Bucket: b.name, Name: fmt.Sprintf("%s%08d", r.prefix, index), IsVersioned: b.isVersioned, index: index,
	})
	return r.keys[index]
}

// SendLoad sends operations until ctx ends, and waits for those in progress.
func (r *Recorder) SendLoad(ctx context.Context) {
	var clients sync.WaitGroup
	requests := make(chan *request)
	for range r.options.ClientCount {
		clients.Go(func() {
			for next := range requests {
				requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
				r.sendRequest(requestContext, next)
				cancel()
			}
		})
	}
	for limiter := rate.NewLimiter(rate.Limit(r.options.Rate), burstLength); limiter.WaitN(ctx, burstLength) == nil; {
		for _, next := range r.drawBurst() {
			requests <- next
		}
	}
	close(requests)
	clients.Wait()
}

func (r *Recorder) drawBurst() (burst [burstLength]*request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.random.IntN(len(r.activeKeys))
	if !r.activeKeys[index].acceptsWrite() {
		r.activeKeys[index] = r.addKey()
	}
	for position := range burst {
		burst[position] = r.drawRequest(r.activeKeys[index])
	}
	// Reads of replaced keys show a loss or a revival that is later repaired.
	if r.random.IntN(4) == 0 {
		burst[0] = &request{operation: &operation{Kind: kindGet, Gateway: burst[0].Gateway}, key: r.keys[r.random.IntN(len(r.keys))]}
	}
	return burst
}

func (r *Recorder) drawRequest(key *keyHistory) *request {
	o := &operation{Kind: workload[r.random.IntN(len(workload))], Gateway: r.random.IntN(len(r.options.Gateways))}
	if o.Kind.isWrite() && !key.acceptsWrite() {
		o.Kind = kindGet
	}
	next := &request{operation: o, key: key, size: r.drawSize()}
	switch targets := key.listTargets(o.Kind); o.Kind {
	case kindPut, kindMultipart:
		if choice := r.random.IntN(5); choice == 0 {
			o.IfAbsent = true
		} else if choice == 1 && len(targets) > 0 {
			next.target = targets[len(targets)-1]
		}
	case kindGetVersion, kindDeleteVersion:
		if len(targets) == 0 {
			o.Kind = kindGet
		} else {
			next.target = targets[r.random.IntN(len(targets))]
		}
	case kindCopy:
		// Bytes are copied only to later keys, so the ETag of an upload never returns to its key.
		if key.index == 0 {
			o.Kind = kindPut
		} else {
			next.source = r.keys[key.index-1-r.random.IntN(min(key.index, len(r.activeKeys)))]
		}
	}
	if o.Kind.isWrite() {
		key.writeCount++
		key.openWriteCount++
	}
	return next
}

// drawSize covers inline, buffered and streamed blobs, and uploads of two parts.
func (r *Recorder) drawSize() int {
	const minSize = 16
	switch choice := r.random.IntN(400); {
	case choice == 0:
		return partSize + minSize
	case choice < 20:
		return minSize + r.random.IntN(300<<10)
	}
	return minSize + r.random.IntN(8<<10)
}

func (r *Recorder) sendRequest(ctx context.Context, next *request) {
	next.ID, next.client = r.lastID.Add(1), r.options.Gateways[next.Gateway]
	if next.target != nil {
		next.TargetID = next.target.ID
	}
	next.CalledAt = time.Since(r.startedAt)
	err := senders[next.Kind](next, ctx)
	next.ReturnedAt, next.Outcome = time.Since(r.startedAt), classifyError(next.Kind, err)
	if !next.isAnswered() {
		next.Error = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next.key.Operations = append(next.key.Operations, next.operation)
	if next.Outcome != outcomeUnknown && next.Kind.isWrite() {
		next.key.openWriteCount--
	}
	if isAbsent := GetErrorCode(err) == "NoSuchKey"; next.Kind == kindCopy && (err == nil || isAbsent) {
		read := *next.operation
		read.Kind = kindCopySource
		if isAbsent {
			read.Outcome = outcomeNotFound
		}
		next.source.Operations = append(next.source.Operations, &read)
	}
}
