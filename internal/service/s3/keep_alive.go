package s3

import (
	"time"
)

// runWithKeepAlive runs a copy, whose duration depends on its size. Once the client has waited for Limits.MaxSilence,
// it starts a 200 response as S3 does, and then sends a space at that interval. sendXML appends the result or the error.
// work must not use the response.
func (c *call) runWithKeepAlive(work func()) {
	interval, headerCount := c.handler.maxSilence, c.commonHeaderCount
	sendKeepAlive := func() {
		data := " "
		if !c.isKeptAlive {
			c.responseHeaders = c.responseHeaders[:headerCount]
			c.setHeader("Content-Type", "application/xml")
			c.exchange.StartUnsizedResponse(200, c.responseHeaders)
			c.isKeptAlive, data = true, xmlDeclaration
		}
		// After a failure the copy still finishes, and sendXML gets the same error.
		_, _ = c.exchange.Write([]byte(data))
	}
	delay := interval - time.Since(c.startedAt)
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
