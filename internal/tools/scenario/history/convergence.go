package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/base/sched"
)

// ConvergenceTimeout is the time after the last fault within which listings must agree with reads.
const ConvergenceTimeout = 60 * time.Second

// finalState is what reads have found of one key after the load.
type finalState struct {
	// etag is empty if the key has no current version.
	etag string
	// hasVersion has an entry for each acknowledged version.
	hasVersion map[string]bool
}

type listing struct {
	etags      map[string]string
	versionIDs map[string][]string
	// delay is the time from the last fault until the first listing with these contents ended.
	delay time.Duration
}

func (r *Recorder) readUntilAnswered(
	ctx context.Context, key *keyHistory, kind operationKind, target *operation,
) (read *operation, err error) {
	err = r.options.Gateways.RetryRequest(ctx, func(ctx context.Context, client *s3.Client) error {
		read = &operation{Kind: kind, Gateway: slices.Index(r.options.Gateways, client)}
		r.sendRequest(ctx, &request{operation: read, key: key, target: target})
		if !read.isAnswered() {
			return fmt.Errorf("bucket=%s key=%s is unreadable: %s", key.Bucket, key.Name, read.Error)
		}
		return nil
	})
	return read, err
}

// readFinalStates adds its reads to the history, and stores each result at the index of its key.
func (r *Recorder) readFinalStates(ctx context.Context, keys []*keyHistory, states []finalState) error {
	return ProcessEach(ctx, keys, func(ctx context.Context, key *keyHistory) error {
		current, err := r.readUntilAnswered(ctx, key, kindGet, nil)
		if err != nil {
			return err
		}
		states[key.index] = finalState{current.ETag, map[string]bool{}}
		for _, target := range key.listTargets(kindGetVersion) {
			read, err := r.readUntilAnswered(ctx, key, kindGetVersion, target)
			if err != nil {
				return err
			}
			states[key.index].hasVersion[target.VersionID] = read.Outcome == outcomeOK
		}
		_, err = r.readUntilAnswered(ctx, key, kindGetTag, nil)
		return err
	})
}

// refreshListing leaves l unchanged if it fails.
func (r *Recorder) refreshListing(ctx context.Context, l *listing, healedAt time.Time) error {
	next := listing{etags: map[string]string{}, versionIDs: map[string][]string{}}
	for _, b := range r.buckets {
		etags, err := r.options.Gateways.ListETags(ctx, b.name, r.prefix)
		maps.Copy(next.etags, etags)
		if err == nil && b.isVersioned {
			var ids map[string][]string
			ids, err = r.options.Gateways.listVersionIDs(ctx, b.name, r.prefix)
			maps.Copy(next.versionIDs, ids)
		}
		if err != nil {
			return err
		}
	}
	next.delay = time.Since(healedAt)
	if l.etags == nil || !maps.Equal(l.etags, next.etags) || !maps.EqualFunc(l.versionIDs, next.versionIDs, slices.Equal) {
		*l = next
	}
	return nil
}

func (l *listing) compareKey(key *keyHistory, state finalState) error {
	if listed := l.etags[key.Name]; listed != state.etag {
		return fmt.Errorf("listed_etag=%q, but a GET returns etag=%q", listed, state.etag)
	}
	unacknowledgedCount := len(l.versionIDs[key.Name])
	for id, exists := range state.hasVersion {
		if isListed := slices.Contains(l.versionIDs[key.Name], id); isListed != exists {
			return fmt.Errorf("version_id=%s has listed=%v readable=%v", id, isListed, exists)
		} else if isListed {
			unacknowledgedCount--
		}
	}
	if unacknowledgedCount > key.openWriteCount {
		return fmt.Errorf("unacknowledged_version_count=%d exceeds unknown_write_count=%d", unacknowledgedCount, key.openWriteCount)
	}
	return nil
}

// checkConvergence compares reads of every key with the last listing that ended within ConvergenceTimeout.
// It lists while it reads, because the reads of a long run may outlast that time.
func (r *Recorder) checkConvergence(ctx context.Context, healedAt time.Time, result *Result) error {
	listContext, cancel := context.WithDeadline(ctx, healedAt.Add(ConvergenceTimeout))
	defer cancel()
	var latest listing
	var listErr error
	states, differing := make([]finalState, len(r.keys)), r.keys
	for isLast := false; !isLast; isLast = len(differing) == 0 || !sched.SleepContext(listContext, time.Second) {
		finished := make(chan error, 1)
		go func() { finished <- r.readFinalStates(ctx, differing, states) }()
		for isReading := true; isReading; isReading = len(finished) == 0 && sched.SleepContext(listContext, time.Second) {
			listErr = r.refreshListing(listContext, &latest, healedAt)
		}
		if err := <-finished; err != nil {
			return err
		}
		differing = slices.DeleteFunc(slices.Clone(r.keys), func(key *keyHistory) bool {
			return latest.compareKey(key, states[key.index]) == nil
		})
	}
	if latest.etags == nil {
		return errors.Join(fmt.Errorf("no listing succeeded within %v", ConvergenceTimeout), listErr)
	}
	for _, key := range differing {
		result.addViolation("stale-listing", key, latest.compareKey(key, states[key.index]).Error())
	}
	result.Counts["listing_convergence_ms"] = latest.delay.Milliseconds()
	return nil
}
