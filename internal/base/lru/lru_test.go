package lru

import (
	"slices"
	"testing"
)

func TestCacheEvictsLeastRecentlyUsedBytes(t *testing.T) {
	var evicted []string
	cache := New[int](10, func(value string) { evicted = append(evicted, value) })
	cache.Add(1, "replaced", 4)
	cache.Add(1, "first", 4)
	cache.Add(2, "second", 4)
	if value := cache.FindOrAdd(1, "ignored", 4); value != "first" {
		t.Errorf("FindOrAdd = %q, expected the stored value", value)
	}
	cache.Add(3, "third", 4)
	cache.Add(4, "too large", 11)
	if expected := []string{"replaced", "second", "first", "third", "too large"}; !slices.Equal(evicted, expected) || cache.Size() != 0 {
		t.Errorf("evicted=%q size=%d, expected %q and 0", evicted, cache.Size(), expected)
	}
}
