package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const finalReadConcurrency = 64

// finalStateReader records the objects and listings of a history that has no more writers.
type finalStateReader struct {
	options
	clients []*client
	history *history

	mutex sync.Mutex
	etags map[objectName]string
}

// pickClient avoids unreachable endpoints, whose timeouts would count as time that the listings take to converge.
func (r *finalStateReader) pickClient() *client {
	candidates := slices.DeleteFunc(slices.Clone(r.clients), func(candidate *client) bool { return candidate.isUnreachable.Load() })
	if len(candidates) == 0 {
		candidates = r.clients
	}
	return candidates[rand.IntN(len(candidates))]
}

func (r *finalStateReader) readAllObjects(ctx context.Context) {
	r.etags = map[objectName]string{}
	r.readObjects(ctx, slices.Collect(maps.Keys(r.history.groupByObject())))
}

// readObjects retries each GET until readTimeout has passed.
func (r *finalStateReader) readObjects(ctx context.Context, names []objectName) {
	deadline := time.Now().Add(r.readTimeout)
	var readers errgroup.Group
	readers.SetLimit(finalReadConcurrency)
	for _, name := range names {
		readers.Go(func() error {
			for !r.readObject(ctx, name) && time.Now().Before(deadline) {
				time.Sleep(retryDelay)
			}
			return nil
		})
	}
	_ = readers.Wait()
}

func (r *finalStateReader) readObject(ctx context.Context, name objectName) (hasSucceeded bool) {
	result := r.pickClient().getObject(ctx, kindFinalGet, name)
	r.history.addOperation(result)
	if result.Outcome != outcomeSuccess {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.etags[name] = result.ETag
	return true
}

// waitForListing records the first listing that agrees with the GETs, or the first after listingTimeout.
func (r *finalStateReader) waitForListing(ctx context.Context, prefix objectName, healTime int64) {
	for ; ; time.Sleep(retryDelay) {
		listing := r.pickClient().listObjects(ctx, prefix)
		listing.StartTime = healTime
		differences := findListingDifferences(listing, r.etags)
		if listing.Outcome == outcomeSuccess && len(differences) == 0 || time.Duration(listing.EndTime-healTime) > r.listingTimeout {
			r.history.addOperation(listing)
			return
		}
		if listing.Outcome == outcomeSuccess {
			// A write with an unknown outcome may have taken effect since the last GET.
			r.readObjects(ctx, differences)
		}
	}
}

func findListingDifferences(listing operation, etags map[objectName]string) (differences []objectName) {
	for name, etag := range etags {
		if name.Bucket == listing.Bucket && listing.ListedETags[name.Key] != etag {
			differences = append(differences, name)
		}
	}
	for key := range listing.ListedETags {
		name := objectName{listing.Bucket, key}
		if _, isKnown := etags[name]; !isKnown {
			differences = append(differences, name)
		}
	}
	return differences
}
