package trace

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

const (
	// PollInterval is how often a subscriber collects its batches.
	PollInterval = 250 * time.Millisecond
	// idleForwardInterval bounds the time until a gateway process learns of a subscription.
	idleForwardInterval = time.Second
	forwardTimeout      = 2 * time.Second
)

// Both methods need rpc.GateVersion6. Observers may not poll, because a Batch names the keys of all tenants.
var (
	// PollMethod is Recorder.Poll of a node.
	PollMethod    = rpc.NewMethod[Subscription, Batch](rpc.NodeMethods+192, "trace.poll", rpc.RoleAdmin)
	forwardMethod = rpc.NewMethod[batchList, subscriptionList](rpc.NodeMethods+193, "trace.forward", rpc.RoleGateway)
)

// RegisterHandlers serves the batches of a node, which include those that gateway processes forward to it.
func (r *Recorder) RegisterHandlers(mux *rpc.Mux) {
	PollMethod.Handle(mux, func(_ rpc.Peer, subscription *Subscription) (*Batch, error) { return r.Poll(*subscription) })
	forwardMethod.Handle(mux, func(_ rpc.Peer, list *batchList) (*subscriptionList, error) {
		return &subscriptionList{r.addForwardedBatches(list.Batches)}, nil
	})
}

// ForwardBatches runs until ctx ends. A gateway process accepts no calls, so it records for the subscribers of one node.
func (r *Recorder) ForwardBatches(ctx context.Context, environment catalog.Environment, gatewayName string) {
	var subscriptions []Subscription
	nodeSelector := rand.Int()
	for interval := idleForwardInterval; sched.SleepContext(ctx, interval); {
		m := environment.Maps.Current()
		peers := slices.DeleteFunc(activity.ListUpNodes(m), environment.Transport.IsSuspected)
		if len(peers) == 0 || !m.ClusterVersion.Permits(rpc.GateVersion6) {
			continue
		}
		request := &batchList{r.pollAll(subscriptions, gatewayName)}
		reply, err := forwardMethod.Call(environment.Runtime, environment.Transport, peers[nodeSelector%len(peers)], request,
			time.Now().Add(forwardTimeout))
		if err != nil {
			nodeSelector = rand.Int()
			reply = &subscriptionList{}
		}
		r.replaceSubscriptions(subscriptions, reply.Subscriptions)
		subscriptions, interval = reply.Subscriptions, idleForwardInterval
		if len(subscriptions) > 0 {
			interval = PollInterval
		}
	}
}

func (r *Recorder) pollAll(subscriptions []Subscription, gatewayName string) (batches []Batch) {
	for _, subscription := range subscriptions {
		// The node has accepted the subscription under the same limits.
		if batch, err := r.Poll(subscription); err == nil {
			batch.SetGateway(gatewayName, subscription.GroupBy)
			batches = append(batches, *batch)
		}
	}
	return batches
}

func (r *Recorder) replaceSubscriptions(previous, current []Subscription) {
	for _, subscription := range previous {
		if !slices.Contains(current, subscription) {
			r.unsubscribe(subscription.ID)
		}
	}
	r.pollAll(slices.DeleteFunc(slices.Clone(current), func(s Subscription) bool { return slices.Contains(previous, s) }), "")
}
