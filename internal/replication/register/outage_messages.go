package register

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file outage_messages.go -io=false -tests=false -unexported
//msgp:limit arrays:4096 maps:64
//msgp:vartuple nodeFeedRequest nodeFeedReply

// Its handler does not wait.
var nodeFeedMethod = rpc.NewMethod[nodeFeedRequest, nodeFeedReply](rpc.RegisterMethods+85, "register.poll_node_feeds", rpc.RoleNode)

// nodeFeedRequest makes a node feed the changes that its devices held MaxAge milliseconds ago.
type nodeFeedRequest struct{ MaxAge int64 }

// nodeFeedReply lists the devices whose requested changes are in the listing index.
type nodeFeedReply struct{ FlushedDevices []ring.DeviceID }
