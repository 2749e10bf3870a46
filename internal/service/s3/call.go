package s3

import (
	"cmp"
	"sync"
	"time"

	"ringstore/internal/cluster/trace"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/sigv4"
)

// call holds the state of one request in one allocation, and takes it through its steps.
type call struct {
	handler   *Handler
	request   request
	requester requester
	target    target
	permit    admission.Permit
	response  response
	// hasOnlyLogChanges means that the request has applied the other site's changes of log objects, and no others.
	hasOnlyLogChanges bool
	// socketWait precedes request.startedAt.
	socketWait time.Duration
	// timeline is nil unless requests are traced.
	timeline *trace.Timeline
}

// callPool holds zero calls. Nothing refers to a call once serve has returned.
var callPool = sync.Pool{New: func() any { return new(call) }}

func (h *Handler) newCall(exchange *http1.Exchange) *call {
	c := callPool.Get().(*call)
	c.handler = h
	c.request.Method, c.request.RawPath, c.request.Headers = exchange.Method, exchange.RawPath, exchange.Headers
	c.request.exchange, c.request.id, c.request.startedAt = exchange, c.response.makeRequestID(), time.Now()
	c.request.permit = &c.permit
	exchange.IsResponseOptional = c.request.isFFmpegWrite()
	c.requester.handler, c.requester.request = h, &c.request
	c.target.request, c.target.requester = &c.request, &c.requester
	c.response.exchange, c.response.request, c.response.permit, c.response.failures = exchange, &c.request, &c.permit, &h.failures
	c.response.headers = append(c.response.headerStorage[:0], sigv4.Field{Name: "x-amz-request-id", Value: c.request.id})
	c.response.commonHeaderCount = 1
	return c
}

// serve answers one request. It ignores a failure to send, after which the server closes the connection.
func (h *Handler) serve(exchange *http1.Exchange) {
	c := h.newCall(exchange)
	c.answer()
	// The Exchange refers to the headers until they are written, and every response includes a write.
	*c = call{}
	callPool.Put(c)
}

func (c *call) answer() {
	if c.answerHealthCheck() {
		return
	}
	c.socketWait = c.request.exchange.MeasureSocketWait(c.request.startedAt)
	c.timeline = trace.Process.StartRequest(c.request.startedAt, c.socketWait)
	switch err := c.run(); {
	case err == nil:
		c.recordResult(resultOK)
	case c.response.hasResponded:
		c.recordResult(resultAborted)
	default:
		// The reservation has ended, and the write can block.
		c.request.document = nil
		if c.request.isQueryCall() {
			_ = c.response.sendQueryError(err)
		} else {
			_ = c.response.sendError(err)
		}
		c.recordResult(string(convertError(err).Code))
	}
}

func (c *call) run() (err error) {
	defer func() { c.request.releaseUnawaitedKey(err) }()
	if err := cmp.Or(c.request.applyForwardedHeaders(c.handler.trustedProxies), c.request.parseTarget(c.handler.domains)); err != nil {
		return err
	}
	c.requester.hadCatalogLease = c.handler.catalog.HoldsCatalogLease()
	c.requester.catalog = c.handler.catalog.Current()
	if !c.requester.catalog.IsMigrated() {
		return newError(object.CodeServiceUnavailable, "The data of the previous release has not been migrated yet.")
	}
	c.target.initialRevision = c.requester.catalog.Revision
	if c.request.isQueryCall() {
		return c.runQueryCall()
	}
	cors := corsHandler{request: &c.request, requester: &c.requester, response: &c.response}
	if c.request.Method == "OPTIONS" {
		return c.requester.runAnonymously(cors.answerPreflight)
	}
	if _, err := cors.setCORSHeaders(); err != nil {
		return err
	}
	c.response.commonHeaderCount = len(c.response.headers)
	if err := c.requester.identify(); err != nil {
		return err
	}
	// A refusal must be cheap, so it precedes the verification. A forged request holds its permit only until that fails.
	if !c.handler.admission.Admit(&c.permit, c.requester.selectAccount(c.requester.tenant()), c.request.exchange, c.request.startedAt) {
		_ = c.request.route() // It only names the operation for the metrics and the access log.
		return errSlowDown
	}
	defer c.permit.Release()
	c.handler.load.RecordClientRequest()
	c.request.exchange.SetProtected(true)
	defer c.request.exchange.SetProtected(false)
	c.requester.throttle = c.permit.Tenant()
	if err := c.requester.verifySignature(); err != nil {
		return err
	}
	if err := cmp.Or(c.request.route(), c.request.parseTagsAndLock()); err != nil {
		if c.request.bucketName != "" {
			return cmp.Or(validateBucketName(c.request.bucketName), err)
		}
		return err
	}
	if err := c.target.authorize(); err != nil {
		return c.requester.confirmDenial(err)
	}
	if err := c.applyRateLimits(); err != nil {
		return err
	}
	defer func() { err = cmp.Or(c.target.chargeInvalidRequest(err), err) }()
	if c.request.operation.isAnsweredFromCatalog() {
		if err := c.requester.confirmCatalog(c.target.bucket); err != nil {
			return err
		}
		if err := c.target.authorize(); err != nil {
			return err
		}
	}
	if err := c.request.parseEncryption(); err != nil {
		return err
	}
	if !c.request.operation.streamsBody {
		if err := c.request.readDocument(&c.permit, c.target.estimateResponseMemory); err != nil {
			return err
		}
		if !c.permit.AcquireSlots(classifyOperation(c.request.operation.name), int64(len(c.request.document))) {
			return errSlowDown
		}
	}
	err = c.target.authorizer.repeatComparison(c.handleOperation())
	c.permit.ReleaseSlots(object.GetCode(err) == object.CodeNoSuchKey)
	return c.requester.explainImplicitCondition(c.target.confirmRefusal(err))
}

// reserveMemory admits a request that buffers size bytes.
func reserveMemory(permit *admission.Permit, size int64) error {
	if !permit.ReserveMemory(size) {
		return errSlowDown
	}
	return nil
}
