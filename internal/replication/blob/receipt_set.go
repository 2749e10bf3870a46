package blob

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// MaxReceiptAge is the time after its request for which a Receipt counts without a confirmation. A holder that
// dies is marked down late, or never without controllers, so only its answer shows that its copy still exists.
const MaxReceiptAge = 500 * time.Millisecond

// ReceiptSet is the evidence that the blobs of one write meet the write rule.
type ReceiptSet struct {
	Owner catalog.Key
	Refs  []Ref
	// Receipts is nil if the holders are unknown.
	Receipts []Receipts
	// RequestedAt, on the BootNow clock, precedes the requests that returned Receipts.
	RequestedAt time.Time
	// anchored takes the anchored blobs from Refs at the first RefreshReceipts.
	anchored *ReceiptSet
}

// RefreshReceipts does nothing if the receipts of set are recent and no holder is known to have failed. Otherwise it has the
// holders confirm their copies, and replaces the missing ones. After an error the write rule may not hold.
func (c *Client) RefreshReceipts(set *ReceiptSet, deadline time.Time) error {
	set.separateAnchored()
	if set.anchored != nil {
		return c.refreshBothRings(set, deadline)
	}
	return c.refreshPartition(set, deadline)
}

// refreshPartition requires that all blobs of set lie in the partition of set.Owner.
func (c *Client) refreshPartition(set *ReceiptSet, deadline time.Time) error {
	if len(set.Refs) == 0 || set.Receipts != nil && c.isRecent(set) && !c.hasSuspectedHolder(set) {
		return nil
	}
	for timeout := ensurePageTimeout; set.Receipts == nil || !c.confirmReceipts(set, timeout); timeout *= 2 {
		startedAt := c.environment.Runtime.BootNow()
		if !c.environment.Runtime.Now().Before(deadline) {
			return rpc.Errorf(rpc.CodeUnavailable, "the copies of owner=%v were not confirmed before the deadline", set.Owner)
		}
		receipts, err := c.EnsureWriteRule(set.Owner, set.Refs, deadline)
		if err != nil {
			return err
		}
		// A further holder may have failed while copies were added.
		set.Receipts, set.RequestedAt = receipts, startedAt
		if c.isRecent(set) {
			break
		}
	}
	return nil
}

func (c *Client) isRecent(set *ReceiptSet) bool {
	return c.environment.Runtime.BootNow().Sub(set.RequestedAt) <= MaxReceiptAge
}

func (c *Client) hasSuspectedHolder(set *ReceiptSet) bool {
	m := c.environment.Maps.Current()
	for _, receipts := range set.Receipts {
		for _, receipt := range receipts {
			if !c.environment.IsReachable(m, receipt.Device) || receipt.Incarnation < m.FindDevice(receipt.Device).GetSurveyIncarnation() {
				return true
			}
		}
	}
	return false
}

// confirmReceipts asks only the holders, so that a hung device that the upload has avoided causes no delay.
// It updates set and returns true if their copies meet the write rule.
func (c *Client) confirmReceipts(set *ReceiptSet, pageTimeout time.Duration) bool {
	startedAt := c.environment.Runtime.BootNow()
	placement, err := c.locateOwner(set.Owner)
	if err != nil {
		return false
	}
	holders, expiresAt := set.listHolders(), startedAt.Add(MaxReceiptAge)
	statuses, names, byName := makeStatuses(placement, makeReferences(set.Owner, set.Refs))
	for batch := range slices.Chunk(names, MaxQueryLength) {
		c.surveyDevices(placement, holders, batch, byName, SurveyOptions{PageTimeout: pageTimeout})
		expiresAt = expiresAt.Add(pageTimeout)
	}
	if c.environment.Runtime.BootNow().After(expiresAt) {
		// This process may have been paused since the answers arrived.
		return false
	}
	var confirmed []Receipts
	for _, status := range statuses {
		for _, extent := range status.Extents {
			writer := extentWriter{partition: placement.Partition, placement: placement}
			writer.addLiveCopies(extent.Locations)
			durable := writer.assignAttempts(quorum.Succeeded)
			if !durable.meetsWriteRule() {
				return false
			}
			confirmed = appendDistinctReceipts(confirmed, writer.makeReceipts(durable))
		}
	}
	set.Receipts, set.RequestedAt = confirmed, startedAt
	if !c.isRecent(set) && len(set.listHolders()) < len(holders) {
		// The answers have aged during the wait for a silent holder, which set now omits.
		return c.confirmReceipts(set, pageTimeout)
	}
	return true
}

func (s *ReceiptSet) listHolders() (holders ring.List) {
	for _, receipt := range slices.Concat(s.Receipts...) {
		if !slices.Contains(holders, receipt.Device) {
			holders = append(holders, receipt.Device)
		}
	}
	return holders
}

func makeReferences(owner catalog.Key, refs []Ref) []Reference {
	references := make([]Reference, len(refs))
	for index, ref := range refs {
		references[index] = Reference{ref.ResolveOwner(owner), ref}
	}
	return references
}

func (w *extentWriter) addLiveCopies(locations []Location) {
	for _, location := range locations {
		if location.IsLive() {
			w.addDurableCopy(location.Receipt)
		}
	}
}
