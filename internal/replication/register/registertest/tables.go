package registertest

import (
	"math/rand/v2"
	"time"

	"ringstore/internal/replication/register/versiontable"
)

// SelectTableOptions returns, for most seeds, fingerprints that collide, scans that overlap commits, or a memory limit that
// discards tables.
func SelectTableOptions(seed uint64) versiontable.Options {
	random := rand.New(rand.NewPCG(seed, 0))
	return versiontable.Options{
		IgnoredBitCount: []int{0, 0, 28, 30, 31, 32}[random.IntN(6)],
		MaxBytes:        []int64{0, 0, 0, 0, 400, 4000}[random.IntN(6)],
		ScanPageSize:    []int{0, 1, 2}[random.IntN(3)],
		MinScanPause:    []time.Duration{0, time.Millisecond, 100 * time.Millisecond}[random.IntN(3)],
	}
}
