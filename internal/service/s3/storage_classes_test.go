package s3

import (
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestColdStorageClasses(t *testing.T) {
	options := devcluster.Options{NodeCount: ring.Cold.MinListLength(), PartitionCount: 4, AreDaemonsStopped: true}
	cluster := devclustertest.Start(t, options)
	f := &fixture{T: t, cluster: cluster, dependencies: connectGateway(t, cluster), bucket: "classes"}
	f.startServer(ServerOptions{})
	f = f.withNewTenant("owner")
	f.send("PUT", "", "").expect("200")

	f.send("PUT", "/key", "contents", storageClassHeader+": GLACIER_IR").expect("200")
	f.send("GET", "/key", "").expect("200", "contents").expectHeader(storageClassHeader, "GLACIER_IR")
	f.send("GET", "/key?attributes", "", "x-amz-object-attributes: StorageClass").expect("200", "<StorageClass>GLACIER_IR<")
	f.send("GET", "", "").expect("200", "<StorageClass>GLACIER_IR<")
	f.send("POST", "/key?uploads", "", storageClassHeader+": ONEZONE_IA").expect("200")
	f.send("GET", "?uploads", "").expect("200", "<StorageClass>ONEZONE_IA<")

	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	f.send("PUT", "/key", "", storageClassHeader+": STANDARD", copySourceHeader+": classes/key").expect("200")
	f.send("GET", "/key", "").expect("200", "contents").expectHeader(storageClassHeader, "")
	f.send("GET", "?versions", "").expect("200", "<StorageClass>STANDARD<", "<StorageClass>GLACIER_IR<")
	f.send("PUT", "/key", "", copySourceHeader+": classes/key").expect("400 InvalidRequest")
	f.send("PUT", "/key", "", storageClassHeader+": STANDARD_IA", copySourceHeader+": classes/key").expect("200")
	f.send("PUT", "/key", "", copySourceHeader+": classes/key").expect("200")
	f.send("GET", "/key", "").expect("200", "contents").expectHeader(storageClassHeader, "")
	checkTransitionSyntax(f)
	checkColdCreationAtRinglessGateway(f.withBucket("cold-bucket"))
}

func checkColdCreationAtRinglessGateway(f *fixture) {
	const document = "<CreateBucketConfiguration><LocationConstraint>cold</LocationConstraint></CreateBucketConfiguration>"
	ringless := *f.dependencies.Catalog.Current()
	ringless.Rings[ring.Cold] = nil
	disconnected := f.withStaleGateway()
	disconnected.dependencies.Catalog.(*staleCatalog).cached.Store(&ringless)
	disconnected.send("PUT", "", document).expect("503 ServiceUnavailable")

	lagging := &frozenCatalog{Catalog: f.dependencies.Catalog}
	lagging.frozen.Store(&ringless)
	f.dependencies.Catalog = lagging
	f.startServer(ServerOptions{})
	f.send("PUT", "", document).expect("200")
	f.send("HEAD", "", "").expect("200").expectHeader("x-ringstore-storage-policy", "cold")
}

func checkTransitionSyntax(f *fixture) {
	const class = "<StorageClass>STANDARD_IA</StorageClass>"
	const afterTwoDays = "<Transition><Days>2</Days>" + class + "</Transition>"
	for _, testCase := range []struct{ actions, expected string }{
		{"<Transition><Days>0</Days>" + class + "</Transition>", "200"},
		{"<Transition><Date>2020-01-01T00:00:00.000Z</Date>" + class + "</Transition>", "200"},
		{"<NoncurrentVersionTransition><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions>" + class +
			"</NoncurrentVersionTransition>", "200"},
		{"<Transition>" + class + "</Transition>", "400 MalformedXML"},
		{"<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>", "400 InvalidStorageClass"},
		{"<Transition><Days>-1</Days>" + class + "</Transition>", "400 InvalidArgument"},
		{"<Transition><Date>2020-01-01T01:00:00Z</Date>" + class + "</Transition>", "400 InvalidArgument"},
		{afterTwoDays + afterTwoDays, "400 InvalidArgument"},
		{"<Expiration><Days>2</Days></Expiration>" + afterTwoDays, "400 InvalidArgument"},
	} {
		document := "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>" + testCase.actions + "</Rule></LifecycleConfiguration>"
		f.send("PUT", "?lifecycle", document).expect(testCase.expected)
		if testCase.expected == "200" {
			f.send("GET", "?lifecycle", "").expect("200", testCase.actions)
		}
	}
}
