package node

import (
	"testing"

	"ringstore/internal/cluster/config"
)

func TestDefaultMemorySizesFollowTheLimit(t *testing.T) {
	type sizes struct{ index, buffered, cache int64 }
	for name, c := range map[string]struct {
		limit                memoryLimit
		configured, expected sizes
	}{
		"no limit":    {expected: sizes{index: 1 << 30, buffered: 2 << 30, cache: 256 << 20}},
		"large limit": {limit: 64 << 30, expected: sizes{index: 1 << 30, buffered: 2 << 30, cache: 256 << 20}},
		"small limit": {limit: 768 << 20, expected: sizes{index: 256 << 20, buffered: 192 << 20, cache: 48 << 20}},
		"configured": {
			limit: 768 << 20, configured: sizes{index: 2 << 30, buffered: 3 << 30, cache: -1},
			expected: sizes{index: 2 << 30, buffered: 3 << 30, cache: -1},
		},
	} {
		settings := config.Node{IndexMemoryBytes: c.configured.index}
		settings.MaxBufferedBytes, settings.ReadCacheBytes = int(c.configured.buffered), int(c.configured.cache)
		c.limit.fitNode(&settings)
		actual := sizes{index: settings.IndexMemoryBytes, buffered: int64(settings.MaxBufferedBytes), cache: int64(settings.ReadCacheBytes)}
		if actual != c.expected {
			t.Errorf("%s: sizes=%+v, expected %+v", name, actual, c.expected)
		}
	}
}
