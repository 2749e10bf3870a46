package object

import "ringstore/internal/cluster/catalog"

// HasLifecycle reports whether bucket has a lifecycle configuration.
func HasLifecycle(bucket *catalog.Bucket) bool {
	return bucket.Configurations[LifecycleDocument] != nil
}
