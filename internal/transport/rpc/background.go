package rpc

import (
	"cmp"
	"sync"
	"time"
)

// Class is a kind of background work, or 0 for all other work. It travels in the high bits of a MethodID, and needs GateVersion6.
type Class uint8

// MaxClass is the highest Class.
const MaxClass Class = 3

const classShift = 13

// CostEstimator is a request that background work may send with a Class, or a reply to such a request. The handler of
// the request waits for no other process.
type CostEstimator interface {
	// EstimateCost returns the CPU time that the server spends on the message. It is 0 for a request that must not be deferred.
	EstimateCost() time.Duration
}

// Budget defers and accounts for the requests that have a Class.
type Budget interface {
	// WaitForRequest charges cost, and blocks for much less than the timeout of any request.
	WaitForRequest(class Class, cost time.Duration)
	// ChargeCost never blocks.
	ChargeCost(class Class, cost time.Duration)
}

// variants maps each variantKey to its *Descriptor, because a method is identified by that pointer too.
var variants sync.Map

type variantKey struct {
	method *Descriptor
	class  Class
}

// WithClass returns the variant of d for background work. The request type of d must be a CostEstimator.
func (d *Descriptor) WithClass(class Class) *Descriptor {
	known, isKnown := variants.Load(variantKey{d, class})
	if !isKnown {
		variant := *d
		variant.ID, variant.Class = d.ID|MethodID(class)<<classShift, class
		known, _ = variants.LoadOrStore(variantKey{d, class}, &variant)
	}
	return known.(*Descriptor)
}

// SetBudget is called before the first request is served. Without it, no request is deferred.
func (m *Mux) SetBudget(budget Budget) { m.budget = budget }

// addBackgroundVariants gives each Class its own handler, and so its own queues.
func (m *Mux) addBackgroundVariants(handler *Handler) {
	if _, isDeferrable := handler.Method.NewRequest().(CostEstimator); !isDeferrable || handler.Method.Class != 0 {
		return
	}
	for class := Class(1); class <= MaxClass; class++ {
		m.add(&Handler{
			Method: handler.Method.WithClass(class), MayBlock: true,
			deferRequest: func(request Message) { m.getBudget().WaitForRequest(class, request.(CostEstimator).EstimateCost()) },
			serve: func(caller Peer, request Message, r responder) {
				handler.serve(caller, request, responderFunc(func(reply Message, err error) {
					if estimator, hasCost := reply.(CostEstimator); hasCost && err == nil {
						m.getBudget().ChargeCost(class, estimator.EstimateCost())
					}
					r.respond(reply, err)
				}))
			},
		})
	}
}

func (m *Mux) getBudget() Budget { return cmp.Or[Budget](m.budget, unlimitedBudget{}) }

type unlimitedBudget struct{}

func (unlimitedBudget) WaitForRequest(Class, time.Duration) {}

func (unlimitedBudget) ChargeCost(Class, time.Duration) {}

// waitForBudget precedes the queue of h, so that a deferred request holds none of its capacity.
func (h *Handler) waitForBudget(request Message) {
	if h.deferRequest != nil {
		h.deferRequest(request)
	}
}
