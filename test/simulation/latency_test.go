package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// The tests of this file measure protocol waits on the virtual clock, on which computation takes no time.

const (
	latencyGatewayCount = 2
	latencyKeyCount     = 200
	// arrivalInterval is the mean time between two requests of one gateway.
	arrivalInterval = 4 * time.Millisecond
)

// latencyProfile holds the results of the operations that started within one phase.
type latencyProfile struct {
	latencies  map[string][]time.Duration
	errorCount int
	// faultyRequestCounts holds the number of requests of each method to the faulty node.
	faultyRequestCounts map[string]int
}

func (p *latencyProfile) getPercentile(name string, percent float64) time.Duration {
	sorted := slices.Sorted(slices.Values(p.latencies[name]))
	return sorted[int(float64(len(sorted)-1)*percent/100)]
}

func (p *latencyProfile) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(p.latencies)) {
		fmt.Fprintf(&text, "%s", name)
		for _, percent := range []float64{50, 99, 100} {
			fmt.Fprintf(&text, " %.1f", p.getPercentile(name, percent).Seconds()*1000)
		}
		text.WriteString(", ")
	}
	return fmt.Sprintf("p50, p99 and maximum in ms: %serror_count=%d", text.String(), p.errorCount)
}

// latencyRun is an open loop of GET, PUT and LIST on 14 nodes with default settings.
type latencyRun struct {
	*cluster
	bucket catalog.BucketID
	// faulty is the coordinator of the bucket's listing shard.
	faulty  *host
	profile *latencyProfile
	// shardPrimaries holds the nodes that have taken part in a handover of that shard.
	shardPrimaries map[rpc.Peer]bool
}

func startLatencyRun(t *testing.T, policy ring.Policy) *latencyRun {
	return startLatencyRunWithOptions(t, clusterOptions{policy: policy, partitionCount: 16})
}

func startLatencyRunWithOptions(t *testing.T, options clusterOptions) *latencyRun {
	simtest.RedirectLog()
	world := sim.NewWorld(1)
	t.Cleanup(world.Close)
	options.spareNodeCount, options.timeScale, options.splitThreshold = 14-options.policy.MinListLength(), time.Second, 10_000
	r := &latencyRun{cluster: newCluster(world, options)}
	r.bucket, r.profile = r.createBucket(plainBucket, nil), newLatencyProfile()
	r.shardPrimaries = map[rpc.Peer]bool{}
	r.network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "listing.handover" {
			r.shardPrimaries[from], r.shardPrimaries[to] = true, true
		}
		if method.Name == "listing.scan" && r.faulty == nil {
			r.faulty = r.hosts[to.ID-1]
		}
		if r.faulty != nil && to == rpc.NodePeer(r.faulty.id) {
			r.profile.faultyRequestCounts[method.Name]++
		}
		return 0, false
	}
	for range latencyGatewayCount {
		r.startGateway(func(g *gateway) {
			for {
				g.Sleep(world.DrawDuration(2 * arrivalInterval))
				g.Go(func() { r.runOperation(g) })
			}
		})
	}
	r.measurePhase(2 * time.Second)
	return r
}

func newLatencyProfile() *latencyProfile {
	return &latencyProfile{latencies: map[string][]time.Duration{}, faultyRequestCounts: map[string]int{}}
}

func (r *latencyRun) runOperation(g *gateway) {
	profile, startedAt := r.profile, r.world.Now()
	key := catalog.MakeObjectKey(r.bucket, fmt.Sprint(r.world.Random.IntN(latencyKeyCount)))
	name := sim.DrawElement(r.world, "get", "get", "get", "get", "put", "put", "put", "list")
	// An operation that never returns keeps this value.
	index := len(profile.latencies[name])
	profile.latencies[name] = append(profile.latencies[name], time.Hour)
	var hasFailed bool
	switch name {
	case "get":
		code := g.getObject(key, "", 0).code
		hasFailed = code != "" && code != object.CodeNoSuchKey
	case "put":
		hasFailed = g.putObject(key, 200, object.PutInput{}).code != ""
	default:
		_, err := g.listObjects(r.bucket, 1000)
		hasFailed = err != nil
	}
	profile.latencies[name][index] = r.world.Now().Sub(startedAt)
	if hasFailed {
		profile.errorCount++
	}
}

func (r *latencyRun) measurePhase(duration time.Duration) *latencyProfile {
	profile := newLatencyProfile()
	r.profile = profile
	r.world.RunFor(duration)
	return profile
}

// cutLinks loses the messages to the faulty node, or those from it.
func (r *latencyRun) cutLinks(isInbound bool) {
	var peers []rpc.Peer
	for _, h := range r.hosts {
		peers = append(peers, rpc.NodePeer(h.id), rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(h.id)})
	}
	for id := range r.gatewayCount {
		peers = append(peers, rpc.Peer{Role: rpc.RoleGateway, ID: id + 1})
	}
	for _, from := range peers {
		to := rpc.NodePeer(r.faulty.id)
		if !isInbound {
			from, to = to, from
		}
		r.network.SetLinkCut(from, to, true)
	}
}

