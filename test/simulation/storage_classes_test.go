package simulation

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
)

func TestStorageClassSimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 24, runStorageClassSimulation, strings.Fields(`
		anchor.referenced anchor.released object.transition object.paging operation.copy operation.complete put.streamed put.multi_extent
		ring.move repair.lost_copy fault.pause_for_days fault.pause_node encryption.cluster_key removal.expired_version`)...)
}

func TestStorageClassSimulationReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 2, runStorageClassSimulation)
}

// runStorageClassSimulation has hot buckets whose versions are written in, or moved to, the cold classes. Only its gateways have keys.
func runStorageClassSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.policy, options.hasColdClasses = ring.Hot, true
	c := newCluster(world, options)
	if seed%3 == 2 {
		c.enableEncryption()
	}
	return runFaults(c, seed%8)
}

// getWidestPolicy returns the policy with the longest lists among those that store data.
func (o *clusterOptions) getWidestPolicy() ring.Policy {
	if o.hasColdClasses {
		return ring.Cold
	}
	return o.policy
}

// drawAttributes draws nothing in a run without cold classes.
func (c *cluster) drawAttributes() (attributes object.Attributes) {
	if c.options.hasColdClasses {
		attributes.StorageClass = sim.DrawElement(c.world, lifecycle.Standard, lifecycle.Standard, lifecycle.StandardIA)
	}
	return attributes
}

// listTransitionRules returns rules for versions of every size.
func (c *cluster) listTransitionRules() []lifecycle.Rule {
	if !c.options.hasColdClasses {
		return nil
	}
	return []lifecycle.Rule{{
		ID: "transition", IsEnabled: true, Filter: lifecycle.Filter{SizeGreaterThan: new(int64(0))},
		Transitions:           []lifecycle.Transition{{Class: lifecycle.StandardIA}, {Class: lifecycle.GlacierIR, Days: 2}},
		NoncurrentTransitions: []lifecycle.Transition{{Class: lifecycle.GlacierIR, Days: 1}},
	}}
}

// checkAnchors requires a live anchor for each anchored blob that the object key k references.
func (o *diskOracle) checkAnchors(k *storedKey) {
	for _, b := range k.anchored {
		switch {
		case o.isBucketFinished(k.key):
		case b.isReferenced && !b.owner.chosen.IsLive():
			o.reportViolation("a referenced blob has no anchor: %v", b)
		case b.isReferenced:
			o.Counts["anchor.referenced"]++
			o.checkCopyCount(b)
		case b.wasReferenced && !b.owner.chosen.IsLive():
			o.Counts["anchor.released"]++
		}
	}
}

func (c *cluster) checkTransitionsAreFinished() error {
	for _, k := range c.disks.keyList {
		if !c.options.hasColdClasses || k.key.Kind() != catalog.KindObject || !k.chosen.IsLive() ||
			!object.HasLifecycle(c.getMap().FindBucket(k.key.Bucket())) {
			continue
		}
		summary := testutil.MustSucceed(object.Summarize(k.chosen.State))
		current := cmp.Or(summary.Current, &object.CurrentVersion{StorageClass: lifecycle.GlacierIR})
		if current.StorageClass != lifecycle.GlacierIR || summary.ColdClassByteCount != current.Size+summary.Hidden.NoncurrentByteCount {
			return fmt.Errorf("unfinished transition: key=%v current=%+v summary=%+v", k.key, current, summary)
		}
	}
	return nil
}
