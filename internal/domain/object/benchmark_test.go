package object

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"io"
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

var benchmarkAttributes = Attributes{Headers: []Header{{Name: "content-type", Value: "application/octet-stream"}}}

// replayedRecords answers without a request, so that a benchmark measures only the gateway's side.
type replayedRecords struct {
	Records
	read   register.ReadResult
	result []byte
}

func (r *replayedRecords) Read(catalog.Key, register.ReadOptions) (register.ReadResult, error) {
	return r.read, nil
}

func (r *replayedRecords) Begin(key catalog.Key, _ blob.Class) (register.Write, error) {
	return register.Write{Key: key}, nil
}

func (r *replayedRecords) Commit(register.Write, register.Change) ([]byte, error) {
	return r.result, nil
}

func BenchmarkSmallObject(b *testing.B) {
	var service *Service
	var target Target
	data := make([]byte, 4096)
	runInCluster(b, catalogtest.HotBucket, func(f *fixture) {
		service, target = f.gateway, f.target
		_, err := service.Put(PutInput{Target: target, Payload: makePayload(data), Attributes: benchmarkAttributes})
		checkCode(b, err, "")
		read, err := f.nodeRecords.Read(f.key, register.ReadOptions{WithBlob: true})
		checkCode(b, err, "")
		service.records = &replayedRecords{read: read, result: machine.Encode(&machine.Result{})}
	})
	reader := bytes.NewReader(nil)
	runBenchmark := func(name string, operation func() error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	getObject := func() error {
		output, err := service.Get(GetInput{Target: target})
		if err == nil {
			output.Body.Close()
		}
		return err
	}
	runBenchmark("put", func() error {
		reader.Reset(data)
		_, err := service.Put(PutInput{Target: target, Payload: Payload{Reader: reader, Size: int64(len(data))}, Attributes: benchmarkAttributes})
		return err
	})
	runBenchmark("get", func() error {
		clear(service.smallBlobs.recentMisses)
		return getObject()
	})
	runBenchmark("get-cached", getObject)
}

func BenchmarkMachineOverwrite(b *testing.B) {
	f, put := newMachineFixture(b), makePut(1)
	put.Version.Attributes = benchmarkAttributes
	f.applyCommand(machine.Command{Put: put}, "")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := f.machine.Apply(f.input); err != nil {
			b.Fatal(err)
		}
	}
}

// The SHA-256 stands for the other work of the task that reads a signed body.
func BenchmarkStreamHashing(b *testing.B) {
	block := make([]byte, 64<<10)
	hashStream := func(b *testing.B, hasher io.Writer) {
		b.SetBytes(int64(len(block)))
		for writer := io.MultiWriter(sha256.New(), hasher); b.Loop(); {
			if _, err := writer.Write(block); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("serial", func(b *testing.B) { hashStream(b, md5.New()) })
	b.Run("overlapped", func(b *testing.B) {
		hasher := startStreamHasher(sched.System{}, checksum.None)
		defer hasher.finishDigests(sched.System{})
		hashStream(b, hasher)
	})
}

// The time of an operation is the CPU time of the gateway and all nodes together.
func BenchmarkCompleteOfMostParts(b *testing.B) {
	for name, bucket := range map[string]catalog.BucketID{"hot": catalogtest.HotBucket, "cold": catalogtest.ColdBucket} {
		b.Run(name, func(b *testing.B) {
			b.StopTimer()
			for range b.N {
				runInCluster(b, bucket, func(f *fixture) {
					id, parts := f.uploadShortParts(f.makeData(2 * MaxPartNumber))
					requestCount := 0
					f.cluster.Network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
						requestCount++
						return 0, false
					}
					b.StartTimer()
					_, err := f.completeUpload(id, parts...)
					b.StopTimer()
					checkCode(b, err, "")
					b.ReportMetric(float64(requestCount), "requests/op")
				})
			}
		})
	}
}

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
