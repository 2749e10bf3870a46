package listing

import "ringstore/internal/transport/rpc"

//go:generate go tool msgp -file shard_transfer_messages.go -io=false -tests=false -unexported
//msgp:limit arrays:4096 maps:16
//msgp:vartuple transferRequest

var transferMethod = rpc.NewMethod[transferRequest, rpc.Empty](rpc.ListingMethods+20, "listing.transfer", rpc.RoleNode)

// transferRequest holds uncommitted updates and hints of a departing primary.
type transferRequest struct {
	Address shardAddress
	Updates []update
}
