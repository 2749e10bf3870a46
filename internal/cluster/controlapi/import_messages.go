package controlapi

import "ringstore/internal/cluster/catalog"

//go:generate go tool msgp -file import_messages.go -io=false -tests=false

// ImportChange starts a run of the import of Bucket, finishes the import, or else sets IsPaused. It needs rpc.GateImport.
type ImportChange struct {
	Bucket catalog.BucketID
	// Start replaces the current run. The controllers assign its ID and Run.
	Start *catalog.Import
	// MissingDocuments holds the documents that the source requires. Start adds those that the bucket lacks.
	MissingDocuments map[string][]byte
	Finishes         bool
	IsPaused         bool
	// LinkMode starts a run of an import that has a catalog.Link.
	LinkMode *LinkMode `msg:",omitempty"`
}

// LinkMode is the role of a site, and the kind of its next run. It needs rpc.GateReplication.
type LinkMode struct {
	// PreviousRun must be the current run.
	PreviousRun                   catalog.Revision
	IsPrimary, IsPaused, IsDryRun bool
	// IsFailover distinguishes `replication failover` from a planned switch. It needs rpc.GateSiteHistories to have an effect.
	IsFailover bool `msg:",omitempty"`
}

// StartsWithCredential reports whether c, which may be nil, carries a secret.
func (c *ImportChange) StartsWithCredential() bool {
	return c != nil && c.Start != nil && c.Start.Credential != nil
}
