package s3

import (
	"testing"

	"ringstore/internal/service/s3/http1"
)

func BenchmarkRecordResult(b *testing.B) {
	routed := &operation{name: "GetObject"}
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		c := new(Handler).newCall(new(http1.Exchange))
		c.request.operation, c.response.status, c.response.sentBytes = routed, 200, 4096
		for iterations.Next() {
			c.recordResult(resultOK)
		}
	})
}
