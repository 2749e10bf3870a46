package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

// drawCallDelay returns the latency of a no-op call between 240 machines: log-normal, with a median of 4.4 ms and a p99 of 32 ms.
func drawCallDelay(world *sim.World) time.Duration {
	return time.Duration(4.4 * float64(time.Millisecond) * math.Exp(0.853*world.Random.NormFloat64()))
}

// callDelayProfile holds the measurements of the runs of one benchmark.
type callDelayProfile struct {
	*latencyProfile
	// callCounts holds the number of calls between processes for each method.
	callCounts map[string]int
}

// BenchmarkCallDelays reports the latencies of the archive's mix in virtual time, with drawCallDelay on each S3 request and each call.
func BenchmarkCallDelays(b *testing.B) {
	simtest.RedirectLog()
	profile := callDelayProfile{newLatencyProfile(), map[string]int{}}
	for seed := uint64(1); b.Loop(); seed++ {
		// 30% of the operations are cold.
		profile.measurePolicy(b, seed, ring.Hot, 14*time.Second)
		profile.measurePolicy(b, seed, ring.Cold, 6*time.Second)
	}
	for name := range profile.latencies {
		b.ReportMetric(profile.getPercentile(name, 99).Seconds()*1000, name+"-p99-ms")
	}
	operationCount, callCount, text := float64(len(profile.latencies["all"])), 0, "calls per operation:"
	for _, method := range slices.Sorted(maps.Keys(profile.callCounts)) {
		callCount += profile.callCounts[method]
		text += fmt.Sprintf(" %s=%.3f", method, float64(profile.callCounts[method])/operationCount)
	}
	b.ReportMetric(float64(callCount)/operationCount, "calls/operation")
	b.ReportMetric(0, "ns/op")
	b.Log(text)
}

// measurePolicy runs an open loop of 90 GETs to 25 PUTs on uniform keys, on 20 nodes with default settings.
// objectSize is within clusterOptions.getStreamingThreshold, because a streamed upload takes one more round trip.
func (p callDelayProfile) measurePolicy(b *testing.B, seed uint64, policy ring.Policy, duration time.Duration) {
	const nodeCount, gatewayCount, keyCount, objectSize = 20, 8, 2000, 2048
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, clusterOptions{
		policy: policy, spareNodeCount: nodeCount - policy.MinListLength(), partitionCount: 128, timeScale: time.Second, splitThreshold: 10_000,
		plainCopyBytes: 16 << 20,
	})
	bucket, isMeasuring, pendingCount := c.createBucket(plainBucket, nil), false, 0
	makeKey := func(index int) catalog.Key { return catalog.MakeObjectKey(bucket, fmt.Sprint(index)) }
	loader := c.startGateway(func(*gateway) {})
	loader.runTask(func() {
		for index := range keyCount {
			loader.putObject(makeKey(index), objectSize, object.PutInput{})
		}
	})
	c.network.MaxDelay = 0
	c.network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from == to {
			return 0, false
		}
		if isMeasuring {
			p.callCounts[method.Name]++
		}
		return drawCallDelay(world), false
	}
	runOperation := func(g *gateway) {
		key, name, isMeasured, startedAt := makeKey(world.Random.IntN(keyCount)), "get", isMeasuring, world.Now()
		if isMeasured {
			pendingCount++
		}
		g.Sleep(drawCallDelay(world))
		var code object.Code
		if world.Random.IntN(90+25) < 90 {
			code = g.getObject(key, "", 0).code
		} else {
			name, code = "put", g.putObject(key, objectSize, object.PutInput{}).code
		}
		if code != "" {
			p.errorCount++
		}
		if isMeasured {
			pendingCount--
			for _, series := range []string{"all", fmt.Sprint(policy, "-", name)} {
				p.latencies[series] = append(p.latencies[series], world.Now().Sub(startedAt))
			}
		}
	}
	for range gatewayCount {
		c.startGateway(func(g *gateway) {
			for {
				g.Sleep(world.DrawDuration(2 * arrivalInterval))
				g.Go(func() { runOperation(g) })
			}
		})
	}
	world.RunFor(5 * time.Second)
	isMeasuring = true
	world.RunFor(duration)
	isMeasuring = false
	world.RunUntil(time.Minute, func() bool { return pendingCount == 0 })
	if p.errorCount+pendingCount > 0 || c.violation != nil {
		b.Fatalf("policy=%v error_count=%d pending_count=%d violation=%v", policy, p.errorCount, pendingCount, c.violation)
	}
}
