package s3

import (
	"testing"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/http1"
)

// BenchmarkGetHeaders covers the steps of a GET that need neither a catalog nor a connection.
func BenchmarkGetHeaders(b *testing.B) {
	handler, exchange := new(Handler), &http1.Exchange{Method: "GET", RawPath: "/bucket/directory/key"}
	output := &object.GetOutput{Length: 4096}
	output.ETag, output.LastModified = "0123456789abcdef0123456789abcdef", time.Now()
	b.ReportAllocs()
	for b.Loop() {
		c := handler.newCall(exchange)
		if c.request.parseTarget(nil) != nil || c.request.route() != nil || c.request.parseTagsAndLock() != nil {
			b.Fatal("the request is refused")
		}
		c.response.setETagHeader(output.ETag)
		c.response.setTimeHeader("Last-Modified", output.LastModified)
		readHandler{request: &c.request, response: &c.response}.setObjectHeaders(output, 0)
	}
}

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
