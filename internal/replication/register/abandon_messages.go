package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file abandon_messages.go -io=false -tests=false -unexported
//msgp:vartuple abandonRequest

var abandonMethod = rpc.NewMethod[abandonRequest, rpc.Empty](rpc.RegisterMethods+55, "register.abandon_write", rpc.RoleNode|rpc.RoleGateway)

type abandonRequest struct {
	Route  catalog.Route
	Key    catalog.Key
	ID     blob.ID
	Origin blob.Origin
	// IsUnconfirmed is that of the Write.
	IsUnconfirmed bool
}
