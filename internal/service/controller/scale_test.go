package controller

import (
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureMilliseconds(run func()) float64 {
	startedAt := time.Now()
	run()
	return time.Since(startedAt).Seconds() * 1000
}

// BenchmarkScale runs 3 controllers, and a node and a daemon follower for each node, in one process.
// Run it with -benchtime=1x.
func BenchmarkScale(b *testing.B) {
	for _, size := range []struct{ nodeCount, runningCount, partitionCount, bucketCount int }{
		{240, 240, 1 << 16, 100_000},
		{1000, 1000, 1 << 14, 1000},
		// The rings of 2,000 followers would not fit into one machine's memory.
		{1000, 8, 1 << 20, 1000},
	} {
		b.Run(fmt.Sprintf("nodes=%d/partitions=%d/buckets=%d", size.nodeCount, size.partitionCount, size.bucketCount), func(b *testing.B) {
			c := startCluster(b, 3, func(*Options) {})
			c.waitForVoters(1, 2, 3)
			settings := []string{"node-down-after=1h", "tenant-bucket-limit=1000000", "tenant-catalog-bytes=1000000000"}
			b.ReportMetric(measureMilliseconds(func() { c.initialize(size.nodeCount, size.partitionCount, settings...) }), "initialize-ms")
			b.ReportMetric(1000*float64(size.bucketCount)/measureMilliseconds(func() {
				sched.ForEach(sched.System{}, size.bucketCount, 256, func(index int) { c.createBucket(fmt.Sprint("existing-", index)) })
			}), "buckets/s")

			followers := make([]*controlapi.Follower, size.runningCount, 2*size.runningCount)
			b.ReportMetric(measureMilliseconds(func() {
				for _, node := range c.startNodes(size.runningCount)[1:] {
					followers = append(followers, node.Follower)
				}
			}), "start-nodes-ms")
			sched.ForEach(sched.System{}, size.nodeCount, 32, func(index int) {
				if index < size.runningCount {
					followers[index] = c.startFollower(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(index + 1)})
					return
				}
				request := controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: ring.DeviceID(index + 1)}}}
				_, err := c.newClient(rpc.NodePeer(ring.NodeID(index+1))).StartDevices(nil, request)
				testutil.RequireNoError(b, err)
			})
			measureCluster(b, c, followers)
		})
	}
}

func measureCluster(b *testing.B, c *testCluster, followers []*controlapi.Follower) {
	const idleDuration = 3 * controlapi.MaxPollWait
	runtime.GC()
	idleStart := getProcessCPUTime(b)
	time.Sleep(idleDuration)
	b.ReportMetric(float64(getProcessCPUTime(b)-idleStart)/float64(idleDuration), "idle-cores")

	var latencies []float64
	for index := range 21 {
		latencies = append(latencies, measureMilliseconds(func() { c.createBucket(fmt.Sprint("new-", index)) }))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[10], "create-median-ms")
	b.ReportMetric(latencies[20], "create-max-ms")

	arrivals := make(chan time.Time, len(followers))
	for _, follower := range followers {
		follower.Subscribe(func(previous, current *catalog.Map) {
			if previous.Epoch == 1 && current.Epoch > 1 {
				arrivals <- time.Now()
			}
		})
	}
	b.ReportMetric(measureMilliseconds(func() {
		c.administer(controlapi.AdminChange{
			ChangeMembership: &controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-1"}, {Node: "node-2"}}},
		})
	}), "remove-nodes-ms")
	var times []time.Time
	for range followers {
		times = append(times, <-arrivals)
	}
	slices.SortFunc(times, time.Time.Compare)
	b.ReportMetric(times[len(times)-1].Sub(times[0]).Seconds()*1000, "epoch-spread-ms")
	b.ReportMetric(float64(c.getStatus().JointPartitionCount), "moves/epoch")
}
