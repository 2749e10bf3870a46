package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file receipts_messages.go -io=false -tests=false -unexported
//msgp:vartuple receiptsRequest

var receiptsMethod = rpc.NewMethod[receiptsRequest, rpc.Empty](rpc.RegisterMethods+56, "register.report_receipts", clientRoles)

// receiptsRequest holds all receipts of the only extent of the only blob that the write ID has introduced.
type receiptsRequest struct {
	Route    catalog.Route
	ID       blob.ID
	Receipts blob.Receipts
}
