package controlapi

import "ringstore/internal/cluster/catalog"

//go:generate go tool msgp -file evidence_messages.go -io=false -tests=false
//msgp:limit arrays:65536 maps:16

// MaxEvidenceCount bounds EvidenceReport.Evidence.
const MaxEvidenceCount = 64

// EvidenceReport holds what the devices of a node prove and its catalog lacks. It needs rpc.GateBucketEvidence.
type EvidenceReport struct {
	Evidence []catalog.BucketEvidence
	// VersioningDocument enables versioning. The controllers do not interpret documents.
	VersioningDocument []byte
	// UnknownBucket, if not 0, is the catalog.BucketID of a record that is above all IDs of the catalog. It needs rpc.GateUnknownBuckets.
	UnknownBucket uint64 `msg:",omitempty"`
}
