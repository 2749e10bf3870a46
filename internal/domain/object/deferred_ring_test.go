package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// deferringSource hides the cold ring until it is requested.
type deferringSource struct {
	catalog.Source
	isConnected, isRequested bool
}

func (s *deferringSource) Current() *catalog.Map {
	m := *s.Source.Current()
	if !s.isRequested {
		m.Rings[ring.Cold] = nil
	}
	return &m
}

func (s *deferringSource) RequestColdRing() error {
	if !s.isConnected {
		return rpc.Errorf(rpc.CodeUnavailable, "no controller leader is reachable")
	}
	s.isRequested = true
	return nil
}

func TestColdClassRequestsDeferredRing(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		source := &deferringSource{Source: f.gateway.maps}
		f.gateway.maps = source
		checkEqual(t, "class_without_controllers", f.gateway.ResolveStorageClass("GLACIER_IR"), lifecycle.Standard)
		source.isConnected = true
		f.gateway.ResolveStorageClass("STANDARD")
		checkEqual(t, "is_requested", source.isRequested, false)
		checkEqual(t, "class", f.gateway.ResolveStorageClass("GLACIER_IR"), lifecycle.GlacierIR)
	})
}

func TestTransitionRuleRequestsDeferredRing(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(200 << 10))
		source := &deferringSource{Source: f.node.maps}
		f.node.maps = source
		_, err := f.node.PlanTransitions(f.key, f.readRecord())
		checkEqual(t, "error_without_rule", err, nil)

		rule := lifecycle.Rule{ID: "archive", IsEnabled: true, Transitions: []lifecycle.Transition{{Class: lifecycle.GlacierIR}}}
		document := testutil.MustSucceed(EncodeLifecycle(&lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
		f.cluster.Publisher.Publish(catalogtest.UpdateBucket(f.cluster.Map(), catalogtest.HotBucket, func(bucket *catalog.Bucket) {
			bucket.Configurations = map[string][]byte{LifecycleDocument: document}
		}))
		f.runtime.Sleep(2 * lifecycleDay)
		// The error makes the scan repeat.
		_, err = f.node.PlanTransitions(f.key, f.readRecord())
		checkEqual(t, "code_without_controllers", rpc.GetCode(err), rpc.CodeUnavailable)
		source.isConnected = true
		checkEqual(t, "transition_count", len(testutil.MustSucceed(f.node.PlanTransitions(f.key, f.readRecord()))), 1)
	})
}
