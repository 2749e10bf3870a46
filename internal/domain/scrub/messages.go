package scrub

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple quarantinedCopy
//msgp:limit arrays:65536 maps:16

// quarantinedCopy is a blob.Address.
type quarantinedCopy struct {
	Partition ring.PartitionID
	Name      blob.Name
	Extent    uint32
	Fragment  uint8
}
