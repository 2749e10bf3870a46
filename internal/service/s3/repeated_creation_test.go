package s3

func testRepeatedBucketCreation(f *fixture) {
	disconnected := *f
	disconnected.dependencies.Controller = unreachableController{}
	disconnected.startServer(ServerOptions{})
	disconnected.send("PUT", "", "").expect("200")
	disconnected.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("409 BucketAlreadyOwnedByYou")

	delayed, stale := &laggingCatalog{Catalog: f.dependencies.Catalog}, *f
	delayed.first.Store(f.dependencies.Catalog.Current())
	stale.dependencies.Catalog = delayed
	stale.startServer(ServerOptions{})
	f.send("DELETE", "", "").expect("204")
	stale.send("PUT", "", "").expect("200")
	f.send("HEAD", "", "").expect("200")
}
