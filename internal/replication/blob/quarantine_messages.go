package blob

import "ringstore/internal/cluster/ring"

//go:generate go tool msgp -file quarantine_messages.go -io=false -tests=false -unexported
//msgp:vartuple quarantinedCopy
//msgp:limit arrays:65536 maps:16

// quarantinedCopy is the stored form of an Address.
type quarantinedCopy struct {
	Partition ring.PartitionID
	Name      Name
	Extent    uint32
	Fragment  uint8
}
