package accesslog

import (
	"bytes"
	"errors"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"ringstore/internal/cluster/catalog"
)

func TestBucketEntryFormat(t *testing.T) {
	startedAt := time.Date(2027, 2, 6, 1, 0, 38, 0, time.FixedZone("", 3600))
	for expected, entry := range map[string]BucketEntry{
		`7 footage [06/Feb/2027:00:00:38 +0000] 192.0.2.3 9 ID REST.GET.OBJECT a%20b/%25%0A ` +
			`"GET /footage/a%20b?Signature=XXXX&x-user=XXXX&X-Amz-%53ignature=XXXX&x-amz-security-token=XXXX HTTP/1.1" 206 - 3 40 12 - ` +
			`"%22 %22" "curl%0A%5C" v%201 - SigV4 CIPHER QueryString %5Bhost%20 TLSv1.3 - Yes`: {
			BucketOwner: "7", Bucket: "footage", StartedAt: startedAt, RemoteIP: "192.0.2.3", Requester: "9", RequestID: "ID",
			Operation: "REST.GET.OBJECT", Key: "a b/%\n", Method: "GET", RawPath: "/footage/a%20b", Status: 206, SentBytes: 3, ObjectSize: 40,
			RawQuery: "Signature=secret&x-user=u&X-Amz-%53ignature=secret&x-amz-security-token=secret", Duration: 12 * time.Millisecond,
			Referer: `" "`, UserAgent: "curl\n\\", VersionID: "v 1", SignatureVersion: "SigV4", CipherSuite: "CIPHER",
			AuthenticationType: "QueryString", Host: "[host ", TLSVersion: "TLSv1.3", IsACLRequired: true,
		},
		`- - [06/Feb/2027:00:00:38 +0000] - - - - %2D "-" 403 AccessDenied - - 0 - "-" "-" - - - - - - - - -`: {
			StartedAt: startedAt, Key: "-", Status: 403, ErrorCode: "AccessDenied", ObjectSize: UnknownSize,
		},
	} {
		if actual := string(entry.appendLine(nil)); actual != expected+"\n" {
			t.Errorf("line=%q, expected %q", actual, expected)
		}
	}
}

// deliveryFixture is a Deliverer in virtual time, whose store refuses the target "denied", and fails for "down" during an outage.
type deliveryFixture struct {
	*testing.T
	*Deliverer
	output                          bytes.Buffer
	initialLosses, initialDelivered int64

	storeMutex sync.Mutex
	outageEnd  time.Time
	attempts   []*Object
	stored     []*Object
}

func readCounter(counter prometheus.Counter) int64 {
	var metric dto.Metric
	_ = counter.Write(&metric) // A counter returns no error.
	return int64(metric.GetCounter().GetValue())
}

func runDeliveryTest(t *testing.T, run func(*deliveryFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &deliveryFixture{T: t, outageEnd: time.Now().Add(time.Minute)}
		f.initialLosses, f.initialDelivered = readCounter(lostLineCounter), readCounter(deliveredLineCounter)
		f.Deliverer = NewDeliverer(f.storeObject, slog.New(slog.NewTextHandler(&f.output, nil)))
		run(f)
		synctest.Wait()
		if f.pendingBytes != 0 || len(f.backlogs) != 0 || len(f.openBatches) != 0 {
			t.Errorf("pending_bytes=%d backlogs=%v batches=%d, expected none", f.pendingBytes, f.backlogs, len(f.openBatches))
		}
	})
}

func (f *deliveryFixture) storeObject(object *Object) (bool, error) {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	f.attempts = append(f.attempts, object)
	if object.Bucket == "denied" || object.Bucket == "down" && time.Now().Before(f.outageEnd) {
		return object.Bucket == "down", errors.New(object.Bucket)
	}
	f.stored = append(f.stored, object)
	return false, nil
}

func (f *deliveryFixture) listStored() []*Object {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	return slices.Clone(f.stored)
}

func (f *deliveryFixture) getPendingBytes() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pendingBytes
}

// recordLines queues lines of over 1 KiB.
func (f *deliveryFixture) recordLines(tenant catalog.TenantID, target Target, lineCount int) {
	destination := &Destination{Target: target, Region: "region", Tenant: tenant, SourceID: catalog.BucketID(tenant), SourceName: "source"}
	entry := &BucketEntry{StartedAt: time.Now(), UserAgent: strings.Repeat("a", maxTextLength)}
	for range lineCount {
		f.Record(destination, entry)
	}
}

// checkCounts waits for delay, and compares the metrics and the stored lines.
func (f *deliveryFixture) checkCounts(delay time.Duration, expectedDelivered, expectedLost int64) {
	f.Helper()
	time.Sleep(delay)
	synctest.Wait()
	var storedCount int64
	for _, object := range f.listStored() {
		storedCount += int64(bytes.Count(object.Content, []byte{'\n'}))
	}
	delivered, lost := readCounter(deliveredLineCounter)-f.initialDelivered, readCounter(lostLineCounter)-f.initialLosses
	if storedCount != expectedDelivered || delivered != expectedDelivered || lost != expectedLost {
		f.Fatalf("stored=%d delivered=%d lost=%d, expected delivered=%d lost=%d", storedCount, delivered, lost, expectedDelivered, expectedLost)
	}
}

