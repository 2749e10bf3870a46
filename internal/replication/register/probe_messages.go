package register

import (
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file probe_messages.go -io=false -tests=false -unexported
//msgp:limit arrays:1048576 maps:64
//msgp:vartuple readRequest heldRecord readReply recoveryMark probedCopy
//msgp:ignore singleKeyRequest singleKeyReply

type readRequest struct {
	Header                header
	Keys                  []catalog.Key
	Access                catalog.Access
	WithBlob, WithHistory bool
	// KnownBlob, if not zero, is exempt from WithBlob.
	KnownBlob blob.ID
	// MayOmit, from rpc.GateVersion6, permits heldRecord.IsOmitted.
	MayOmit bool
}

func (r *readRequest) IsBulk() bool { return len(r.Keys) >= bulkEntryCount }

// heldRecord is a record in its stored encoding. Of the records that a quorum returns for one key, the reader decodes
// only the one that counts.
type heldRecord struct {
	// Key is empty in the reply to a readRequest, which follows the order of its keys.
	Key catalog.Key
	// Version is zero and Encoded is empty if the key is absent.
	Version version.Version
	// Encoded ends before the history, unless HasHistory is set.
	Encoded                           []byte `msg:",zerocopy"`
	HasHistory, IsTombstone, IsChosen bool
	// IsOmitted means that only Version and IsChosen are set, and that the key either has that version or is absent.
	IsOmitted bool
}

// probedCopy is a blob.Copy whose Data travels as the Payload, so that both sides can pool its memory.
type probedCopy struct {
	// Copy has no Data. It is nil if the device has no copy.
	Copy        *blob.Copy
	rpc.Payload `msg:"-"`
}

// detachPayload returns whole, which may be nil, without its Data, and that Data as a payload.
func detachPayload(whole *blob.Copy) (*blob.Copy, rpc.Payload) {
	if whole == nil {
		return nil, rpc.Payload{}
	}
	stripped := *whole
	stripped.Data, stripped.Buffer = nil, nil
	return &stripped, rpc.Payload{Data: whole.Data, Owner: whole.Buffer}
}

// readReply is one snapshot of the durable state of a replica.
type readReply struct {
	Markers      record.Markers
	Records      []heldRecord
	Copy         probedCopy
	IsRecovering bool
	// HasMore means that a scan ended before its upper bound.
	HasMore bool
	// Recovery is nil unless the replica may lack records that an earlier incarnation accepted.
	Recovery *recoveryMark
	// Sequence is the last sequence number that the node has assigned. Only the reply to a readRequest has it.
	Sequence uint64
	// SettledRevision is unused. It keeps the positions of the later fields.
	SettledRevision catalog.Revision
	// SkippedKeys holds those among the keys, or in the range, of the request.
	SkippedKeys []record.SkippedKey
}

// PayloadField implements rpc.PayloadCarrier.
func (r *readReply) PayloadField() *rpc.Payload { return &r.Copy.Payload }

type recoveryMark struct {
	Incarnation catalog.Incarnation
	// Through is at or above every record that was chosen before the recovery.
	Through version.Version
}

// singleKeyRequest and singleKeyReply let the usual message, which has one key, be one allocation.
type singleKeyRequest struct {
	request readRequest
	keys    [1]catalog.Key
}

type singleKeyReply struct {
	reply   readReply
	records [1]heldRecord
}

// readRequestPool holds empty requests that have capacity for one key.
var readRequestPool sync.Pool

// recycleProbe takes the only references to a request from newReadRequest, and to its reply.
func recycleProbe(requestMessage, reply rpc.Message) {
	if request := requestMessage.(*readRequest); len(request.Keys) == 1 {
		clear(request.Keys)
		*request = readRequest{Keys: request.Keys[:0]}
		readRequestPool.Put(request)
		reply.(*readReply).recycle()
	}
}

func newReadRequest() *readRequest {
	if request, isPooled := readRequestPool.Get().(*readRequest); isPooled {
		return request
	}
	allocated := &singleKeyRequest{}
	allocated.request.Keys = allocated.keys[:0]
	return &allocated.request
}

// readReplyPool holds empty replies that have capacity for one record.
var readReplyPool sync.Pool

// recycle takes the only reference to r, whose Copy has a new owner.
func (r *readReply) recycle() {
	clear(r.Records)
	*r = readReply{Records: r.Records[:0]}
	readReplyPool.Put(r)
}

func newReadReply() *readReply {
	if reply, isPooled := readReplyPool.Get().(*readReply); isPooled {
		return reply
	}
	allocated := &singleKeyReply{}
	allocated.reply.Records = allocated.records[:0]
	return &allocated.reply
}

// newProbeMethod returns a method that decodes into messages with capacity for one key.
func newProbeMethod(id rpc.MethodID, name string) *rpc.Method[*readRequest, *readReply] {
	method := rpc.NewMethod[readRequest, readReply](id, name, readerRoles)
	method.NewRequest = func() rpc.Message { return newReadRequest() }
	method.NewReply, method.Recycle = func() rpc.Message { return newReadReply() }, recycleProbe
	return method
}
