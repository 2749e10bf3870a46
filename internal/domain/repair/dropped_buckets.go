package repair

import (
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// makeDroppedObjects builds each Service at its first use, because few clusters have a dropped bucket.
func makeDroppedObjects(environment catalog.Environment) (services [ring.PolicyCount]func() *object.Service) {
	for policy := range services {
		assumed := environment
		assumed.Maps = &catalog.DroppedBucketSource{Source: environment.Maps, Policy: ring.Policy(policy)}
		services[policy] = sync.OnceValue(func() *object.Service {
			blobs := blob.NewClient(assumed)
			return object.NewService(assumed, register.NewClient(assumed, blobs), blobs)
		})
	}
	return services
}

// selectObjects returns the Service that can read the pages, manifests and parts of key. The object of an anchor is hot.
func (i *Inspector) selectObjects(key catalog.Key) *object.Service {
	switch {
	case !i.environment.Maps.Current().IsBucketDropped(key.Bucket()):
		return i.objects
	case key.Kind() == catalog.KindAnchor:
		return i.droppedObjects[ring.Hot]()
	}
	return i.droppedObjects[i.policy]()
}
