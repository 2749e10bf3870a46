package register

import "ringstore/internal/cluster/catalog"

// MaxOutboxSize is the number of bytes by which an outbox may take the result of a Machine above MaxValueSize.
const MaxOutboxSize = 64 << 10

// OutboxTrimmer removes what has been fed from an outbox: a part of State.Value that each record of a key repeats until the
// Feed has made it durable elsewhere. Its methods do not block.
type OutboxTrimmer interface {
	HasOutbox(value []byte) bool
	// TrimOutbox does not modify value. isFed means that the whole outbox has been fed.
	TrimOutbox(key catalog.Key, value []byte, isFed bool) []byte
}

// getTrimmedContents is view.getContents for the successor of v, so trimming costs no proposal.
func (c *coordinator) getTrimmedContents(key catalog.Key, v view) Record {
	contents, trimmer := v.getContents(), c.server.Outboxes
	if trimmer != nil && trimmer.HasOutbox(contents.State.Value) {
		// FedThrough says nothing about a proposal that a minority has kept, nor about the earlier records of a key.
		isFed := v.isChosen && !c.getFedThrough().Less(contents.Version)
		contents.State.Value = trimmer.TrimOutbox(key, contents.State.Value, isFed)
	}
	return contents
}
