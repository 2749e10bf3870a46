package s3

import (
	"math"

	"ringstore/internal/cluster/catalog"
)

// barrierCatalog is a catalog whose BarrierRevision is revision.
type barrierCatalog struct {
	Catalog
	revision catalog.Revision
}

func (c barrierCatalog) Current() *catalog.Map {
	m := *c.Catalog.Current()
	m.BarrierRevision = c.revision
	return &m
}

func checkReadCancelsDeletionWithoutBarrier(source, destination *fixture, startDeletion func() catalog.Revision) {
	for _, f := range []*fixture{source, destination} {
		f.dependencies.Catalog = barrierCatalog{f.dependencies.Catalog, math.MaxInt64}
		f.startServer(ServerOptions{})
	}
	for _, sendRead := range []func() *reply{
		func() *reply { return source.send("GET", "/key", "") },
		func() *reply { return destination.send("PUT", "/copy", "", copySourceHeader+": "+source.bucket+"/key") },
	} {
		startDeletion()
		sendRead().expect("200")
		checkEqual(source, "bucket state", source.dependencies.Catalog.Current().FindBucketByName(source.bucket).State, catalog.BucketActive)
	}
}

func checkUnmigratedClusterAnswers503(f fixture) {
	f.dependencies.Catalog = barrierCatalog{f.dependencies.Catalog, 0}
	f.startServer(ServerOptions{})
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		f.send(method, "/key", "").expect("503 ServiceUnavailable", "migrated")
	}
}
