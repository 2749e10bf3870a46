package rpc

// largeRequestSize is the size above which a request may use only 7/8 of limits.requestBytes. The rest
// keeps small requests flowing while bulk data is refused.
const largeRequestSize = 64 << 10

// inboundRequest is the job that serves one request of a peer. It holds a share of the Endpoint's limits
// and one reference to payload.Owner until respond.
type inboundRequest struct {
	handler *Handler

	answerGuard
	queuedRequest
	connection *connection
	callID     uint32
	message    []byte
	payload    Payload

	callerVersion ClusterVersion
	callerNonce   uint64

	sendsLoadReport bool
	loadReport      LoadReport
}

func (e *Endpoint) findHandler(caller Peer, method MethodID) (*Handler, error) {
	mux := e.mux.Load()
	if mux == nil {
		return nil, Errorf(CodeUnreachable, "%v does not serve requests", e.self)
	}
	if err := e.checkRevocation(caller, CodeForbidden); err != nil {
		return nil, err
	}
	return mux.FindHandler(caller, method)
}

// admitRequest reserves capacity, which releaseRequest returns, unless it fails.
func (e *Endpoint) admitRequest(caller Peer, s *socket, header *frameHeader) (*Handler, error) {
	if s.isForeign {
		if err := e.checkNonce(caller, s.peerNonce); err != nil {
			return nil, err
		}
	}
	if err := e.checkPeerVersion(caller, s.peerVersion); err != nil {
		return nil, err
	}
	handler, err := e.findHandler(caller, header.method)
	if err != nil {
		return nil, err
	}
	size, maxBytes := header.messageSize+header.payloadSize, e.limits.requestBytes
	if size > largeRequestSize {
		maxBytes -= maxBytes / 8
	}
	handlerCount, requestBytes := e.handlerCount.Add(1), e.requestBytes.Add(int64(size))
	if handlerCount > e.limits.handlerCount || requestBytes > maxBytes {
		e.releaseRequest(size)
		return nil, Errorf(CodeOverloaded, "%v is overloaded: handler_count=%d request_bytes=%d", e.self, handlerCount, requestBytes)
	}
	return handler, nil
}

func (e *Endpoint) releaseRequest(size int) {
	e.handlerCount.Add(-1)
	e.requestBytes.Add(-int64(size))
}

func (r *inboundRequest) run() {
	r.handler.requests.Inc()
	r.endpoint, r.caller, r.responder = r.connection.endpoint, r.connection.remote.peer, r
	r.request = r.handler.Method.NewRequest()
	if err := decodeMessage(r.request, r.message, r.payload); err != nil {
		r.respond(nil, Errorf(CodeInvalid, "malformed request for %s: %v", r.handler.Method.Name, err))
		return
	}
	if receiver, needsNonce := r.request.(NonceReceiver); needsNonce {
		receiver.SetCallerNonce(r.callerNonce)
	}
	r.handler.serveInOrder(&r.queuedRequest)
}

func (r *inboundRequest) respond(reply Message, err error) {
	r.markAnswered(r.handler)
	r.leaveQueue()
	r.loadReport = r.makeLoadReport(r.handler, reply, err)
	r.sendsLoadReport = min(r.endpoint.supportedVersion, r.callerVersion).Permits(GateVersion6)
	r.payload.Owner.Release()
	r.connection.endpoint.releaseRequest(len(r.message) + len(r.payload.Data))
	if err == nil && r.handler.Method.IsVersionedQuery {
		err = r.connection.endpoint.checkPeerVersion(r.connection.remote.peer, r.callerVersion)
	}
	r.connection.enqueueReply(r, reply, err)
}

// recycle follows the encoding of reply. A request that fails, or whose reply is dropped, is left to the garbage collector.
func (r *inboundRequest) recycle(reply Message) {
	if recycleMessages := r.handler.Method.Recycle; recycleMessages != nil {
		recycleMessages(r.request, reply)
	}
}
