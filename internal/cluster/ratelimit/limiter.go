// Package ratelimit enforces the request and bandwidth limits of quotas across all gateways.
//
// Each limit is a token bucket on one node, which rendezvous hashing selects among those that answer. A gateway reserves
// tokens there in batches that follow its demand, so the limit holds however the clients are spread over the gateways.
package ratelimit

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

const (
	// reserveTimeout bounds a call. The gateway then uses a token bucket of its own, so a failed node refuses no request.
	reserveTimeout = 250 * time.Millisecond
	// batchInterval is the time that a batch should last, and the largest Amount that a gateway reserves in advance.
	batchInterval = 50 * time.Millisecond
	// maxTransferDelay is the wait for a bandwidth limit from which new requests are refused.
	maxTransferDelay = 5 * time.Second
	// maxChunkSize bounds the bytes between two waits, so that no connection is silent for long.
	maxChunkSize = 64 << 10
)

// Limiter holds the tokens of one gateway. It is safe for concurrent use, and needs no shutdown.
type Limiter struct {
	environment catalog.Environment
	local       *tokenBuckets

	mutex  sync.Mutex
	caches map[limitKey]*tokenCache
}

// tokenCache holds the reserved tokens of one limit.
type tokenCache struct {
	key limitKey
	// ratePerSecond is the limit that the latest request has seen, which also applies to the transfers in progress.
	ratePerSecond atomic.Int64
	transfers     transferQueue
	// lock guards the following fields, and is held during a call.
	lock               *sched.Semaphore
	balance, batchSize time.Duration
	// usableAt is the time from which balance may be used.
	usableAt, refusedUntil time.Time
}

// NewLimiter returns a Limiter without tokens.
func NewLimiter(environment catalog.Environment) *Limiter {
	return &Limiter{environment: environment, local: newTokenBuckets(), caches: map[limitKey]*tokenCache{}}
}

func (l *Limiter) getCache(key limitKey, ratePerSecond int64) *tokenCache {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.caches[key] == nil {
		l.caches[key] = &tokenCache{key: key, lock: sched.NewSemaphore(l.environment.Runtime, 1)}
	}
	l.caches[key].ratePerSecond.Store(ratePerSecond)
	return l.caches[key]
}

// selectNode returns the node that serves the limits of the tenant or bucket of key, or the zero Peer if none answers.
func (l *Limiter) selectNode(key limitKey) (selected rpc.Peer) {
	var highestScore uint64
	for node := range l.environment.Maps.Current().AllNodes() {
		peer, score := rpc.NodePeer(node.ID), rand.NewPCG(uint64(key.Tenant)+uint64(key.Bucket), uint64(node.ID)).Uint64()
		if score >= highestScore && !node.IsDown && !node.IsRevoked && !l.environment.Transport.IsSuspected(peer) {
			selected, highestScore = peer, score
		}
	}
	return selected
}

func (l *Limiter) reserveTokens(request reserveRequest) *reserveReply {
	runtime := l.environment.Runtime
	if peer := l.selectNode(request.Key); peer != (rpc.Peer{}) {
		reply, err := reserveMethod.Call(runtime, l.environment.Transport, peer, &request, runtime.Now().Add(reserveTimeout))
		if err == nil {
			return reply
		}
	}
	return l.local.reserveTokens(&request, runtime.Now())
}

// takeTokens returns the time from which count requests or bytes may pass the limit of cache.
func (l *Limiter) takeTokens(cache *tokenCache, count int) (usableAt time.Time, isGranted bool) {
	runtime := l.environment.Runtime
	amount := time.Duration(count) * time.Second / time.Duration(cache.ratePerSecond.Load())
	cache.lock.Acquire(1, time.Time{})
	defer cache.lock.Release(1)
	if cache.balance < amount {
		now := runtime.Now()
		if now.Before(cache.refusedUntil) {
			return time.Time{}, false
		}
		batchSize := cache.batchSize / 2
		if now.Sub(cache.usableAt) < batchInterval {
			batchSize = min(2*max(cache.batchSize, amount), batchInterval)
		}
		request := reserveRequest{cache.key, max(batchSize, amount-cache.balance)}
		reply := l.reserveTokens(request)
		if reply.IsRefused {
			// The jitter keeps one gateway from always asking first.
			cache.refusedUntil = now.Add(reply.Delay - maxRequestDelay + sched.Jitter(runtime, batchInterval))
			return time.Time{}, false
		}
		cache.balance, cache.batchSize, cache.usableAt = cache.balance+request.Amount, batchSize, runtime.Now().Add(reply.Delay)
	}
	cache.balance -= amount
	return cache.usableAt, true
}

func (l *Limiter) sleepUntil(moment time.Time) {
	if delay := moment.Sub(l.environment.Runtime.Now()); delay > 0 {
		l.environment.Runtime.Sleep(delay)
	}
}

// Pacer applies bandwidth limits to the bodies of one request. The zero Pacer has none.
type Pacer struct {
	limiter *Limiter
	limits  []*tokenCache
}

// AdmitRequest waits until the limits of bucket, which may be nil, and of its owner admit a request, or reports that they refuse it.
// Unsigned requests have token buckets of their own, so that they cannot exclude the owner.
func (l *Limiter) AdmitRequest(owner *catalog.Tenant, bucket *catalog.Bucket, isUnsigned bool) (_ Pacer, isAdmitted bool) {
	pacer := Pacer{limiter: l}
	// The bucket is first, so that the requests which it refuses take no token of its owner.
	if bucket != nil && !pacer.applyQuota(limitKey{Tenant: owner.ID, Bucket: bucket.ID, IsUnsigned: isUnsigned}, bucket.Quota) ||
		!pacer.applyQuota(limitKey{Tenant: owner.ID, IsUnsigned: isUnsigned}, owner.Quota) {
		return Pacer{}, false
	}
	return pacer, true
}

func (p *Pacer) applyQuota(key limitKey, quota catalog.Quota) (isAdmitted bool) {
	l := p.limiter
	if quota.MaxBytesPerSecond > 0 {
		bandwidthKey := key
		bandwidthKey.IsBandwidth = true
		bandwidth := l.getCache(bandwidthKey, quota.MaxBytesPerSecond)
		usableAt, _ := l.takeTokens(bandwidth, 0)
		if usableAt.Sub(l.environment.Runtime.Now()) > maxTransferDelay {
			return false
		}
		p.limits = append(p.limits, bandwidth)
	}
	if quota.MaxRequestsPerSecond == 0 {
		return true
	}
	usableAt, isGranted := l.takeTokens(l.getCache(key, quota.MaxRequestsPerSecond), 1)
	l.sleepUntil(usableAt)
	return isGranted
}

// HasLimits reports whether WaitForBytes can wait.
func (p Pacer) HasLimits() bool { return len(p.limits) > 0 }

// LimitChunk returns the prefix of data that may be transferred for one call of WaitForBytes.
func (p Pacer) LimitChunk(data []byte) []byte {
	if !p.HasLimits() {
		return data
	}
	return data[:min(len(data), maxChunkSize)]
}

// WaitForBytes waits until each bandwidth limit has yielded byteCount bytes. During a backlog it returns the error of checkClient.
func (p Pacer) WaitForBytes(byteCount int, checkClient func() error) error {
	if byteCount == 0 {
		return nil
	}
	for _, cache := range p.limits {
		usableAt, err := p.limiter.reserveBytes(cache, byteCount, checkClient)
		if err != nil {
			return err
		}
		p.limiter.sleepUntil(usableAt)
	}
	return nil
}
