package rpc

import (
	"fmt"
	"reflect"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// Handler serves one method.
type Handler struct {
	Method *Descriptor
	// MayBlock means that Serve needs its own task.
	MayBlock bool
	serve    func(caller Peer, request Message, r responder)
	requests prometheus.Counter
	// deferRequest is nil unless Method has a Class.
	deferRequest func(request Message)
	// deviceField is the result of findDeviceField for the request type.
	deviceField []int
	groups      *queueGroups

	mutex  sync.Mutex
	queues map[queueKey]*handlerQueue
}

// responder receives the result of one request.
type responder interface {
	respond(reply Message, err error)
}

type responderFunc func(Message, error)

func (f responderFunc) respond(reply Message, err error) { f(reply, err) }

// answerGuard enforces that a handler responds once.
type answerGuard struct{ isAnswered bool }

func (g *answerGuard) markAnswered(h *Handler) {
	if g.isAnswered {
		panic(fmt.Sprintf("rpc: the handler of %s responded twice", h.Method.Name))
	}
	g.isAnswered = true
}

// Serve runs the handler. respond receives either a reply or an *Error.
func (h *Handler) Serve(caller Peer, request Message, respond func(Message, error)) {
	h.waitForBudget(request)
	var answer answerGuard
	h.serve(caller, request, responderFunc(func(reply Message, err error) {
		answer.markAnswered(h)
		if err != nil {
			respond(nil, ToError(err))
			return
		}
		respond(reply, nil)
	}))
}

// Mux holds the handlers of a process. All are registered before the first request is served.
type Mux struct {
	// handlers is keyed by MethodID. Go has no fast hash function for 16 bits.
	handlers map[uint32]*Handler
	groups   queueGroups
	budget   Budget
}

// NewMux returns a Mux without handlers.
func NewMux() *Mux { return &Mux{handlers: map[uint32]*Handler{}} }

func (m *Mux) add(handler *Handler) {
	if existing := m.handlers[uint32(handler.Method.ID)]; existing != nil {
		panic(fmt.Sprintf("rpc: %s and %s share method_id=%#x", existing.Method.Name, handler.Method.Name, handler.Method.ID))
	}
	handler.requests = requestCounter.WithLabelValues(handler.Method.Name)
	handler.deviceField = findDeviceField(reflect.TypeOf(handler.Method.NewRequest()).Elem())
	handler.queues, handler.groups = map[queueKey]*handlerQueue{}, &m.groups
	m.handlers[uint32(handler.Method.ID)] = handler
	m.addBackgroundVariants(handler)
}

// FindHandler returns the handler of method if the role of caller may call it.
func (m *Mux) FindHandler(caller Peer, method MethodID) (*Handler, error) {
	handler := m.handlers[uint32(method)]
	if handler == nil {
		return nil, Errorf(CodeInvalid, "unknown method_id=%#x", method)
	}
	if handler.Method.Callers&caller.Role == 0 {
		return nil, Errorf(CodeForbidden, "role=%v may not call %s", caller.Role, handler.Method.Name)
	}
	return handler, nil
}
