package metering

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

// fakeSource implements the methods that a Meter calls.
type fakeSource struct {
	catalog.Source
	version rpc.ClusterVersion
}

func (s fakeSource) Current() *catalog.Map    { return &catalog.Map{ClusterVersion: s.version} }
func (s fakeSource) ReferenceTime() time.Time { return time.Now() }

var oneRead = controlapi.Traffic{ReadCount: 1, SentBytes: 10}

func TestEachRequestCountsOnceDespiteLostReportsAndReplies(t *testing.T) {
	const gatewayCount, requestCount = 3, 1000
	d := statetest.NewDriver(t, 5, 4)
	var mutex sync.Mutex
	synctest.Test(t, func(*testing.T) {
		var gateways sync.WaitGroup
		for range gatewayCount {
			gateways.Go(func() {
				callCount, isHealed := 0, false
				meter := NewMeter(fakeSource{version: rpc.SupportedClusterVersion}, func(report *controlapi.TrafficReport) error {
					mutex.Lock()
					defer mutex.Unlock()
					callCount++
					if isHealed || callCount%4 != 0 {
						d.Execute(state.Command{Traffic: report}, 0)
					}
					if isHealed || callCount%3 == 0 && callCount%4 != 0 {
						return nil
					}
					return errors.New("no reply")
				})
				defer meter.Start()()
				for range requestCount {
					meter.RecordRequest(1, oneRead, "", time.Now())
					time.Sleep(time.Second)
				}
				mutex.Lock()
				defer mutex.Unlock()
				isHealed = true
			})
		}
		gateways.Wait()
	})
	totals := d.CopyTrafficDays().SumTraffic(controlapi.TrafficQuery{LastDay: 1 << 20})
	expected := controlapi.Traffic{ReadCount: gatewayCount * requestCount, SentBytes: 10 * gatewayCount * requestCount}
	if len(totals.Tenants) != 1 || totals.Tenants[0].Traffic != expected {
		t.Errorf("totals=%+v, expected %+v", totals.Tenants, expected)
	}
}

func TestOutageKeepsOneCollectionOfBoundedReports(t *testing.T) {
	var sendErr error
	var keyCount, readCount int64
	meter := NewMeter(fakeSource{version: rpc.SupportedClusterVersion}, func(report *controlapi.TrafficReport) error {
		if len(report.Keys) > maxReportLength {
			t.Errorf("key_count=%d exceeds %d", len(report.Keys), maxReportLength)
		}
		if sendErr == nil {
			keyCount += int64(len(report.Keys))
			for _, row := range report.Tenants {
				readCount += row.Traffic.ReadCount
			}
		}
		return sendErr
	})
	for index := range maxReportLength + 1 {
		meter.RecordRequest(0, oneRead, fmt.Sprint(index), time.Now())
	}
	sendErr = errors.New("no leader")
	for range 100 {
		meter.RecordRequest(1, oneRead, "", time.Now())
		if err := meter.flushCounts(); err == nil || len(meter.pending) != 2 {
			t.Fatalf("error=%v pending_count=%d, expected an error and 2", err, len(meter.pending))
		}
	}
	sendErr = nil
	if err := meter.flushCounts(); err != nil || keyCount != maxReportLength+1 || readCount != 100 {
		t.Errorf("error=%v key_count=%d read_count=%d, expected %d and 100", err, keyCount, readCount, maxReportLength+1)
	}
}

func BenchmarkRecordRequest(b *testing.B) {
	meter, now := NewMeter(nil, nil), time.Now()
	var keys [300]string
	for index := range keys {
		keys[index] = fmt.Sprintf("%020d", index)
	}
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for index := 0; pb.Next(); index = (index + 1) % len(keys) {
			meter.RecordRequest(catalog.TenantID(index+1), oneRead, keys[index], now)
		}
	})
}
