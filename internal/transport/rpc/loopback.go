package rpc

import (
	"sync"

	"ringstore/internal/base/buffer"
)

// loopback carries the calls of an Endpoint to itself, without encoding.
type loopback struct {
	endpoint *Endpoint

	mutex    sync.Mutex
	table    callTable
	schedule sweepSchedule
	isClosed bool
}

// localRequest is a job twice: first it runs the handler, then the callback. The second step keeps the
// callback from running under the locks of whoever responds.
type localRequest struct {
	handler *Handler

	answerGuard
	queuedRequest
	loopback *loopback
	id       uint32
	reply    Message
	owner    *buffer.Buffer
	err      error
	report   LoadReport
}

func (l *loopback) sendRequest(outgoing call, request Message) error {
	e := l.endpoint
	handler, err := e.findHandler(e.self, outgoing.method.ID)
	if err != nil {
		return err
	}
	outgoing.mayBeWritten = true
	l.mutex.Lock()
	if l.isClosed {
		l.mutex.Unlock()
		return Errorf(CodeUnreachable, "%v", errClosed)
	}
	id, err := l.table.add(outgoing, e.limits.callCount)
	l.schedule.advance(&e.monitor, l, outgoing.deadline)
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	r := &localRequest{handler: handler, loopback: l, id: id, owner: getPayload(request).Owner}
	r.queuedRequest = queuedRequest{
		endpoint: e, caller: e.self, request: request, responder: r, receivedAt: outgoing.sentAt, deadline: outgoing.deadline,
	}
	r.owner.Retain()
	e.executor.submit(r)
	return nil
}

func (r *localRequest) run() {
	l := r.loopback
	if !r.isAnswered {
		r.handler.serveInOrder(&r.queuedRequest)
		return
	}
	l.mutex.Lock()
	outgoing, found := l.table.remove(r.id)
	l.mutex.Unlock()
	if found {
		r.report.Deliver(nil, l.endpoint.self, 0, outgoing.times)
		outgoing.done(r.reply, r.err)
	} else {
		getPayload(r.reply).Owner.Release()
	}
}

func (r *localRequest) respond(reply Message, err error) {
	r.markAnswered(r.handler)
	r.leaveQueue()
	r.report = r.makeLoadReport(r.handler, reply, err)
	r.owner.Release()
	r.reply = reply
	if err != nil {
		r.reply, r.err = nil, ToError(err)
	}
	r.loopback.endpoint.executor.submit(r)
}

func (l *loopback) sweep(now instant, _ bool) {
	e := l.endpoint
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.schedule = 0
	l.schedule.advance(&e.monitor, l, l.table.failExpired(e, e.self, now))
}

func (l *loopback) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.table.failAll(l.endpoint, l.endpoint.self, errClosed)
	l.endpoint.monitor.unschedule(l)
}
