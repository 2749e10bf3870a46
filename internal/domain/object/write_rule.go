package object

import (
	"slices"
	"time"

	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

const (
	// replicaQueryTimeout bounds the round that finds the replicas of an inline blob.
	replicaQueryTimeout = 2 * time.Second
	// writeRuleTimeout bounds the replacement of lost copies while it makes no progress.
	writeRuleTimeout = 20 * time.Second
)

// restoreWriteRule replaces the lost copies of refs, which an applied write references.
func (h *objectRequest) restoreWriteRule(refs ...blob.Ref) error {
	return h.makeUnconfirmedError(h.blobs.RefreshReceipts(&blob.ReceiptSet{Owner: h.key, Refs: refs}, h.runtime.Now().Add(writeRuleTimeout)))
}

// makeUnconfirmedError hides the code of cause, which may be nil, because a refusal would state that the write has no effect.
func (h *objectRequest) makeUnconfirmedError(cause error) error {
	if cause == nil {
		return nil
	}
	return rpc.Errorf(rpc.CodeUnavailable, "write to key=%v is applied, but its copies are unconfirmed: %v", h.key, cause)
}

// confirmInlineBlob precedes the answer to an applied put whose commit was slow. The replicas of ref were the votes for its record.
// Their holders may have failed since, during a retry or the wait for the listing index.
// encodedResult is that of the put.
func (h *objectRequest) confirmInlineBlob(ref blob.Ref, encodedResult []byte) error {
	if h.blobs.ConfirmInlineReplicas(blob.Name{Owner: h.key, ID: ref.ID}, h.runtime.Now().Add(replicaQueryTimeout)) {
		return nil
	}
	applied, err := decodeResult(encodedResult, nil)
	if err != nil {
		return h.makeUnconfirmedError(err)
	}
	// A replaced version needs no copies, and has none if the same proposal replaced it.
	value, err := h.readValue()
	isInRecord := slices.ContainsFunc(value.Versions, func(version machine.Descriptor) bool { return version.Blob.ID == ref.ID })
	// A null version has no VersionID in its result, and is never in a page.
	mayBeInPage := len(value.Pages) > 0 && applied.VersionID != ""
	if err != nil || !isInRecord && !mayBeInPage {
		return h.makeUnconfirmedError(err)
	}
	return h.restoreWriteRule(ref)
}
