package removal

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
)

//go:generate go tool msgp -file trash_messages.go -io=false -tests=false -unexported
//msgp:vartuple trashValue
//msgp:limit arrays:65536 maps:16

// trashValue is an entry of a trashQueue. Before rpc.GateVersion6 it is stored as a Target, which has its first fields.
type trashValue struct {
	Device    ring.DeviceID
	Partition ring.PartitionID
	Blobs     []blob.Name
	// ExcludedBy holds, for each of Blobs, the version of the chosen record that has shown it to be garbage, or zero.
	ExcludedBy []version.Version
	// LineageID is that of the catalog under which those records were read.
	LineageID uint64
}
