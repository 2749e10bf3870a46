package removal

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file lost_pages_messages.go -io=false -tests=false -unexported
//msgp:vartuple LostPage lostPagesRequest lostPagesReply
//msgp:limit arrays:1024 maps:16

var lostPagesMethod = rpc.NewMethod[lostPagesRequest, lostPagesReply](rpc.RemovalMethods+7, "removal.drop_lost_pages", rpc.RoleAdmin)

// LostPage is an object.PageInfo of a page that stays unreadable even if every silent device returns.
type LostPage struct {
	ID         blob.ID `json:"-" msg:"ID"`
	Contents   string  `json:"contents"`
	EntryCount int     `json:"entries"`
	ByteCount  int64   `json:"bytes"`
}

type lostPagesRequest struct {
	Key catalog.Key
	// Accepted holds the pages whose loss the administrator has accepted. Without any, the request changes nothing.
	Accepted []blob.ID
	// Deadline is a reference time in Unix milliseconds.
	Deadline int64
}

type lostPagesReply struct{ Pages []LostPage }
