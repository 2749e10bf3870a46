package storage

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ringstore/internal/base/rawio"
	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

// BenchmarkPaced pauses after each commit or read, as a node at an ordinary rate does. Then waking threads is most of the cost.
func BenchmarkPaced(b *testing.B) {
	device, data := openTemporaryDevice(b), make([]byte, 4096)
	storeObjects(b, device, 2000, len(data), 64)
	time.Sleep(2 * defaultTuning.sealDelay)
	for name, run := range map[string]func(index int) error{
		"pause": func(int) error { return nil },
		"commit": func(int) error {
			var batch Batch
			batch.PutBlob(makeObjectKey('p', rand.Int()), data[:48], PreparedBlob{Data: data, Stamp: uint64(time.Now().UnixMicro())})
			return CommitAndWait(sched.System{}, device, &batch)
		},
		"read": func(index int) error {
			_, _, err := device.ReadBlob(makeObjectKey('b', index%100), 0, func(int) []byte { return data })
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			// A timer would wake the scheduler's monitor thread, which a request from the network does not.
			descriptor := testutil.MustSucceed(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))
			ticker, period := os.NewFile(uintptr(descriptor), "ticker"), unix.NsecToTimespec(int64(2*time.Millisecond))
			defer ticker.Close()
			testutil.RequireNoError(b, unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil))
			connection, tick, before := testutil.MustSucceed(ticker.SyscallConn()), make([]byte, 8), getResourceUsage()
			reportCPU(b, "cpu-µs/op", b.N, func() {
				for index := range b.N {
					err := connection.Read(func(descriptor uintptr) bool { _, err := rawio.Read(descriptor, tick); return err == nil })
					testutil.RequireNoError(b, errors.Join(err, run(index)))
				}
			})
			b.ReportMetric(float64(getResourceUsage().Nvcsw-before.Nvcsw)/float64(b.N), "switches/op")
		})
	}
}
