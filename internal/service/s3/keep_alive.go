package s3

import (
	"strings"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
)

// By default the AWS SDK for C++, which pyarrow uses, ends a request after 3 s below 1 byte/s. Other clients
// keep the longer interval, because a response that starts early lacks its error status.
const (
	cppUserAgent         = "aws-sdk-cpp/"
	cppMaxSilence        = 1500 * time.Millisecond
	cppKeepAliveInterval = 200 * time.Millisecond
)

// That SDK takes a document without a root element for success, and a proxy can end the response cleanly after the
// gateway has crashed. So its spaces are inside a comment, which only the result or the error closes.
const cppPaddingStart, cppPaddingEnd = "<!--", "-->"

func (r *request) isFromCppSDK() bool { return strings.Contains(r.header("user-agent"), cppUserAgent) }

// runWithKeepAlive runs a copy, whose duration depends on its size. Once the client has waited for interval,
// it starts a 200 response as S3 does, and then sends a space at that interval. sendXML appends the result or the error.
// work must not use the response.
func (r *response) runWithKeepAlive(interval time.Duration, work func()) {
	headerCount, maxSilence := r.commonHeaderCount, interval
	if r.request.isFromCppSDK() {
		maxSilence, interval = min(interval, cppMaxSilence), min(interval, cppKeepAliveInterval)
	}
	sendKeepAlive := func() {
		data := " "
		if !r.isKeptAlive {
			if r.copyHeaders != nil && !r.copyHeaders.describeEncryption() {
				return
			}
			id, isReserved := object.VersionID(""), true
			if r.reserveVersionID != nil {
				id, isReserved = r.reserveVersionID()
			}
			if !isReserved {
				return
			}
			r.headers = r.headers[:headerCount]
			r.setHeader(versionIDHeader, string(id))
			if r.copyHeaders != nil {
				r.copyHeaders.addTo(r)
			}
			r.setHeader("Content-Type", "application/xml")
			r.setHeader("X-Accel-Buffering", "no") // By default nginx would hold the spaces back.
			r.exchange.StartUnsizedResponse(200, r.headers)
			r.isKeptAlive, data = true, s3xml.Declaration
			if r.request.isFromCppSDK() {
				data += cppPaddingStart
			}
		}
		r.exchange.RecordExpiry()
		// After a failure the copy does not commit, and sendXML gets the same error.
		_, _ = r.exchange.Write([]byte(data))
	}
	delay := maxSilence - time.Since(r.request.startedAt)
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

// runCompletion runs CompleteMultipartUpload, which replaces the lost copies of all parts. Only the SDK for C++ gets spaces
// meanwhile. An error then closes the connection, so that no 200 contains one, and the retry of the SDK gets its status.
func (r *response) runCompletion(interval time.Duration, complete func() error) (err error) {
	if !r.request.isFromCppSDK() {
		return complete()
	}
	r.runWithKeepAlive(interval, func() { err = complete() })
	if err != nil && r.isKeptAlive {
		r.hasResponded = true
		r.status, _ = r.describeError(err)
		r.exchange.Abort()
	}
	return err
}
