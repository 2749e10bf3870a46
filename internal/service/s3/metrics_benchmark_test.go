package s3

import (
	"testing"
	"time"

	"ringstore/internal/service/s3/http1"
)

func BenchmarkRecordResult(b *testing.B) {
	routed := &operation{name: "GetObject"}
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		c := &call{exchange: new(http1.Exchange), handler: &Handler{}, operation: routed, startedAt: time.Now(), status: 200, sentBytes: 4096}
		for iterations.Next() {
			c.recordResult(resultOK)
		}
	})
}
