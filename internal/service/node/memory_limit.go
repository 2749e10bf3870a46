package node

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"ringstore/internal/cluster/config"
	"ringstore/internal/replication/blob"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/storage"
)

// memoryLimit is the number of bytes that the cgroup of the process may use, or 0 without a limit.
type memoryLimit int64

// applyMemoryLimit makes the garbage collector keep the process below the limit of its cgroup, unless GOMEMLIMIT is set.
func applyMemoryLimit() memoryLimit {
	byteCount, err := memlimit.FromCgroup()
	if err != nil {
		if !errors.Is(err, memlimit.ErrNoLimit) {
			slog.Debug("the memory limit of the cgroup is unknown", "error", err)
		}
		return 0
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(byteCount / 10 * 9))
	}
	slog.Info("the default memory sizes follow the limit of the cgroup", "limit_bytes", byteCount)
	return memoryLimit(byteCount)
}

// limitDefault returns defaultBytes, or the part 1/divisor of l if that is less.
func (l memoryLimit) limitDefault(defaultBytes, divisor int64) int64 {
	if l == 0 {
		return defaultBytes
	}
	return min(defaultBytes, int64(l)/divisor)
}

// fitGateway sets the sizes that settings leaves open.
func (l memoryLimit) fitGateway(settings *config.S3) {
	settings.MaxBufferedBytes = cmp.Or(settings.MaxBufferedBytes, int(l.limitDefault(admission.DefaultMaxBufferedBytes, 4)))
	settings.ReadCacheBytes = cmp.Or(settings.ReadCacheBytes, int(l.limitDefault(blob.DefaultReadCacheBytes, 16)))
}

// fitNode sets the sizes that settings leaves open. Together they take about two thirds of l, at most.
func (l memoryLimit) fitNode(settings *config.Node) {
	l.fitGateway(&settings.S3)
	settings.IndexMemoryBytes = cmp.Or(settings.IndexMemoryBytes, l.limitDefault(storage.DefaultMemoryBytes, 3))
}
