package machine

import (
	"sync"

	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
)

const configurationCacheCapacity = 8 << 20

// ConfigurationCache relies on a catalog.Bucket being immutable: a change makes a new one.
type ConfigurationCache struct {
	initialization sync.Once
	entries        *lru.Cache[*catalog.Bucket, *Configuration]
}

var emptyConfiguration Configuration

func (c *ConfigurationCache) GetConfiguration(bucket *catalog.Bucket) (*Configuration, error) {
	if len(bucket.Configurations) == 0 {
		return &emptyConfiguration, nil
	}
	c.initialization.Do(func() { c.entries = lru.New[*catalog.Bucket, *Configuration](configurationCacheCapacity, nil) })
	if configuration, found := c.entries.Find(bucket); found {
		return configuration, nil
	}
	configuration, err := DecodeConfiguration(bucket)
	if err == nil {
		c.entries.Add(bucket, configuration, bucket.Msgsize()+lru.EntryOverhead)
	}
	return configuration, err
}
