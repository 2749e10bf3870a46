// Package rpc is the multiplexed, batching request transport between the processes of a cluster.
//
// Delivery is at most once: a transport never resends a request. Handlers run concurrently, so requests
// that are outstanding together may take effect in any order.
package rpc

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/loadsignal"
	"ringstore/internal/base/sched"
)

// Role is the kind of process that a certificate names. Roles combine into a bit set.
type Role uint8

// The roles.
const (
	RoleController Role = 1 << iota
	RoleNode
	RoleGateway
	RoleDaemon
	RoleAdmin
	// RoleObserver is a read-only administrator, and needs GateCredentials. It is a caller only of methods that change nothing,
	// and return neither a secret key nor the content of an object.
	RoleObserver
)

// OperatorRoles holds the roles of the administrative commands and the console.
const OperatorRoles = RoleAdmin | RoleObserver

// IsOperator reports whether r is one of OperatorRoles.
func (r Role) IsOperator() bool { return r&OperatorRoles != 0 }

// Peer is the authenticated identity of a process.
type Peer struct {
	Role Role
	// ID is the node ID of a node or of its daemon, the ID of a controller, or random for the other roles.
	ID uint32
}

// NodePeer returns the identity of node.
func NodePeer[NodeID ~uint32 | ~int](node NodeID) Peer { return Peer{Role: RoleNode, ID: uint32(node)} }

// Message is the body of a request or reply. It is immutable once sent, because a call within one
// process passes it without encoding. Decoded messages may alias the memory of their frame, which
// is never reused.
type Message interface {
	msgp.Marshaler
	msgp.Unmarshaler
	msgp.Sizer
}

// Payload is bulk data that travels beside a message without being copied into its encoding.
// A message carries one by embedding it with the tag `msg:"-"`.
//
// For a request, the transport holds its own reference to Owner from Send until it has finished
// reading Data, and the handler may use Data until it responds. For a reply, the handler passes
// one reference to the transport, and the callback of Send receives one.
type Payload struct {
	Data []byte
	// Owner is nil if Data is not pooled.
	Owner *buffer.Buffer
}

// PayloadField implements PayloadCarrier.
func (p *Payload) PayloadField() *Payload { return p }

// PayloadCarrier is a message that embeds a Payload.
type PayloadCarrier interface{ PayloadField() *Payload }

// BulkCarrier is a request that selects its connection. IsBulk reports whether the request or its
// reply may be large enough to delay other calls.
type BulkCarrier interface{ IsBulk() bool }

// MethodID is the wire number of a method. Its high byte names the package that defines it.
type MethodID uint16

// The first method ID of each package.
const (
	TransportMethods MethodID = iota << 8
	ControllerMethods
	RegisterMethods
	BlobMethods
	ListingMethods
	JobMethods
	RemovalMethods
	NodeMethods
	StreamMethods
	ImportMethods
)

// Descriptor is the untyped description of a method.
type Descriptor struct {
	ID   MethodID
	Name string
	// Callers holds the roles that may call the method.
	Callers              Role
	NewRequest, NewReply func() Message
	// Recycle, if set, may receive a request from NewRequest and the handler's reply to it, once the transport has finished
	// with both. It never receives those of a call within one process.
	Recycle func(request, reply Message)
	// IsLongPoll means that the handler delays its reply, so silence before the deadline causes no ping.
	IsLongPoll bool
	// IsVersionedQuery means that the method has no effect, and that the caller's cluster version is checked again before the reply.
	IsVersionedQuery bool
	// MaxConcurrency, unless it is 0, bounds the handlers that run for one device and one role of callers. Further requests wait.
	MaxConcurrency int
	// Class is 0 unless the Descriptor is a result of WithClass. Its requests may then be deferred, so their latency shows no load.
	Class Class
	// DiskAccess makes the handler time of the small requests of clients a sample of the delay of their device.
	DiskAccess loadsignal.DiskAccess
}