func TestFaultOfOneNodeCausesNoLastingWait(t *testing.T) {
	t.Parallel()
	// maxIncrease is two round trips, and far below a hedge delay.
	const maxIncrease, maxOnsetLatency = 2 * time.Millisecond, 600 * time.Millisecond
	const handoverTimeout = 5 * time.Second
	clientMethods := strings.Fields(
		"register.probe register.update register.accept register.status blob.put blob.read listing.feed listing.scan",
	)
	for _, test := range []struct {
		name        string
		injectFault func(*latencyRun)
		// absentMethods are those that the faulty node no longer receives.
		absentMethods []string
		// isSilent means that pages wait handoverTimeout for the updates that the faulty node has acknowledged.
		isSilent bool
	}{
		{name: "pause", injectFault: func(r *latencyRun) { r.faulty.node.Pause() }, absentMethods: clientMethods, isSilent: true},
		{name: "slow_disk", injectFault: func(r *latencyRun) { r.faulty.store.SetCommitDelay(100 * time.Millisecond) }},
		{
			name: "hung_disk", injectFault: func(r *latencyRun) { r.faulty.store.SetCommitDelay(time.Hour) },
			absentMethods: []string{"register.update", "listing.feed", "listing.scan"},
		},
		{name: "inbound_cut", injectFault: func(r *latencyRun) { r.cutLinks(true) }, isSilent: true},
		{name: "outbound_cut", injectFault: func(r *latencyRun) { r.cutLinks(false) }, isSilent: true},
	} {
		for _, policy := range []ring.Policy{ring.Hot, ring.Cold} {
			t.Run(fmt.Sprint(test.name, "_", policy), func(t *testing.T) {
				t.Parallel()
				r := startLatencyRun(t, policy)
				healthy := r.measurePhase(2 * time.Second)
				test.injectFault(r)
				onset, impaired := r.measurePhase(2*time.Second), r.measurePhase(2*time.Second)
				handover, afterHandover := newLatencyProfile(), newLatencyProfile()
				if test.isSilent {
					handover, afterHandover = r.measurePhase(handoverTimeout-2*time.Second), r.measurePhase(2*time.Second)
				}
				r.measurePhase(maxOnsetLatency)
				t.Logf("healthy: %v\nonset: %v\nimpaired: %v", healthy, onset, impaired)
				errorCount := healthy.errorCount + onset.errorCount + impaired.errorCount + handover.errorCount + afterHandover.errorCount
				if errorCount > 0 || r.violation != nil {
					t.Errorf("error_count=%d violation=%v", errorCount, r.violation)
				}
				for name := range healthy.latencies {
					impaired, maxOnsetLatency, onsetLatency := impaired, maxOnsetLatency, onset.getPercentile(name, 100)
					if test.isSilent && name == "list" {
						testutil.ExpectFailure(t, "listings wait for the handover of a silent node", onsetLatency > maxOnsetLatency)
						// The timeout runs once from the fault, and not for each page.
						onsetLatency = max(onsetLatency, 2*time.Second+impaired.getPercentile(name, 100),
							4*time.Second+handover.getPercentile(name, 100))
						impaired, maxOnsetLatency = afterHandover, maxOnsetLatency+handoverTimeout
					}
					if latency, limit := impaired.getPercentile(name, 95), healthy.getPercentile(name, 95)+maxIncrease; latency > limit {
						t.Errorf("operation=%s has p95=%v, expected at most %v", name, latency, limit)
					}
					if onsetLatency > maxOnsetLatency {
						t.Errorf("operation=%s took latency=%v after the fault, expected at most %v", name, onsetLatency, maxOnsetLatency)
					}
				}
				for _, method := range test.absentMethods {
					if count := impaired.faultyRequestCounts[method]; count > 0 {
						t.Errorf("the faulty node received request_count=%d of method=%s", count, method)
					}
				}
			})
		}
	}
}

func TestKilledAndPausedNodesKeepTailLatency(t *testing.T) {
	t.Parallel()
	const maxLatency, maxRatio = 600 * time.Millisecond, 1.5
	for _, policy := range []ring.Policy{ring.Hot, ring.Cold} {
		t.Run(fmt.Sprint(policy), func(t *testing.T) {
			t.Parallel()
			r := startLatencyRun(t, policy)
			healthy := r.measurePhase(2 * time.Second)
			r.faulty.killProcesses()
			// A paused primary of the shard may hold acknowledged updates, for which pages wait by design.
			r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return !r.shardPrimaries[rpc.NodePeer(h.id)] })].node.Pause()
			impaired := r.measurePhase(16 * time.Second)
			r.measurePhase(maxLatency)
			t.Logf("healthy: %v\nimpaired: %v", healthy, impaired)
			if impaired.errorCount > 0 || r.violation != nil {
				t.Errorf("error_count=%d violation=%v", impaired.errorCount, r.violation)
			}
			for name := range healthy.latencies {
				p99, limit := impaired.getPercentile(name, 99), time.Duration(maxRatio*float64(healthy.getPercentile(name, 99)))
				if maximum := impaired.getPercentile(name, 100); p99 > limit || maximum > maxLatency {
					t.Errorf("operation=%s has p99=%v maximum=%v, expected at most %v and %v", name, p99, maximum, limit, maxLatency)
				}
			}
		})
	}
}
