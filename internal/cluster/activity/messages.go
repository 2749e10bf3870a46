package activity

import "ringstore/internal/cluster/ring"

//go:generate go tool msgp -file messages.go -io=false -tests=false
//msgp:limit arrays:1048576 maps:64
//msgp:vartuple Traffic Report

// The classes of S3 operations, which index Traffic.Latencies.
const (
	ClassRead = iota
	ClassWrite
	ClassDelete
	ClassList
	ClassOther
	ClassCount
)

// bucketCount includes the bucket without an upper bound.
const bucketCount = 21

// Histogram counts the requests in each interval of LatencyBounds, and then those above the last bound.
type Histogram [bucketCount]uint64

// Traffic counts finished S3 requests.
type Traffic struct {
	Latencies        [ClassCount]Histogram
	ServerErrorCount uint64
	ReceivedBytes    uint64
	SentBytes        uint64
}

// Report is the activity of one node.
type Report struct {
	// ProcessID is random. Traffic never falls between two reports with the same ProcessID.
	ProcessID uint64
	// Traffic includes what gateway processes have forwarded to the node.
	Traffic Traffic
	// Repairing holds the partitions that the node's daemon is scanning, or in which it has found
	// degraded objects. Lost holds those in which it has found lost objects.
	Repairing []ring.PartitionID
	Lost      []ring.PartitionID
}
