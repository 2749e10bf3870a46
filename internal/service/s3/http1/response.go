package http1

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/service/s3/sigv4"
)

const (
	// maxJoinedSize is the largest first write of a body that is copied behind the head. Above it, the
	// copy costs more than a second system call.
	maxJoinedSize = 64 << 10
	// expectedHeadSize is the room for the head in the buffer that joins the two.
	expectedHeadSize = 1 << 10
	// maxTLSBatchSize is the number of bytes whose TLS records share one system call.
	maxTLSBatchSize     = 128 << 10
	expectedTLSOverhead = 1 << 10
)

var errBodyTooLong = errors.New("response body exceeds its Content-Length")

type response struct {
	hasStarted bool
	// unsentStatus and unsentHeaders are set from StartResponse until the first Write.
	unsentStatus  int
	unsentHeaders sigv4.Fields
	// unsentBytes is the part of Content-Length that has not been written.
	unsentBytes int64
	// isUnsized means that the body is chunked or, for HTTP/1.0, ends with the connection.
	isUnsized bool
	writeErr  error
}

// StartResponse sets the head of the response, which the first Write sends. headers must not change until
// then. It holds Content-Length, with that spelling, unless the status or the method rules out a body.
// Fields that HTTP cannot carry are omitted.
func (e *Exchange) StartResponse(status int, headers sigv4.Fields) {
	e.hasStarted, e.unsentStatus, e.unsentHeaders = true, status, headers
	e.connection.recordBacklogResult(status)
	e.isLast = e.isLast || !e.canDiscardBody()
	e.isLast = e.isLast || e.connection.server.isDraining.Load() && !e.mayWithholdResponse()
	if e.Method != http.MethodHead && status != http.StatusNoContent && status != http.StatusNotModified {
		e.unsentBytes, e.writeErr = strconv.ParseInt(headers.Get("Content-Length"), 10, 64)
	}
}

// StartUnsizedResponse is StartResponse for a small body of unknown length, which ends when the handler returns.
func (e *Exchange) StartUnsizedResponse(status int, headers sigv4.Fields) {
	e.StartResponse(status, headers)
	e.isUnsized, e.isLast, e.writeErr = true, e.isLast || e.isHTTP10, nil
}

func (e *Exchange) isChunkedResponse() bool { return e.isUnsized && !e.isHTTP10 }

// Write sends the head if it is unsent, and then data, without buffering.
func (e *Exchange) Write(data []byte) (int, error) {
	framed := data
	if !e.isUnsized {
		e.unsentBytes -= int64(len(data))
	} else if e.isChunkedResponse() && len(data) > 0 {
		framed = fmt.Appendf(nil, "%x\r\n%s\r\n", len(data), data)
	}
	if e.writeErr == nil && e.unsentBytes < 0 {
		e.writeErr = errBodyTooLong
	}
	if err := e.writeFramed(framed); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (e *Exchange) writeFramed(data []byte) error {
	rest := data
	if e.writeErr == nil && e.unsentStatus != 0 {
		if len(data) <= maxJoinedSize {
			rest = nil
		}
		e.writeErr = e.writeHead(data[:len(data)-len(rest)])
	}
	if e.writeErr == nil && len(rest) > 0 {
		e.writeErr = e.connection.writeBytes(rest)
	}
	return e.writeErr
}

func (e *Exchange) writeHead(body []byte) error {
	joined := buffer.Get(expectedHeadSize + len(body))
	defer joined.Release()
	head := strconv.AppendInt(append(joined.Data[:0], "HTTP/1.1 "...), int64(e.unsentStatus), 10)
	head = append(append(append(head, ' '), http.StatusText(e.unsentStatus)...), "\r\n"...)
	head = appendField(head, "Date", formatDate(time.Now()))
	for _, field := range e.unsentHeaders {
		if isValidField(field) {
			head = appendField(head, field.Name, field.Value)
		}
	}
	if e.isChunkedResponse() {
		head = appendField(head, "Transfer-Encoding", "chunked")
	}
	if e.isLast {
		head = appendField(head, "Connection", "close")
	} else if e.isHTTP10 {
		head = appendField(head, "Connection", "keep-alive")
	}
	e.unsentStatus, e.unsentHeaders = 0, nil
	return e.connection.writeBytes(append(append(head, "\r\n"...), body...))
}

func appendField(head []byte, name, value string) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}

// finishResponse reports whether a whole response has been sent.
func (e *Exchange) finishResponse() bool {
	var lastChunk []byte
	if e.isChunkedResponse() {
		lastChunk = []byte("0\r\n\r\n")
	}
	return e.writeFramed(lastChunk) == nil && e.hasStarted && e.unsentBytes == 0
}

func (e *Exchange) refuse(refusal *protocolError) {
	e.isLast = true
	e.StartResponse(refusal.status, sigv4.Fields{
		{Name: "Content-Type", Value: "text/plain; charset=utf-8"}, {Name: "Content-Length", Value: strconv.Itoa(len(refusal.message))},
	})
	// The connection closes whether or not the client receives this.
	_, _ = e.Write([]byte(refusal.message)[:e.unsentBytes])
}

func (c *connection) writeBytes(data []byte) error {
	if c.exchange.mayWithholdResponse() {
		c.withheld.addBytes(data)
		return nil
	}
	if err := c.sendWithheldResponses(); err != nil {
		return err
	}
	return c.writeToStream(data)
}

// writeToStream joins the records that crypto/tls writes one at a time.
func (c *connection) writeToStream(data []byte) error {
	if c.server.TLSConfig == nil {
		return c.writeToSocket(data)
	}
	batch := buffer.Get(min(len(data), maxTLSBatchSize) + expectedTLSOverhead)
	defer batch.Release()
	for chunk := range slices.Chunk(data, maxTLSBatchSize) {
		batch.Data, c.socket.batch = batch.Data[:0], batch
		_, err := c.stream.Write(chunk)
		c.socket.batch = nil
		if err == nil {
			err = c.writeToSocket(batch.Data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) writeToSocket(data []byte) error {
	_, err := c.socket.Write(data)
	if c.exchange.IsResponseOptional && (errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)) {
		return nil
	}
	return err
}

type formattedDate struct {
	unixTime int64
	text     string
}

var latestDate atomic.Pointer[formattedDate]

func formatDate(now time.Time) string {
	date := latestDate.Load()
	if date == nil || date.unixTime != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		latestDate.Store(date)
	}
	return date.text
}
