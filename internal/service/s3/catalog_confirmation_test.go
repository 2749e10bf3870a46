package s3

import (
	"errors"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// staleCatalog is the catalog of a gateway without controllers, and its empty records. It advances when a node refuses a read.
type staleCatalog struct {
	catalog.Source
	object.Records
	cached atomic.Pointer[catalog.Map]
	latest Catalog
}

func (c *staleCatalog) Current() *catalog.Map { return c.cached.Load() }

func (c *staleCatalog) HoldsCatalogLease() bool { return false }

func (c *staleCatalog) Sync() error { return errors.New("no controller is reachable") }

func (c *staleCatalog) Read(key catalog.Key, options register.ReadOptions) (result register.ReadResult, _ error) {
	latest := c.latest.Current()
	access, accessErr := options.Authorizer.Authorize(c.Current())
	placement, placementErr := latest.Locate(key)
	if rpc.GetCode(latest.CheckKey(catalog.Route{Partition: placement.Partition}, key, access)) == rpc.CodeStaleMap {
		c.cached.Store(latest)
	}
	return result, errors.Join(accessErr, placementErr)
}

// withStaleGateway returns a client of a gateway that misses all later changes.
func (f *fixture) withStaleGateway() *fixture {
	client, stale := *f, &staleCatalog{latest: f.dependencies.Catalog}
	stale.cached.Store(f.dependencies.Catalog.Current())
	client.dependencies.Catalog, client.dependencies.Objects = stale, object.NewService(catalog.Environment{Maps: stale}, stale, nil)
	client.startServer(ServerOptions{})
	return &client
}

func testRevocationAtStaleGateway(f *fixture) {
	user := f.withNewKey(catalog.AccessKey{})
	clients := map[string]*fixture{}
	for _, target := range []string{"", "?usage", f.bucket + "?acl", f.bucket + "?usage", f.bucket + "?location", f.bucket + "?versioning"} {
		clients[target] = user.withStaleGateway().withBucket("")
		clients[target].send("GET", target, "").expect("200")
	}
	f.administer(controlapi.AdminChange{RevokeAccessKey: user.key.ID})
	for target, client := range clients {
		client.send("GET", target, "").expect(revoked)
	}
}

func testPurgeCancelAtStaleGateway(f *fixture) {
	selector := &controlapi.PurgeSelector{Bucket: f.findBucketID()}
	f.administer(controlapi.AdminChange{OrderPurge: selector})
	f.send("GET", "/key", "").expect("404 NoSuchBucket")
	client := f.withStaleGateway()
	client.send("GET", "/key", "").expect("503 ServiceUnavailable")
	f.administer(controlapi.AdminChange{CancelPurge: selector})
	client.send("GET", "/key", "").expect("404 NoSuchKey")
}