func TestDeliveryKeys(t *testing.T) {
	const partition = `logs/1/region/source/2000/01/0`
	for dateSource, expectedKeys := range map[string]string{
		"":           `logs/2000-01-02-00-00-03-U`,
		DeliveryTime: partition + `2/2000-01-02-00-00-03-U`,
		EventTime:    partition + `1/2000-01-01-00-00-00-U` + partition + `2/2000-01-02-00-00-00-U`,
	} {
		runDeliveryTest(t, func(f *deliveryFixture) {
			time.Sleep(24*time.Hour - 2*time.Second)
			for range 2 {
				f.recordLines(1, Target{Prefix: "logs/", DateSource: dateSource}, 1)
				f.checkCounts(2*time.Second, 0, 0)
			}
			f.checkCounts(deliveryDelay, 2, 0)
			var keys string
			for _, object := range f.listStored() {
				keys += regexp.MustCompile(`[A-Z2-7]{16}$`).ReplaceAllString(object.Key, "U")
			}
			if keys != expectedKeys {
				f.Errorf("keys=%q, expected %q", keys, expectedKeys)
			}
		})
	}
}

func TestRetryKeepsKey(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		f.recordLines(1, Target{Bucket: "down"}, 3)
		f.checkCounts(2*time.Minute, 3, 0)
		if len(f.attempts) < 2 || f.attempts[0].Key != f.listStored()[0].Key {
			f.Errorf("attempt_count=%d first_key=%q, expected retries of %q", len(f.attempts), f.attempts[0].Key, f.listStored()[0].Key)
		}
	})
}

func TestLossIsReportedOnce(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		for index := range int64(2) {
			f.recordLines(1, Target{Bucket: "denied"}, 3)
			f.checkCounts(deliveryDelay, 0, 3*(index+1))
		}
		for index, tenant := range []catalog.TenantID{2, 1, 1} {
			f.recordLines(tenant, Target{}, 1)
			f.checkCounts(deliveryDelay, int64(index+1), 6)
			if actual, expected := f.listStored()[index].LostLineCount, []int64{0, 6, 0}[index]; actual != expected {
				f.Errorf("object_index=%d has LostLineCount=%d, expected %d", index, actual, expected)
			}
		}
		if !strings.Contains(f.output.String(), "bucket=source target_bucket=denied line_count=3 error=denied") {
			f.Errorf("output=%q, expected the loss and its cause", &f.output)
		}
	})
}

func TestBacklogIsBounded(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		const lineCount = maxTenantBytes >> 10
		f.recordLines(1, Target{Bucket: "down"}, lineCount)
		lostCount := readCounter(lostLineCounter) - f.initialLosses
		if lostCount == 0 || f.getPendingBytes() > maxTenantBytes {
			f.Fatalf("lost=%d pending_bytes=%d, expected at most %d bytes", lostCount, f.getPendingBytes(), maxTenantBytes)
		}
		f.recordLines(2, Target{}, 1)
		f.checkCounts(deliveryDelay, 1, lostCount)
		for tenant := range catalog.TenantID(4) {
			f.recordLines(tenant+3, Target{Bucket: "down"}, lineCount)
		}
		if f.getPendingBytes() > maxTotalBytes {
			f.Errorf("pending_bytes=%d, expected at most %d", f.getPendingBytes(), maxTotalBytes)
		}
		lostCount = readCounter(lostLineCounter) - f.initialLosses
		f.checkCounts(2*time.Minute, 5*lineCount+1-lostCount, lostCount)
	})
}

func TestFullObjectHasNoDelay(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		f.recordLines(1, Target{}, fullObjectBytes>>10)
		synctest.Wait()
		if len(f.listStored()) != 1 {
			f.Errorf("object_count=%d, expected 1", len(f.listStored()))
		}
		f.checkCounts(deliveryDelay, fullObjectBytes>>10, 0)
	})
}

func TestCloseDeliversOrCounts(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		f.recordLines(1, Target{}, 2)
		f.recordLines(1, Target{Bucket: "down"}, 3)
		f.Close()
		f.recordLines(1, Target{}, 1)
		f.checkCounts(0, 2, 4)
	})
}

func TestPassiveLineWaitsForAnotherLine(t *testing.T) {
	runDeliveryTest(t, func(f *deliveryFixture) {
		destination := &Destination{Target: Target{Bucket: "logs"}, Tenant: 1}
		f.Record(destination, &BucketEntry{IsPassive: true})
		f.checkCounts(time.Hour, 0, 0)
		f.Record(destination, &BucketEntry{})
		f.checkCounts(deliveryDelay, 2, 0)
		f.Record(destination, &BucketEntry{IsPassive: true})
		f.Close()
		f.checkCounts(0, 3, 0)
	})
}
