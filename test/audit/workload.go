package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A key is replaced at either limit, which bounds Porcupine's search.
	maxOperationsPerKey    = 300
	maxUnknownWritesPerKey = 4
	maxConcurrencyPerKey   = 6
	retryDelay             = 200 * time.Millisecond
	readinessInterval      = time.Second

	minObjectSize = 16
	// Objects of about these sizes are stored in the index, and enter the read cache of large objects.
	inlineSizeLimit = 256
	cachedSizeLimit = 256 << 10
	// cacheHitReadCount GETs through one gateway admit an object to its cache and then read it from there.
	cacheHitReadCount = 3
)

// sharedKey is a key that several workers read and write at once. workload.mutex guards it.
type sharedKey struct {
	name                                           objectName
	hasLargeObjects                                bool
	lastSeen                                       condition
	operationCount, unknownWriteCount, activeCount int
}

type workload struct {
	options
	clients  []*client
	buckets  []string
	prefix   string
	history  *history
	keyCount atomic.Int64

	mutex      sync.Mutex
	sharedKeys [64]*sharedKey
}

// runWorkers returns when ctx has ended. It cancels the requests in progress, whose outcomes are then unknown.
func (w *workload) runWorkers(ctx context.Context) {
	isUnready := make([]atomic.Bool, len(w.clients))
	var workers sync.WaitGroup
	if w.readinessPath != "" {
		for index, target := range w.clients {
			workers.Go(func() { pollReadiness(ctx, target.endpoint+w.readinessPath, &isUnready[index]) })
		}
	}
	if w.changeInterval > 0 {
		workers.Go(func() { w.changeConfiguration(ctx, variantVersioning, w.prepareVersioning) })
		if w.createKeyCommand != "" {
			workers.Go(func() { w.changeConfiguration(ctx, variantRevocation, w.prepareRevocation) })
		}
	}
	for workerIndex := range w.workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				index := workerIndex % len(w.clients)
				for attempt := 0; attempt < len(w.clients) && isUnready[index].Load(); attempt++ {
					index = (index + 1) % len(w.clients)
				}
				w.runStep(ctx, w.clients[index])
				time.Sleep(w.requestInterval)
			}
		})
	}
	workers.Wait()
}

func pollReadiness(ctx context.Context, url string, isUnready *atomic.Bool) {
	httpClient := http.Client{Timeout: readinessInterval}
	for ; ctx.Err() == nil; time.Sleep(readinessInterval) {
		response, err := httpClient.Get(url)
		if err == nil {
			_ = response.Body.Close()
		}
		isUnready.Store(err != nil || response.StatusCode != http.StatusOK)
	}
}

func (w *workload) createName() objectName {
	index := int(w.keyCount.Add(1))
	return objectName{w.buckets[index%len(w.buckets)], fmt.Sprintf("%s%07d", w.prefix, index)}
}

// runStep either uses a shared key, or writes a new key that nothing overwrites, so that its loss stays detectable.
func (w *workload) runStep(ctx context.Context, target *client) {
	var result operation
	if rand.IntN(10) == 0 {
		name := w.createName()
		result = writeObject(ctx, target, name, w.createBody(), nil)
		if rand.IntN(3) == 0 {
			w.history.addOperation(result)
			result = target.deleteObject(ctx, name)
		}
	} else {
		key, lastSeen := w.acquireKey()
		result = w.sendRandomRequest(ctx, target, key, lastSeen)
		w.releaseKey(key, result)
	}
	w.history.addOperation(result)
	if result.ErrorCode != "" && result.Kind != kindMalformed {
		time.Sleep(retryDelay)
	}
}

func (w *workload) sendRandomRequest(ctx context.Context, target *client, key *sharedKey, lastSeen condition) operation {
	name, createBody, readCount := key.name, w.createBody, 1
	if key.hasLargeObjects {
		createBody, readCount = w.createLargeBody, cacheHitReadCount
	}
	switch percentile := rand.IntN(100); {
	case percentile < 52:
		for range readCount - 1 {
			w.history.addOperation(target.getObject(ctx, kindGet, name))
		}
		return target.getObject(ctx, kindGet, name)
	case percentile < 70:
		return writeObject(ctx, target, name, createBody(), nil)
	case percentile < 83:
		return writeObject(ctx, target, name, createBody(), &lastSeen)
	case percentile < 88:
		return writeObject(ctx, target, name, createBody(), &condition{})
	case percentile < 96:
		return target.deleteObject(ctx, name)
	}
	return target.sendMalformed(ctx, name, w.createBody(), malformations[rand.IntN(len(malformations))])
}

func writeObject(ctx context.Context, target *client, name objectName, body []byte, required *condition) operation {
	if rand.IntN(10) == 0 || len(body) > partSize && rand.IntN(2) == 0 {
		return target.putMultipart(ctx, name, body, required)
	}
	return target.putObject(ctx, name, body, required)
}

func (w *workload) createBody() []byte {
	sizeLimit := 8 << 10
	switch permille := rand.IntN(1000); {
	case permille < 5:
		sizeLimit = w.maxObjectSize
	case permille < 100:
		sizeLimit = 400 << 10
	case permille < 150:
		// Within one byte of a power of two, from 128 bytes to 1 MiB.
		return w.createBodyOfSize(128<<rand.IntN(14) - 1 + rand.IntN(3))
	case permille < 450:
		sizeLimit = inlineSizeLimit
	}
	return w.createBodyOfSize(rand.IntN(min(sizeLimit, w.maxObjectSize)))
}

func (w *workload) createLargeBody() []byte {
	return w.createBodyOfSize(cachedSizeLimit + rand.IntN(1<<20))
}

// createBodyOfSize returns at least minObjectSize random bytes, so a digest identifies one write.
func (w *workload) createBodyOfSize(size int) []byte {
	body := make([]byte, max(minObjectSize, min(size, w.maxObjectSize)))
	_, _ = cryptorand.Read(body)
	return body
}

// acquireKey prefers low indexes, so that a few keys are much busier than the others.
func (w *workload) acquireKey() (*sharedKey, condition) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := rand.IntN(1 + rand.IntN(1+rand.IntN(len(w.sharedKeys))))
	key := w.sharedKeys[index]
	if key == nil || key.operationCount >= maxOperationsPerKey || key.unknownWriteCount >= maxUnknownWritesPerKey ||
		key.activeCount >= maxConcurrencyPerKey {
		key = &sharedKey{name: w.createName(), hasLargeObjects: rand.IntN(25) == 0}
		w.sharedKeys[index] = key
	}
	key.operationCount++
	key.activeCount++
	return key, key.lastSeen
}

func (w *workload) releaseKey(key *sharedKey, result operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key.activeCount--
	switch {
	case result.Outcome == outcomeSuccess:
		key.lastSeen = condition{result.Digest, result.ETag}
	case result.Outcome == outcomeUnknown && !result.isRead() && result.Kind != kindMalformed:
		key.unknownWriteCount++
	}
}
