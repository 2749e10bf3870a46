package s3

import "ringstore/internal/cluster/catalog"

// unsettledCatalog is a catalog in which the first barrier has not finished.
type unsettledCatalog struct{ Catalog }

func (c unsettledCatalog) Current() *catalog.Map {
	m := *c.Catalog.Current()
	m.BarrierRevision = 0
	return &m
}

func checkReadCancelsDeletionWithoutBarrier(source, destination *fixture, startDeletion func() catalog.Revision) {
	for _, f := range []*fixture{source, destination} {
		f.dependencies.Catalog = unsettledCatalog{f.dependencies.Catalog}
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
