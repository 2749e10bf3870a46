package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"ringstore/internal/service/s3/sigv4"
)

const (
	readBufferBytes     = 32 << 10
	transferBufferBytes = 128 << 10
	maxDocumentBytes    = 16 << 20
	// maxIdleTime is below the keep-alive timeout of common servers, so no request races with a close.
	maxIdleTime = 4 * time.Second
)

// client sends one HTTP/1.1 request at a time on one connection, from the calling goroutine. It
// never repeats a request, because a write that took effect twice would look like a stale read.
type client struct {
	options   *Options
	endpoints []*endpoint
	// homeIndex selects the preferred endpoint, and fallbackIndex the first alternative.
	homeIndex, fallbackIndex int
	endpoint                 *endpoint
	connection               *connection
	lastUseTime              time.Time
	// isReusable is false from the start of a request until its response has been read completely.
	isReusable bool

	tenant          *tenant
	request         sigv4.Request
	timestamp       string
	timestampSecond int64
	output          []byte

	reader      *bufio.Reader
	response    fasthttp.ResponseHeader
	body        io.Reader
	limitedBody io.LimitedReader
	// document is the response body after readDocument, and after an error status.
	document       []byte
	transferBuffer []byte
}

func (c *client) startRequest(owner *tenant, method, path string) {
	c.tenant = owner
	c.request = sigv4.Request{Method: method, RawPath: path, Query: c.request.Query[:0], Headers: c.request.Headers[:0]}
}

func (c *client) addQuery(name, value string) {
	c.request.Query = append(c.request.Query, sigv4.Field{Name: name, Value: value})
}

func (c *client) addHeader(name, value string) {
	c.request.Headers = append(c.request.Headers, sigv4.Field{Name: name, Value: value})
}

// selectEndpoint returns nil if every endpoint is dead.
func (c *client) selectEndpoint() *endpoint {
	if home := c.endpoints[c.homeIndex%len(c.endpoints)]; !home.isDead.Load() {
		return home
	}
	for offset := range c.endpoints {
		if fallback := c.endpoints[(c.fallbackIndex+offset)%len(c.endpoints)]; !fallback.isDead.Load() {
			return fallback
		}
	}
	return nil
}

func (c *client) ensureConnection(now time.Time) error {
	for range c.endpoints {
		selected := c.selectEndpoint()
		if selected == nil {
			break
		}
		if c.isReusable && selected == c.endpoint && !c.connection.isAborted.Load() && now.Sub(c.lastUseTime) < maxIdleTime {
			return nil
		}
		c.closeConnection()
		c.endpoint = selected
		var err error
		if c.connection, err = selected.openConnection(c.options.RequestTimeout); err == nil {
			c.reader.Reset(c.connection.Conn)
			return nil
		}
		if !errors.Is(err, context.Canceled) && selected.checkLiveness() == nil {
			failure := newTransportError(err, false)
			failure.isRejected = true
			return failure
		}
	}
	return errNoLiveEndpoint
}

func (c *client) closeConnection() {
	if c.connection != nil {
		c.connection.Close()
	}
	c.connection, c.isReusable = nil, false
}

func (c *client) extendDeadline() {
	c.lastUseTime = time.Now()
	// SetDeadline fails only on a closed connection, which the next read or write reports.
	_ = c.connection.SetDeadline(c.lastUseTime.Add(c.options.RequestTimeout))
}

// failConnection closes the connection and attributes cause to a live or a dead endpoint.
func (c *client) failConnection(cause error) error {
	isAborted := c.connection.isAborted.Load()
	c.closeConnection()
	return newTransportError(cause, isAborted || c.endpoint.checkLiveness() != nil)
}

// bufferHeader connects, and sets c.output to the signed header. It returns the hexadecimal
// signature, which aliases c.output.
func (c *client) bufferHeader(payloadHash string, contentLength int64) (signature []byte, err error) {
	now := time.Now()
	if err := c.ensureConnection(now); err != nil {
		return nil, err
	}
	c.isReusable = false
	if now.Unix() != c.timestampSecond {
		c.timestamp, c.timestampSecond = now.UTC().Format(sigv4.TimeFormat), now.Unix()
	}
	c.addHeader("host", c.endpoint.host)
	c.addHeader("x-amz-date", c.timestamp)
	c.addHeader("x-amz-content-sha256", payloadHash)

	output := append(append(append(c.output[:0], c.request.Method...), ' '), c.request.RawPath...)
	separator := byte('?')
	for _, parameter := range c.request.Query {
		output = append(append(append(output, separator), parameter.Name...), '=')
		output, separator = sigv4.AppendEscaped(output, parameter.Value), '&'
	}
	output = append(output, " HTTP/1.1"...)
	for _, header := range c.request.Headers {
		output = append(append(append(append(output, "\r\n"...), header.Name...), ": "...), header.Value...)
	}
	if c.request.Method == http.MethodPut || c.request.Method == http.MethodPost {
		output = strconv.AppendInt(append(output, "\r\ncontent-length: "...), contentLength, 10)
	}
	output = c.tenant.signer.AppendAuthorization(append(output, "\r\nauthorization: "...), &c.request)
	signatureEnd := len(output)
	output = append(output, "\r\n\r\n"...)
	c.output = output
	return output[signatureEnd-signatureLength : signatureEnd], nil
}