// Transport sends requests to other processes, and to its own.
type Transport interface {
	// Send never blocks. It calls done exactly once, by deadline and never before Send returns
	// control to a caller that holds a lock: done runs on another task. done must not block.
	// The error is always an *Error. The caller may reuse the memory of request after a reply, but not after an error.
	Send(peer Peer, method *Descriptor, request Message, deadline time.Time, done func(Message, error))
	// IsSuspected reports whether peer has recently refused a connection or stopped answering.
	// The transport probes a suspected peer until it answers. The result is only a hint.
	IsSuspected(peer Peer) bool
}

// Method binds a Descriptor to its request and reply types, which are pointers.
type Method[Request, Reply Message] struct{ Descriptor }

type messagePointer[T any] interface {
	*T
	Message
}

// NewMethod defines a method. id never changes once it is released.
func NewMethod[Request, Reply any, RequestPointer messagePointer[Request], ReplyPointer messagePointer[Reply]](
	id MethodID, name string, callers Role,
) *Method[RequestPointer, ReplyPointer] {
	return &Method[RequestPointer, ReplyPointer]{Descriptor{
		ID: id, Name: name, Callers: callers,
		NewRequest: func() Message { return RequestPointer(new(Request)) },
		NewReply:   func() Message { return ReplyPointer(new(Reply)) },
	}}
}

// AsLongPoll sets IsLongPoll and returns m.
func (m *Method[Request, Reply]) AsLongPoll() *Method[Request, Reply] {
	m.IsLongPoll = true
	return m
}

// AsVersionedQuery sets IsVersionedQuery and returns m.
func (m *Method[Request, Reply]) AsVersionedQuery() *Method[Request, Reply] {
	m.IsVersionedQuery = true
	return m
}

// WithMaxConcurrency sets MaxConcurrency and returns m. The handler must wait for no other process.
func (m *Method[Request, Reply]) WithMaxConcurrency(handlerCount int) *Method[Request, Reply] {
	m.MaxConcurrency = handlerCount
	return m
}

// WithDiskAccess sets DiskAccess and returns m.
func (m *Method[Request, Reply]) WithDiskAccess(access loadsignal.DiskAccess) *Method[Request, Reply] {
	m.DiskAccess = access
	return m
}

// AsLocalOnly marks a method whose handler waits for no other process, and returns m. Not even a burst then leaves more abandoned
// handlers than a queue admits. With other handlers that limit would let one partition without a quorum delay all others.
func (m *Method[Request, Reply]) AsLocalOnly() *Method[Request, Reply] {
	return m.WithMaxConcurrency(maxAbandonedCount)
}

// Send is the typed form of Transport.Send.
func (m *Method[Request, Reply]) Send(transport Transport, peer Peer, request Request, deadline time.Time, done func(Reply, error)) {
	transport.Send(peer, &m.Descriptor, request, deadline, func(message Message, err error) {
		reply, _ := message.(Reply)
		done(reply, err)
	})
}

// Call sends request and blocks until its reply arrives or deadline passes.
func (m *Method[Request, Reply]) Call(
	runtime sched.Runtime, transport Transport, peer Peer, request Request, deadline time.Time,
) (reply Reply, err error) {
	signal := runtime.NewSignal()
	m.Send(transport, peer, request, deadline, func(received Reply, receivedErr error) {
		reply, err = received, receivedErr
		signal.Notify()
	})
	signal.Wait(time.Time{})
	return reply, err
}

// Handle registers a handler that runs on its own task and may block.
func (m *Method[Request, Reply]) Handle(mux *Mux, handle func(caller Peer, request Request) (Reply, error)) {
	mux.add(&Handler{Method: &m.Descriptor, MayBlock: true, serve: func(caller Peer, request Message, r responder) {
		r.respond(handle(caller, request.(Request)))
	}})
}

// HandleAsync registers a handler that may read the local disk but waits for nothing else. It
// arranges for respond to be called exactly once, from any task. respond never blocks.
func (m *Method[Request, Reply]) HandleAsync(mux *Mux, handle func(caller Peer, request Request, respond func(Reply, error))) {
	mux.add(&Handler{Method: &m.Descriptor, serve: func(caller Peer, request Message, r responder) {
		handle(caller, request.(Request), func(reply Reply, err error) { r.respond(reply, err) })
	}})
}
