// Package client assembles the client side of the data layers, which gateways, nodes, daemons and administrators share.
package client

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// Stack holds one client for each layer. It starts no task while it is idle.
type Stack struct {
	Environment catalog.Environment
	Blobs       *blob.Client
	Records     *register.Client
	Objects     *object.Service
	Listings    *listing.Client
	Inspector   *repair.Inspector
}

// NewStack returns clients that reach the cluster through environment.
func NewStack(environment catalog.Environment) *Stack {
	s := &Stack{Environment: environment, Blobs: blob.NewClient(environment)}
	s.Records = register.NewClient(environment, s.Blobs)
	s.Objects = object.NewService(environment, s.Records, s.Blobs)
	s.Listings = listing.NewClient(environment, s.Records, s.Objects)
	s.Inspector = repair.NewInspector(environment, s.Records, s.Blobs, s.Objects)
	return s
}
