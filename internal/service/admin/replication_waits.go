package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"ringstore/internal/domain/stream"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

const (
	// linkStallTimeout is the time after which a wait of a Site fails if it has seen only errors and no progress.
	linkStallTimeout = time.Minute
	// deferralStallTimeout replaces it for deferred events, and covers several attempts at them.
	deferralStallTimeout = 4 * stream.MaxRetryDelay
)

// ErrDeferred means that the other site keeps refusing some changes. Link.Queue describes them.
var ErrDeferred = errors.New("the other site has not applied some changes")

// stallDetector ends a wait that an error keeps from making progress.
type stallDetector struct {
	leastRemaining int64
	progressAt     time.Time
}

func newStallDetector() *stallDetector { return &stallDetector{leastRemaining: math.MaxInt64} }

// checkProgress returns cause, which may be nil, if remaining has not fallen for timeout, and each call in that time had a cause.
func (d *stallDetector) checkProgress(now time.Time, remaining int64, cause error, timeout time.Duration) error {
	if remaining < d.leastRemaining || cause == nil || d.progressAt.IsZero() {
		d.leastRemaining, d.progressAt = min(d.leastRemaining, remaining), now
	}
	if now.Sub(d.progressAt) < timeout {
		return nil
	}
	return fmt.Errorf("no progress for %v: %w", timeout, cause)
}

func makeOptionalError(message string) error {
	if message == "" {
		return nil
	}
	return errors.New(message)
}

// waitUnlessStalled is waitUntil, and also ends if check returns an error.
func (s *Site) waitUnlessStalled(ctx context.Context, check func(*Link, *stallDetector) (isReached bool, _ error)) (Link, error) {
	var stallErr error
	detector := newStallDetector()
	described, err := s.waitUntil(ctx, func(described *Link) (isReached bool) {
		isReached, stallErr = check(described, detector)
		return isReached || stallErr != nil
	})
	if stallErr != nil {
		err = fmt.Errorf("bucket=%q with role=%s: %w", s.Bucket.Name, s.Role(), stallErr)
	}
	return described, err
}

// WaitForRun returns when the latest backfill or comparison has covered every key. It fails if the run is blocked or stalls.
func (s *Site) WaitForRun(ctx context.Context) (Link, error) {
	described, err := s.waitUnlessStalled(ctx, func(described *Link, detector *stallDetector) (bool, error) {
		if described.IsDone || described.IsBlocked {
			return true, nil
		}
		counts := &described.Report.Counts
		return false, detector.checkProgress(time.Now(), -counts.KeyCount-counts.ByteCount, makeOptionalError(described.LastError), linkStallTimeout)
	})
	if err == nil && !described.IsDone {
		err = fmt.Errorf("bucket=%q: %s: correct the key or endpoint=%s with `ringstore replication link`, "+
			"or run `ringstore replication failover` or `unlink`",
			s.Bucket.Name, described.LastError, described.Endpoint)
	}
	return described, err
}

// WaitUntilQueued returns when the event of each change that precedes the call is in the queue of s, or has been delivered.
func (s *Site) WaitUntilQueued(ctx context.Context) error {
	connection, err := s.client.Connect(ctx)
	if err != nil {
		return err
	}
	barrier := register.NewClient(connection.Environment, blob.NewClient(connection.Environment)).NewFeedBarrier(s.Bucket.Policy)
	barrier.Target = s.Bucket.Import.Link.Target
	_, err = s.waitUnlessStalled(ctx, func(described *Link, detector *stallDetector) (bool, error) {
		err := barrier.Flush()
		if err == nil {
			return true, nil
		}
		described.LastError = err.Error()
		return false, detector.checkProgress(time.Now(), -int64(barrier.CountFlushedPartitions()), err, linkStallTimeout)
	})
	return err
}

// WaitForDelivery returns when the other site has applied each change of s that precedes the call. Unless a SetMode has fenced the
// clients of s, it judges that by the lag. The error is ErrDeferred if only deferred events remain.
func (s *Site) WaitForDelivery(ctx context.Context) (Link, error) {
	if err := s.WaitUntilQueued(ctx); err != nil {
		return Link{}, err
	}
	startedAt, isWritable := time.Now(), s.Role() == RolePrimary
	return s.waitUnlessStalled(ctx, func(described *Link, detector *stallDetector) (bool, error) {
		queue, now := described.Queue, time.Now()
		if queue == nil {
			return false, detector.checkProgress(now, math.MaxInt64, errors.New(described.QueueError), linkStallTimeout)
		}
		isCaughtUp := isWritable && 0 < queue.DelayMilliseconds && queue.DelayMilliseconds < now.Sub(startedAt).Milliseconds()
		if (queue.EventCount == 0 || isCaughtUp) && !queue.HasGap {
			return true, nil
		}
		if deferred := queue.Deferred; deferred != nil && !queue.HasGap && (isWritable || deferred.EventCount == queue.EventCount) {
			cause := fmt.Errorf("%w: event_count=%d: %s", ErrDeferred, deferred.EventCount, cmp.Or(queue.LastError, "they are being repeated"))
			return false, detector.checkProgress(now, queue.EventCount, cause, deferralStallTimeout)
		}
		return false, detector.checkProgress(now, queue.EventCount, makeOptionalError(queue.LastError), linkStallTimeout)
	})
}
