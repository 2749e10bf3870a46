package blob

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// extentTimeout bounds the transfer of one extent, hedges and retries included.
	extentTimeout = 15 * time.Second
	// transferRetry selects the failures after which the same device is asked again. A handoff replaces an unreachable one.
	transferRetry = rpc.RetryNoReply | rpc.RetryCatchUp | rpc.RetryOverload
	// maxRetryCount delays of retryBackoff take about 2.5 s.
	maxRetryCount  = 9
	sizeClassCount = 4
)

var retryBackoff = sched.Backoff{Initial: 5 * time.Millisecond, Max: 2 * time.Second}

// Client writes, reads and repairs blobs. It is safe for concurrent use.
type Client struct {
	// LocalNode is the node whose replicas are read first, or 0. It may be set before the first call.
	LocalNode ring.NodeID

	environment           catalog.Environment
	putHedges, readHedges hedgeSet
	backgroundHedges      hedgeSet
	inventoryHedge        quorum.Hedge
	coldRingHedge         quorum.Hedge
	inventoryBackoffs     inventoryBackoffs
	slowPuts              quorum.SlowRequestCounts
	cache                 readCache
	// plainHitRate is the recent share, of fullHitRate, of the reads of small cold blobs that found a plain copy.
	plainHitRate atomic.Int32
	// silentSources holds those of slowSources that have returned no copy.
	slowSources, silentSources slowSources
	lastReadID                 atomic.Uint32
	// priority is that of streams and verifications.
	priority storage.Priority
}

// NewClient returns a Client that starts no task while it is idle.
func NewClient(environment catalog.Environment) *Client {
	c := &Client{environment: environment}
	// With a rate of 0, the first reads of small cold blobs would take five seeks each, and overload hard disks after a restart.
	c.plainHitRate.Store(fullHitRate)
	return c
}

// hedgeSet holds one quorum.Hedge for transfers below 32 KiB, 256 KiB and 2 MiB, and one for the rest.
type hedgeSet [sizeClassCount]quorum.Hedge

func (h *hedgeSet) selectHedge(size int) *quorum.Hedge {
	return &h[min((bits.Len(uint(size>>15))+2)/3, sizeClassCount-1)]
}

func (c *Client) makeExtentDeadline() time.Time {
	if c.isBackground() {
		return c.environment.Runtime.Now().Add(backgroundExtentTimeout)
	}
	return c.environment.Runtime.Now().Add(extentTimeout)
}

// isRetryable reports whether a transfer that no other device can complete asks device again after err. A process that resumes
// after a long pause finds all of its connections closed, so every device is unreachable until it has been redialed.
func (c *Client) isRetryable(device ring.DeviceID, err error) bool {
	if !rpc.RetryUnreachable.Covers(err) {
		return transferRetry.Covers(err)
	}
	return !c.isBackground() && !rpc.IsConnectionRefused(err) && !c.environment.IsKnownDown(c.environment.Maps.Current(), device)
}

// waitBeforeRetry returns false, without waiting, if retryCount or deadline permits no further attempt.
func (c *Client) waitBeforeRetry(retryCount int, deadline time.Time) bool {
	return retryCount < maxRetryCount && retryBackoff.SleepBefore(c.environment.Runtime, retryCount, deadline)
}

// locateOwner returns the current placement of the object key owner.
func (c *Client) locateOwner(owner catalog.Key) (ring.Placement, error) {
	if err := checkOwnerKind(owner); err != nil {
		return ring.Placement{}, err
	}
	return c.environment.Maps.Current().Locate(owner)
}

func isListed(placement ring.Placement, device ring.DeviceID) bool {
	return slices.Contains(placement.Current, device) || slices.Contains(placement.Next, device)
}

func checkOwnerKind(owner catalog.Key) error {
	if !owner.OwnsBlobs() {
		return rpc.Errorf(rpc.CodeInvalid, "owner=%v is not an object key or an anchor key", owner)
	}
	return nil
}
