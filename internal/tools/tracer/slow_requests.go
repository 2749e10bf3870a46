package tracer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/trace"
)

// heldPollCount is the number of polls for which a request waits for the batches of its coordinators.
const heldPollCount = 2

// FollowSlowRequests passes each request that takes longer than slowerThan to emit, until ctx ends or emit fails.
// onStart runs once the nodes record.
func FollowSlowRequests(
	ctx context.Context, environment catalog.Environment, slowerThan time.Duration, onStart func(), emit func(*Request) error,
) (*Summary, error) {
	p, err := startPoller(environment, trace.Subscription{SlowerThan: slowerThan})
	if err != nil {
		return nil, err
	}
	onStart()
	f := follower{maps: environment.Maps, emit: emit, summarizer: newSummarizer()}
	for err == nil && sched.SleepContext(ctx, trace.PollInterval) {
		p.sendPolls()
		f.addBatches(p.takeBatches())
		err = f.emitRequests(heldPollCount)
	}
	p.stop()
	if err != nil {
		return nil, err
	}
	f.addBatches(p.takeBatches())
	if err := f.emitRequests(0); err != nil {
		return nil, err
	}
	return f.summarizer.finishSummary(p.takeIncompleteNodes()), nil
}

type follower struct {
	maps       catalog.Source
	emit       func(*Request) error
	summarizer *summarizer
	waits      waitIndex
	// held has the requests of each recent poll, oldest first.
	held [][]trace.Request
}

func (f *follower) addBatches(batches []NodeBatch) {
	var requests []trace.Request
	for _, batch := range batches {
		f.summarizer.addCounts(batch)
		f.waits.addBatch(batch)
		requests = append(requests, batch.Requests...)
	}
	slices.SortFunc(requests, func(a, b trace.Request) int { return cmp.Compare(a.ArrivedAt, b.ArrivedAt) })
	f.held = append(f.held, requests)
}

// emitRequests emits all but the requests of the last keptPollCount polls.
func (f *follower) emitRequests(keptPollCount int) error {
	for ; len(f.held) > keptPollCount; f.held = f.held[1:] {
		for index := range f.held[0] {
			request := describeRequest(f.maps.Current(), &f.held[0][index], &f.waits)
			f.summarizer.addRequest(request)
			if err := f.emit(request); err != nil {
				return err
			}
		}
	}
	return nil
}
