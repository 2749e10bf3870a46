// Package s3 is the S3 front end of a gateway. It parses, authenticates, authorizes and admits
// requests, and translates between the wire formats and the packages object, listing and control.
package s3

import (
	"cmp"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/cluster/metering"
	"ringstore/internal/cluster/ratelimit"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/sigv4"
)

// Catalog is the gateway's cache of the controllers' state. controlapi.Follower implements it.
type Catalog interface {
	Current() *catalog.Map
	// Sync returns once Current reflects every change that was committed before the call.
	Sync() error
	// HoldsCatalogLease reports whether Current reflects every change of a bucket's configuration that has returned.
	HoldsCatalogLease() bool
	// MeasureBucketAge returns a duration for which the bucket has certainly existed.
	MeasureBucketAge(id catalog.BucketID) time.Duration
}

// Controller changes buckets and access keys. controlapi.Client implements it.
type Controller interface {
	ChangeBucket(change controlapi.BucketChange) (*controlapi.ChangeReply, error)
	ChangeTenantKey(change controlapi.TenantKeyChange) (*controlapi.ChangeReply, error)
}

// Dependencies holds what a Handler needs. Only Domains, TrustedProxies, Logger, AccessLog, Meter, Limits and MaxSilence are optional.
type Dependencies struct {
	Catalog    Catalog
	Controller Controller
	Objects    *object.Service
	Listings   Listings
	// RateLimiter is used only for requests under a rate limit.
	RateLimiter *ratelimit.Limiter
	// Keys opens the sealed secrets of the catalog.
	Keys *keyring.Cache
	// ApplyChanges is importer.ApplyChanges. It is used only for a replicated bucket.
	ApplyChanges func(bucket *catalog.Bucket, accessKeyID string, message []byte) (reply []byte, _ error)
	// IsReady answers GET /-/ready.
	IsReady func() bool
	// Load, which may be nil, counts the admitted requests.
	Load *loadsignal.Monitor
	// Domains holds the domains under which the host BUCKET.DOMAIN names a bucket.
	Domains   []string
	Logger    *slog.Logger
	AccessLog *accesslog.Log
	Meter     *metering.Meter
	Limits    admission.Limits
	// MaxSilence is how long the client of a copy receives nothing. The default is 20 s, below the read timeouts of the SDKs.
	MaxSilence time.Duration
	// TrustedProxies holds the peers whose X-Forwarded-For and X-Forwarded-Proto headers describe the client.
	TrustedProxies []netip.Prefix
}

// Handler serves the S3 API. It is safe for concurrent use.
type Handler struct {
	catalog    Catalog
	controller Controller
	objects    *object.Service
	listings   Listings
	keys       *keyring.Cache
	isReady    func() bool
	load       *loadsignal.Monitor
	accessLog  *accesslog.Log
	meter      *metering.Meter
	bucketLogs *accesslog.Deliverer
	heldLines  *accesslog.Holder
	// domains is lowercase, longest first.
	domains        []string
	maxSilence     time.Duration
	trustedProxies addressRanges
	rateLimiter    *ratelimit.Limiter
	applyChanges   func(*catalog.Bucket, string, []byte) ([]byte, error)

	verifier      sigv4.Verifier
	providers     providerCache
	admission     *admission.Controller
	sharings      *lru.Cache[catalog.BucketID, *sharing]
	usages        usageCache
	unawaitedKeys *lru.Cache[catalog.Key, *unawaitedKey]
	failures      failureLog

	entryConfirmations *lru.Cache[confirmationScope, *controlapi.Coalescer]
	recentSharings     [recentSharingCount]atomic.Pointer[sharing]
}

// NewHandler returns a Handler. The caller must Close it after its last request.
func NewHandler(dependencies Dependencies) *Handler {
	var domains []string
	for _, domain := range dependencies.Domains {
		domains = append(domains, strings.ToLower(domain))
	}
	slices.SortFunc(domains, func(a, b string) int { return len(b) - len(a) })
	h := &Handler{
		load: dependencies.Load, keys: dependencies.Keys, rateLimiter: dependencies.RateLimiter, applyChanges: dependencies.ApplyChanges,
		catalog: dependencies.Catalog, controller: dependencies.Controller, objects: dependencies.Objects,
		listings: dependencies.Listings, isReady: dependencies.IsReady, trustedProxies: dependencies.TrustedProxies,
		admission:  admission.NewController(dependencies.Limits),
		maxSilence: cmp.Or(dependencies.MaxSilence, 20*time.Second),
		domains:    domains,
		accessLog:  dependencies.AccessLog,
		meter:      dependencies.Meter,
		sharings:   lru.New[catalog.BucketID, *sharing](maxCachedSharings, nil),
		usages:     usageCache{listings: dependencies.Listings, estimates: lru.New[quotaScope, *usageEstimate](maxCachedUsages, nil)},
		failures:   failureLog{logger: cmp.Or(dependencies.Logger, slog.Default()), limiter: rate.Sometimes{Interval: time.Second}},
	}
	h.unawaitedKeys = lru.New[catalog.Key, *unawaitedKey](maxUnawaitedKeyCount, nil)
	h.entryConfirmations = lru.New[confirmationScope, *controlapi.Coalescer](maxConfirmationScopeCount, nil)
	h.bucketLogs = accesslog.NewDeliverer(h.storeLogObject, h.failures.logger)
	h.heldLines = accesslog.NewHolder(h.bucketLogs, logResolver{h})
	return h
}

// Close delivers the remaining lines of bucket logs.
func (h *Handler) Close() {
	h.heldLines.Close()
	h.bucketLogs.Close()
}
