package s3

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

const (
	// usageLifetime bounds how long a gateway misses deletions and the writes of other gateways.
	usageLifetime           = 2 * time.Second
	maxCachedUsages         = 16384
	maxConcurrentUsageReads = 16
	// usageTimeout bounds the wait of a write for the usage.
	usageTimeout = 20 * time.Second
	// Once a read of the usage has lasted usageLifetime, at most maxUsageWaiterCount writes wait for it. Others would take
	// the tenant's share of the gateway's requests from its reads.
	maxUsageWaiterCount = 512
	// cancellationInterval is the period at which a waiting request checks its connection.
	cancellationInterval = 100 * time.Millisecond
)

var errUnknownUsage = newError(object.CodeServiceUnavailable, "The usage under the quota could not be read in time. Retry the request.")

// usageEstimate is the usage in the listing index at fetchedAt, plus this gateway's later writes. mutex is never held during a wait.
type usageEstimate struct {
	mutex sync.Mutex
	// usage may count a write twice: an overwrite, or one that fetchedUsage includes. So only fetchedUsage may cause a refusal.
	usage, fetchedUsage quotaUsage
	// fetchedAt is the start of the last read if that has succeeded, and otherwise its end, so that writes do not queue behind an
	// unavailable index.
	fetchedAt time.Time
	// fetchErr is the failure of that read, which leaves usage unknown.
	fetchErr error
	// refresh is nil unless a read is in progress.
	refresh *usageRefresh
}

// usageRefresh is one read of the usage, which all waiting writes share.
type usageRefresh struct {
	startedAt   time.Time
	finished    chan struct{}
	waiterCount int
	// added is the usage of this gateway's writes since startedAt, which the read may have missed.
	added quotaUsage
}

// usageCache holds the estimates of the scopes that have a quota.
type usageCache struct {
	listings  Listings
	estimates *lru.Cache[quotaScope, *usageEstimate]
}

// fetchUsages starts no further read after a failure.
func (c *usageCache) fetchUsages(buckets []*catalog.Bucket) (usages []listing.Usage, total listing.Usage, err error) {
	usages = make([]listing.Usage, len(buckets))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentUsageReads)
	for index, bucket := range buckets {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err() // Wait returns the earlier failure.
			}
			usages[index], err = c.listings.GetUsage(bucket.ID)
			if rpc.GetCode(err) == rpc.CodeNotFound {
				// The bucket has been deleted since it was listed.
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	for _, usage := range usages {
		total.Add(usage, 1)
	}
	return usages, total, err
}

// waitForUsage returns an estimate from minFetchedAt or later. fetch may outlast the request, so it must not refer to it.
func (e *usageEstimate) waitForUsage(
	minFetchedAt, deadline time.Time, fetch func() (quotaUsage, error), checkClient func() error,
) (usage, fetchedUsage quotaUsage, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for err == nil && e.fetchedAt.Before(minFetchedAt) {
		if e.refresh == nil {
			e.refresh = &usageRefresh{startedAt: time.Now(), finished: make(chan struct{})}
			go e.runRefresh(fetch)
		}
		refresh := e.refresh
		isDelayed := time.Since(refresh.startedAt) > usageLifetime
		if isDelayed && refresh.waiterCount >= maxUsageWaiterCount || time.Now().After(deadline) {
			return quotaUsage{}, quotaUsage{}, errUnknownUsage
		}
		refresh.waiterCount++
		e.mutex.Unlock()
		select {
		case <-refresh.finished:
		case <-time.After(cancellationInterval):
			err = checkClient()
		}
		e.mutex.Lock()
		refresh.waiterCount--
	}
	return e.usage, e.fetchedUsage, cmp.Or(err, e.fetchErr)
}

func (e *usageEstimate) runRefresh(fetch func() (quotaUsage, error)) {
	usage, err := fetch()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	refresh := e.refresh
	e.usage, e.fetchedUsage = usage.add(refresh.added), usage
	e.fetchedAt, e.fetchErr, e.refresh = refresh.startedAt, err, nil
	if err != nil {
		e.fetchedAt = time.Now()
	}
	close(refresh.finished)
}

func (e *usageEstimate) recordWrite(added quotaUsage) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.usage = e.usage.add(added)
	if e.refresh != nil {
		e.refresh.added = e.refresh.added.add(added)
	}
}
