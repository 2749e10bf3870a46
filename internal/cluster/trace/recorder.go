package trace

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/transport/rpc"
)

const (
	// subscriptionTimeout ends the recording for a command that has stopped polling.
	subscriptionTimeout = 15 * time.Second
	maxSubscriberCount  = 8

	// The limits of a Batch.
	maxRequestCount = 128
	maxWaitCount    = 512
	maxRowCount     = 512

	// A coordinator's wait below Subscription.SlowerThan/minWaitDivisor explains too little of a slow request.
	minWaitDivisor = 16
)

// Process is the Recorder of this process.
var Process = new(Recorder)

// Recorder keeps a Batch for each subscriber. The zero value has none. It is safe for concurrent use.
type Recorder struct {
	isActive    atomic.Bool
	mutex       sync.Mutex
	subscribers []*subscriber
}

type subscriber struct {
	Subscription
	expiry *time.Timer
	batch  Batch
	table  *Table
}

func (r *Recorder) findSubscriberLocked(id uint64) *subscriber {
	if index := slices.IndexFunc(r.subscribers, func(s *subscriber) bool { return s.ID == id }); index >= 0 {
		return r.subscribers[index]
	}
	return nil
}

// Poll starts or renews subscription, and returns what was recorded since its previous poll.
func (r *Recorder) Poll(subscription Subscription) (*Batch, error) {
	batch, table, err := r.takeBatch(subscription)
	if err != nil {
		return nil, err
	}
	if subscription.IsFinal {
		r.unsubscribe(subscription.ID)
	}
	batch.SubscriptionID, batch.Clock, batch.Rows, batch.Remainder = subscription.ID, time.Now().UnixNano(), table.ListRows(), table.Remainder
	return &batch, nil
}

func (r *Recorder) takeBatch(subscription Subscription) (Batch, *Table, error) {
	if subscription.GroupBy > ByKey || subscription.SlowerThan < 0 {
		return Batch{}, nil, rpc.Errorf(rpc.CodeInvalid, "invalid group_by=%d or slower_than=%v", subscription.GroupBy, subscription.SlowerThan)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.findSubscriberLocked(subscription.ID)
	if s == nil {
		if len(r.subscribers) >= maxSubscriberCount {
			return Batch{}, nil, rpc.Errorf(rpc.CodeOverloaded, "%d other trace or top commands are running", maxSubscriberCount)
		}
		s = &subscriber{Subscription: subscription, batch: Batch{IsFirst: true}, table: NewTable(maxRowCount)}
		s.expiry = time.AfterFunc(subscriptionTimeout, func() { r.unsubscribe(subscription.ID) })
		r.subscribers = append(r.subscribers, s)
		r.isActive.Store(true)
	}
	s.expiry.Reset(subscriptionTimeout)
	batch, table := s.batch, s.table
	s.batch, s.table = Batch{}, NewTable(maxRowCount)
	return batch, table, nil
}

func (r *Recorder) unsubscribe(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subscribers = slices.DeleteFunc(r.subscribers, func(s *subscriber) bool {
		if s.ID == id {
			s.expiry.Stop()
		}
		return s.ID == id
	})
	r.isActive.Store(len(r.subscribers) > 0)
}

// addForwardedBatches adds the batches of a gateway process, and returns the subscriptions for which that should record.
func (r *Recorder) addForwardedBatches(batches []Batch) (subscriptions []Subscription) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range batches {
		batch := &batches[index]
		s := r.findSubscriberLocked(batch.SubscriptionID)
		if s == nil {
			continue
		}
		batch.ShiftTimes(time.Since(time.Unix(0, batch.Clock)))
		keptCount := min(len(batch.Requests), maxRequestCount-len(s.batch.Requests))
		s.batch.Requests = append(s.batch.Requests, batch.Requests[:keptCount]...)
		s.batch.FinishedCount += batch.FinishedCount
		s.batch.DroppedCount += batch.DroppedCount + uint64(len(batch.Requests)-keptCount)
		s.table.AddBatch(batch)
	}
	for _, s := range r.subscribers {
		subscriptions = append(subscriptions, s.Subscription)
	}
	return subscriptions
}

// addRequest copies the strings that it keeps, because they can alias the buffers of a connection.
func (r *Recorder) addRequest(request *Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.subscribers {
		s.batch.FinishedCount++
		switch {
		case s.GroupBy == ByDevice:
		case s.GroupBy != 0:
			s.table.addSample(request.getRowName(s.GroupBy), request.Duration, request.ByteCount, request.Status >= 500)
		case request.Duration <= s.SlowerThan:
		case len(s.batch.Requests) >= maxRequestCount:
			s.batch.DroppedCount++
		default:
			kept := *request
			kept.ID, kept.Bucket, kept.Key = strings.Clone(kept.ID), strings.Clone(kept.Bucket), strings.Clone(kept.Key)
			s.batch.Requests = append(s.batch.Requests, kept)
		}
	}
}

func (r *Request) getRowName(groupBy Dimension) string {
	switch groupBy {
	case ByTenant:
		return strconv.FormatUint(uint64(r.Tenant), 10)
	case ByBucket:
		return r.Bucket
	case ByKey:
		return r.Bucket + "/" + r.Key
	default:
		return r.Gateway
	}
}

func (r *Recorder) addCall(call *Call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.subscribers {
		if s.GroupBy == ByDevice {
			s.table.addSample(strconv.FormatUint(uint64(call.device), 10), call.finishedAt.Sub(call.sentAt), 0, call.hasFailed)
		}
	}
}

func (r *Recorder) addWait(wait CoordinatorWait) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.subscribers {
		if s.GroupBy == 0 && wait.Span.Duration >= s.SlowerThan/minWaitDivisor && len(s.batch.Waits) < maxWaitCount {
			s.batch.Waits = append(s.batch.Waits, wait)
		}
	}
}
