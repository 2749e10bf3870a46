package versiontable

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// Fingerprint is a hash of a key. Each Pool has its own hash function.
type Fingerprint uint32

// Options configures the tables of one device.
type Options struct {
	// MaxBytes bounds the memory of the complete tables. Zero is unlimited.
	MaxBytes int64
	// IgnoredBitCount shortens the fingerprints. Simulations force collisions with it.
	IgnoredBitCount int
	// ScanPageSize is the number of records that a scan reads between two pauses, and MinScanPause the shortest pause.
	// Simulations interleave scans and commits with them.
	ScanPageSize int
	MinScanPause time.Duration
}

// defaultScanPageSize records take about 2 ms.
const defaultScanPageSize = 2048

// Pool holds the memory limit and the hash function that the tables of one device share.
type Pool struct {
	options                    Options
	seed                       uint64
	usedBytes, incompleteCount atomic.Int64
}

// NewPool returns a Pool whose hash function depends on seed.
func NewPool(options Options, seed uint64) *Pool {
	options.MaxBytes, options.ScanPageSize = cmp.Or(options.MaxBytes, math.MaxInt64), cmp.Or(options.ScanPageSize, defaultScanPageSize)
	return &Pool{options: options, seed: seed}
}

// Options returns the options with their defaults.
func (p *Pool) Options() Options { return p.options }

// ComputeFingerprint returns the Fingerprint of key.
func (p *Pool) ComputeFingerprint(key string) Fingerprint {
	return Fingerprint(xxh3.HashStringSeed(key, p.seed)) >> p.options.IgnoredBitCount
}

// UsedBytes returns the memory of the complete tables.
func (p *Pool) UsedBytes() int64 { return p.usedBytes.Load() }

// FreeBytes returns the memory that further entries may take.
func (p *Pool) FreeBytes() int64 { return p.options.MaxBytes - p.usedBytes.Load() }

// IncompleteCount returns the number of tables that are not complete.
func (p *Pool) IncompleteCount() int { return int(p.incompleteCount.Load()) }
