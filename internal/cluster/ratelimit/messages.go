package ratelimit

import (
	"time"

	"ringstore/internal/cluster/catalog"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple limitKey reserveRequest reserveReply

// limitKey names one token bucket.
type limitKey struct {
	Tenant catalog.TenantID
	// Bucket is 0 for a limit of Tenant.
	Bucket                  catalog.BucketID
	IsUnsigned, IsBandwidth bool
}

// reserveRequest takes tokens. Amount is the time in which the limit yields them, so a node needs no catalog entry.
type reserveRequest struct {
	Key    limitKey
	Amount time.Duration
}

// reserveReply has the time after which the tokens may be used. If IsRefused is set, none were taken.
type reserveReply struct {
	Delay     time.Duration
	IsRefused bool
}
