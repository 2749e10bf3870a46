package s3

import (
	"time"
)

// runWithKeepAlive runs a copy, whose duration depends on its size. Once the client has waited for interval,
// it starts a 200 response as S3 does, and then sends a space at that interval. sendXML appends the result or the error.
// work must not use the response.
func (r *response) runWithKeepAlive(interval time.Duration, work func()) {
	headerCount := r.commonHeaderCount
	sendKeepAlive := func() {
		data := " "
		if !r.isKeptAlive {
			r.headers = r.headers[:headerCount]
			r.setHeader("Content-Type", "application/xml")
			r.exchange.StartUnsizedResponse(200, r.headers)
			r.isKeptAlive, data = true, xmlDeclaration
		}
		// After a failure the copy still finishes, and sendXML gets the same error.
		_, _ = r.exchange.Write([]byte(data))
	}
	delay := interval - time.Since(r.request.startedAt)
	if delay <= 0 {
		sendKeepAlive()
		delay = interval
	}
	finished, stopped := make(chan struct{}), make(chan struct{})
	defer func() {
		close(finished)
		<-stopped
	}()
	go func() {
		defer close(stopped)
		for ; ; delay = interval {
			select {
			case <-finished:
				return
			case <-time.After(delay):
				sendKeepAlive()
			}
		}
	}()
	work()
}
