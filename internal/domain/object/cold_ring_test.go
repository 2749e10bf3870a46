package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// ringlessSource has missed the revision that created the cold ring, until it requests that from a node.
type ringlessSource struct {
	catalog.Source
	hasRing, canFetch bool
}

func (s *ringlessSource) Current() *catalog.Map {
	m := *s.Source.Current()
	if !s.hasRing {
		m.Rings[ring.Cold], m.Revision = nil, m.Revision-1
	}
	return &m
}

func (s *ringlessSource) RequestRevision(_ catalog.Revision, holder rpc.Peer) {
	s.hasRing = s.hasRing || s.canFetch && holder.Role == rpc.RoleNode
}

// replaceWithRinglessGateway follows a revision that restricts no request.
func (f *fixture) replaceWithRinglessGateway(canFetch bool) {
	f.cluster.Publisher.Publish(catalogtest.Apply(f.cluster.Map(), catalog.Delta{}))
	f.runtime.Sleep(10 * f.cluster.Publisher.MaxDelay)
	environment, _ := sim.NewEnvironment(f.runtime.(*sim.Process), f.cluster.Network, f.cluster.Publisher, rpc.Peer{Role: rpc.RoleGateway}, nil)
	environment.Maps = &ringlessSource{Source: environment.Maps, canFetch: canFetch}
	blobs := blob.NewClient(environment)
	f.gateway = NewService(environment, register.NewClient(environment, blobs), blobs)
}

func TestGatewayWithoutTheColdRingResolvesNoColdClassAsStandard(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.replaceWithRinglessGateway(false)
		_, err := f.gateway.DiscoverStorageClass(f.target, "STANDARD")
		checkCode(t, err, "")
		_, err = f.gateway.DiscoverStorageClass(f.target, "GLACIER_IR")
		checkCode(t, err, CodeSlowDown)

		f.replaceWithRinglessGateway(true)
		if class, err := f.gateway.DiscoverStorageClass(f.target, "GLACIER_IR"); class != lifecycle.GlacierIR || err != nil {
			t.Errorf("class=%v error=%v, expected %v", class, err, lifecycle.GlacierIR)
		}
	})
}

func TestPartsOfAColdClassFetchTheColdRing(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		upload, err := f.gateway.CreateUpload(CreateUploadInput{Target: f.target, Attributes: Attributes{StorageClass: lifecycle.GlacierIR}})
		checkCode(t, err, "")
		data := f.makeData(100_000)
		f.replaceWithRinglessGateway(true)
		part := f.uploadPart(upload.UploadID, 1, data)
		f.replaceWithRinglessGateway(true)
		_, err = f.completeUpload(upload.UploadID, part)
		checkCode(t, err, "")
		f.checkContents(GetInput{}, data)
	})
}
