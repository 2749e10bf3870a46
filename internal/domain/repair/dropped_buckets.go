package repair

import (
	"slices"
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

// omitBlobsOfFinishedBucket omits the blobs that the cleanup of a deleted or purged bucket has made unreadable before a restore dropped it.
// Such a bucket has left only uploads and trash. A key with a version shows that a restore has returned the bucket to its clients since.
func (i *Inspector) omitBlobsOfFinishedBucket(inspected *Object) {
	if !i.environment.Maps.Current().IsDroppedBucketFinished(inspected.Key.Bucket()) || !slices.ContainsFunc(inspected.Blobs, isRemoved) {
		return
	}
	if !i.selectObjects(inspected.Key).MayHaveVersions(inspected.Key.ObjectKey()) {
		inspected.omitBlobs(isRemoved)
	}
}

// isRemoved reports whether a blob is unreadable, and a primary that answers lacks its copy.
func isRemoved(status *blob.Status) bool {
	return !status.IsReadable() && slices.ContainsFunc(status.ListPrimariesWithoutCopy(), func(device ring.DeviceID) bool {
		return !slices.Contains(status.SilentDevices, device)
	})
}
