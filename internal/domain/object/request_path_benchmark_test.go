package object

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

// An operation includes the work of the gateway, of all nodes, and of the simulated network and disks.
func BenchmarkRequestPath(b *testing.B) {
	for name, bucket := range map[string]catalog.BucketID{"hot": catalogtest.HotBucket, "cold": catalogtest.ColdBucket} {
		runBenchmark := func(operationName string, operation func(f *fixture, data []byte) error) {
			b.Run(name+"-"+operationName, func(b *testing.B) {
				runInCluster(b, bucket, func(f *fixture) {
					data := f.makeData(16 << 10)
					f.putObject(data)
					b.ReportAllocs()
					b.ResetTimer()
					for range b.N {
						checkCode(b, operation(f, data), "")
					}
					b.StopTimer()
				})
			})
		}
		runBenchmark("get", func(f *fixture, _ []byte) error {
			clear(f.gateway.smallBlobs.recentMisses)
			output, err := f.gateway.Get(GetInput{Target: f.target})
			if err == nil {
				output.Body.Close()
			}
			return err
		})
		runBenchmark("put", func(f *fixture, data []byte) error {
			payload := Payload{Reader: bytes.NewReader(data), Size: int64(len(data))}
			_, err := f.gateway.Put(PutInput{Target: f.target, Payload: payload, Attributes: benchmarkAttributes})
			return err
		})
	}
}
