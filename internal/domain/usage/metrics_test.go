package usage

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/testing/testutil"
)

func readBucketGauges(name string) map[string]float64 {
	values := map[string]float64{}
	for _, family := range testutil.MustSucceed(prometheus.DefaultGatherer.Gather()) {
		for _, metric := range family.GetMetric() {
			// The labels are ordered by name: bucket, kind, policy, tenant.
			if labels := metric.GetLabel(); len(labels) == len(usageLabelNames) && labels[0].GetValue() == name {
				values[family.GetName()+" "+labels[1].GetValue()+" "+labels[2].GetValue()+" "+labels[3].GetValue()] = metric.GetGauge().GetValue()
			}
		}
	}
	return values
}

func TestUsageIsExportedWhileTheNodeCountsTheBucket(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{})
	m = testutil.MustSucceed(m.Apply(&catalog.Delta{
		Revision: m.Revision + 1, Tenants: []*catalog.Tenant{{ID: 99, Name: "studio"}},
		Buckets: []*catalog.Bucket{{ID: 99, Name: "billed", Tenant: 99, Policy: ring.Hot}},
	}))
	exportUsage(m, 99, &listing.Usage{
		ObjectCount: 1, ByteCount: 2, NoncurrentCount: 3, NoncurrentByteCount: 4, UploadCount: 5, PartByteCount: 6,
	})
	values := readBucketGauges("billed")
	for index, kind := range []string{
		"objects current", "bytes current", "objects noncurrent", "bytes noncurrent", "objects upload", "bytes upload",
	} {
		if value := values["ringstore_bucket_"+kind+" hot studio"]; value != float64(index+1) {
			t.Errorf("%s=%v, expected %d", kind, value, index+1)
		}
	}
	exportUsage(m, 99, nil)
	if values := readBucketGauges("billed"); len(values) > 0 {
		t.Errorf("gauges=%v, expected none", values)
	}
}
