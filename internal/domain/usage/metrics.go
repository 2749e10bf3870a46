package usage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
)

var (
	usageLabelNames = []string{"tenant", "bucket", "policy", "kind"}
	objectGauges    = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Namespace: "ringstore", Subsystem: "bucket", Name: "objects", Help: "Current versions, noncurrent versions or open uploads of a bucket.",
	}, usageLabelNames)
	byteGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Namespace: "ringstore", Subsystem: "bucket", Name: "bytes", Help: "Size of those objects, without redundancy and trash.",
	}, usageLabelNames)
)

// exportUsage sets the gauges of a bucket, or removes them if usage is nil.
func exportUsage(m *catalog.Map, id catalog.BucketID, usage *listing.Usage) {
	bucket := m.FindBucket(id)
	for index, kind := range [...]string{"current", "noncurrent", "upload"} {
		labels := []string{m.FindTenant(bucket.Tenant).Name, bucket.Name, bucket.Policy.String(), kind}
		if usage == nil {
			objectGauges.DeleteLabelValues(labels...)
			byteGauges.DeleteLabelValues(labels...)
			continue
		}
		objectGauges.WithLabelValues(labels...).Set(float64([...]int64{usage.ObjectCount, usage.NoncurrentCount, usage.UploadCount}[index]))
		byteGauges.WithLabelValues(labels...).Set(float64([...]int64{usage.ByteCount, usage.NoncurrentByteCount, usage.PartByteCount}[index]))
	}
}
