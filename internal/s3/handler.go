// Package s3 is the S3 front end of a gateway. It parses, authenticates, authorizes and admits
// requests, and translates between the wire formats and the packages object, listing and control.
package s3

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/object"
	"ringstore/internal/sigv4"
)

// Catalog is the gateway's cache of the controllers' state. control.Follower implements it.
type Catalog interface {
	Current() *catalog.Map
	// Sync returns once Current reflects every change that was committed before the call.
	Sync() error
}

// Controller changes buckets. control.Client implements it.
type Controller interface {
	ChangeBucket(change control.BucketChange) (*control.ChangeReply, error)
}

// Dependencies holds what a Handler needs. Only Logger and Limits are optional.
type Dependencies struct {
	Catalog    Catalog
	Controller Controller
	Objects    *object.Service
	Listings   Listings
	// IsReady answers GET /-/ready.
	IsReady func() bool
	Logger  *slog.Logger
	Limits  Limits
}

// Limits configures admission control. One tenant can use three quarters of each limit. A zero
// field selects the default.
type Limits struct {
	// MaxRequests bounds the requests in progress. The default is 4,096.
	MaxRequests int64
	// MaxBufferedBytes bounds the object bytes that they hold in memory. The default is 2 GiB, and
	// the minimum is the reservation of one large transfer.
	MaxBufferedBytes int64
	// MaxWait is how long a request waits for capacity before it gets SlowDown. The default is 500 ms.
	MaxWait time.Duration
}

// Handler serves the S3 API. It is safe for concurrent use.
type Handler struct {
	catalog    Catalog
	controller Controller
	objects    *object.Service
	listings   Listings
	isReady    func() bool
	logger     *slog.Logger

	verifier         sigv4.Verifier
	requests, memory *limiter
	failureLog       rate.Sometimes
}

// NewHandler returns a Handler. It starts no goroutine.
func NewHandler(dependencies Dependencies) *Handler {
	limits := dependencies.Limits
	maxWait := cmp.Or(limits.MaxWait, 500*time.Millisecond)
	return &Handler{
		catalog: dependencies.Catalog, controller: dependencies.Controller, objects: dependencies.Objects,
		listings: dependencies.Listings, isReady: dependencies.IsReady, logger: cmp.Or(dependencies.Logger, slog.Default()),
		requests:   newLimiter(cmp.Or(limits.MaxRequests, 4096), maxWait),
		memory:     newLimiter(max(cmp.Or(limits.MaxBufferedBytes, 2<<30), maxReservation), maxWait),
		failureLog: rate.Sometimes{Interval: time.Second},
	}
}

// serve answers c. If it returns false, the response is incomplete and the connection must be aborted.
func (h *Handler) serve(c *call, rawQuery string) bool {
	c.handler, c.requestID = h, makeRequestID()
	c.responseHeaders = append(c.responseHeaderStorage[:0], sigv4.Field{Name: "x-amz-request-id", Value: c.requestID})
	err := c.run(rawQuery)
	switch {
	case err == nil:
	case c.hasResponded:
		return false
	default:
		return c.sendError(err) == nil
	}
	return true
}

func (c *call) run(rawQuery string) error {
	if path := c.request.RawPath; (path == "/-/live" || path == "/-/ready") && (c.request.Method == "GET" || c.request.Method == "HEAD") {
		if path == "/-/ready" && !c.handler.isReady() {
			return c.sendEmpty(503)
		}
		return c.sendEmpty(200)
	}
	if err := c.parseTarget(rawQuery); err != nil {
		return err
	}
	if err := c.authenticate(); err != nil {
		return err
	}
	if err := c.route(); err != nil {
		return err
	}
	if !c.handler.requests.acquire(c.tenant(), 1) {
		return errSlowDown
	}
	defer c.releaseCapacity()
	if err := c.authorizeTarget(); err != nil {
		return err
	}
	if !c.operation.streamsBody {
		if err := c.readDocument(); err != nil {
			return err
		}
	}
	return c.operation.handle(c)
}

// syncCatalog returns a Map that reflects all committed changes. Without one, the absence of a
// bucket or an access key is unknown.
func (h *Handler) syncCatalog() (*catalog.Map, error) {
	if err := h.catalog.Sync(); err != nil {
		return nil, newError(object.CodeServiceUnavailable, "The catalog cannot be refreshed: %v", err)
	}
	return h.catalog.Current(), nil
}

func (c *call) logFailure(err error) {
	c.handler.failureLog.Do(func() {
		c.handler.logger.Warn("S3 request failed", "request_id", c.requestID, "method", c.request.Method,
			"path", fmt.Sprintf("%q", c.request.Path), "error", err)
	})
}