func (c *client) flushOutput() error {
	c.extendDeadline()
	_, err := c.connection.Write(c.output)
	c.output = c.output[:0]
	return err
}

// sendRequest sends the started request with a signed, possibly empty, body and reads the response header.
func (c *client) sendRequest(body []byte) error {
	if _, err := c.bufferHeader(c.hashDocument(body), int64(len(body))); err != nil {
		return err
	}
	c.output = append(c.output, body...)
	return c.readResponse(c.flushOutput())
}

// exchangeDocuments is sendRequest followed by readSuccess.
func (c *client) exchangeDocuments(body []byte) error {
	if err := c.sendRequest(body); err != nil {
		return err
	}
	return c.readSuccess()
}

// readResponse reads the header, and also the body of an error. It reads despite writeErr, because a
// server may answer and close before it has received the whole request.
func (c *client) readResponse(writeErr error) error {
	if err := c.response.Read(c.reader); err != nil {
		return c.failConnection(err)
	}
	if !c.endpoint.hasResponded.Load() {
		c.endpoint.hasResponded.Store(true)
	}
	if writeErr != nil {
		c.response.SetConnectionClose()
	}
	const chunkedLength = -1
	c.limitedBody, c.body = io.LimitedReader{R: c.reader}, &c.limitedBody
	switch length := c.response.ContentLength(); {
	case c.request.Method == http.MethodHead || c.response.StatusCode() == http.StatusNoContent:
	case length >= 0:
		c.limitedBody.N = int64(length)
	case length == chunkedLength:
		c.body = httputil.NewChunkedReader(c.reader)
	default:
		c.body = c.reader
		c.response.SetConnectionClose()
	}
	if c.hasErrorStatus() {
		return c.readDocument()
	}
	return nil
}

func (c *client) hasErrorStatus() bool { return c.response.StatusCode() >= http.StatusMultipleChoices }

// streamBody passes the response body to consume in pieces.
func (c *client) streamBody(consume func([]byte) error) error {
	for bytesSinceDeadline := 0; ; {
		byteCount, err := c.body.Read(c.transferBuffer)
		if err := consume(c.transferBuffer[:byteCount]); err != nil {
			return err
		}
		if errors.Is(err, io.EOF) {
			return c.finishBody()
		} else if err != nil {
			return c.failConnection(err)
		}
		bytesSinceDeadline += byteCount
		if bytesSinceDeadline >= transferBufferBytes {
			c.extendDeadline()
			bytesSinceDeadline = 0
		}
	}
}

func (c *client) finishBody() error {
	if c.limitedBody.N > 0 {
		return c.failConnection(io.ErrUnexpectedEOF)
	}
	if isChunked := c.body != &c.limitedBody && c.body != c.reader; isChunked {
		if _, err := textproto.NewReader(c.reader).ReadMIMEHeader(); err != nil {
			return c.failConnection(err)
		}
	}
	c.isReusable = !c.response.ConnectionClose()
	return nil
}

func (c *client) readDocument() error {
	c.document = c.document[:0]
	return c.streamBody(func(data []byte) error {
		c.document = append(c.document, data...)
		if len(c.document) > maxDocumentBytes {
			return newWrongAnswer(wrongResponse, "the response document exceeds %d bytes", maxDocumentBytes)
		}
		return nil
	})
}

// readSuccess reads the response document, and converts an error status to an error.
func (c *client) readSuccess() error {
	if c.hasErrorStatus() {
		return c.newStatusError()
	}
	return c.readDocument()
}

func (c *client) newStatusError() error {
	status, code := c.response.StatusCode(), string(findElement(c.document, "Code"))
	return &requestError{
		kind:       strings.TrimSpace(strconv.Itoa(status) + " " + code),
		detail:     c.request.Method + " " + c.request.RawPath + ": " + string(findElement(c.document, "Message")),
		isRejected: status >= http.StatusBadRequest && status < http.StatusInternalServerError || code == "SlowDown",
	}
}

// isObjectAbsent reports whether the response says that the key or version does not exist.
func (c *client) isObjectAbsent() bool {
	return c.response.StatusCode() == http.StatusNotFound && !bytes.Contains(c.document, []byte("NoSuchBucket"))
}
