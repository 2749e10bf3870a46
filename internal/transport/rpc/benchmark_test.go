package rpc_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func getCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkEcho sends the payload in both directions. cpu-ns/op covers client, server and kernel.
func BenchmarkEcho(b *testing.B) {
	for _, shape := range []struct{ size, callerCount int }{{0, 1}, {0, 8}, {0, 64}, {4 << 10, 1}, {4 << 10, 64}, {1 << 20, 4}} {
		b.Run(fmt.Sprintf("size=%d/callers=%d", shape.size, shape.callerCount), func(b *testing.B) {
			f := newFixture(b)
			f.startServer(serverPeer, rpc.TestLimits{})
			client, request := f.startClient(clientPeer, rpc.TestLimits{}), makeMessage(shape.size)
			testutil.RequireNoError(b, pingServer(client))
			b.SetBytes(2 * int64(shape.size))
			b.ReportAllocs()
			b.ResetTimer()
			startCPU := getCPUNanoseconds(b)
			var callCount atomic.Int64
			var group sync.WaitGroup
			for range shape.callerCount {
				group.Go(func() {
					for callCount.Add(1) <= int64(b.N) {
						reply, err := callEcho(client, serverPeer, request)
						if err != nil {
							b.Error(err)
							return
						}
						reply.Owner.Release()
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(getCPUNanoseconds(b)-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkHandshake opens a connection and makes one call. cpu-ns/op covers client, server and kernel.
func BenchmarkHandshake(b *testing.B) {
	f := newFixture(b)
	f.startServer(serverPeer, rpc.TestLimits{})
	credentials, startCPU := f.issueCredentials(clientPeer), getCPUNanoseconds(b)
	for b.Loop() {
		client := rpc.NewEndpoint(credentials, f.resolveAddress)
		testutil.RequireNoError(b, pingServer(client))
		client.Close()
	}
	b.ReportMetric(float64(getCPUNanoseconds(b)-startCPU)/float64(b.N), "cpu-ns/op")
}
