package s3

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/sigv4"
)

const (
	maxKeyLength = 1024
	// maxUnreservedSize is the size up to which the limit on requests also bounds their memory.
	maxUnreservedSize = 16 << 10
	// maxScheduledSize is the largest transfer that holds a slot. The duration of a larger one depends on its size.
	maxScheduledSize = 1 << 20
)

// call is the state of one request. The HTTP server sets the first group of fields, with Method,
// RawPath and Headers of request.
type call struct {
	exchange *http1.Exchange
	request  sigv4.Request
	// contentLength is -1 for a body with the chunked transfer coding.
	contentLength int64
	remoteAddress string
	isSecure      bool

	handler         *Handler
	requestID       string
	startedAt       time.Time
	bucketName, key string
	signature       sigv4.Signature
	credential      *catalog.AccessKey
	operation       *operation
	// catalog is the Map under which the request was authorized, and bucket is its entry there.
	catalog    *catalog.Map
	bucket     *catalog.Bucket
	authorizer authorizer
	// document is the verified body of an operation that does not stream it.
	document []byte
	// form is nil unless the request is a POST upload.
	form *form
	// requestTags and requestLock are what the request sets, in its headers or in its document.
	requestTags   []object.Tag
	requestLock   object.Lock
	reservedBytes int64
	// slot is valid if hasSlot is set.
	slot    slot
	hasSlot bool

	responseHeaders sigv4.Fields
	// commonHeaderCount is the number of leading responseHeaders that an error response keeps.
	commonHeaderCount int
	hasResponded      bool
	// isKeptAlive means that the status 200, the headers and the XML declaration were sent before the result was known.
	isKeptAlive bool
	// status and sentBytes are kept for recordResult.
	status    int
	sentBytes int64

	responseHeaderStorage [10]sigv4.Field
}

func makeRequestID() string {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], rand.Uint64())
	return string(hex.AppendEncode(make([]byte, 0, 2*len(raw)), raw[:]))
}

// parseTarget decodes the path and the query. It is the only place that does, and it never normalizes a key.
func (c *call) parseTarget(rawQuery string) (err error) {
	if c.request.Path, err = url.PathUnescape(c.request.RawPath); err != nil || !strings.HasPrefix(c.request.Path, "/") {
		return newError("InvalidURI", "The path %.128q is not a valid absolute path.", c.request.RawPath)
	}
	resource := c.request.Path[1:]
	c.request.HostBucket = c.handler.findHostBucket(c.header("host"))
	if c.request.HostBucket != "" {
		resource = c.request.HostBucket + c.request.Path
	}
	if resource != "" {
		if c.bucketName, c.key, err = splitResource(resource); err != nil {
			return err
		}
	}
	c.request.Query, err = sigv4.AppendQuery(nil, rawQuery)
	return err
}

// findHostBucket returns BUCKET if host is BUCKET.DOMAIN for one of the domains, and otherwise "".
func (h *Handler) findHostBucket(host string) string {
	name, _, _ := strings.Cut(host, ":")
	for _, domain := range h.domains {
		if rest, found := strings.CutSuffix(strings.ToLower(name), domain); found && (rest == "" || strings.HasSuffix(rest, ".")) {
			return strings.TrimSuffix(rest, ".")
		}
	}
	return ""
}

func (c *call) formatObjectURL() string {
	scheme, path := "http://", "/"+c.key
	if c.isSecure {
		scheme = "https://"
	}
	if c.request.HostBucket == "" {
		path = "/" + c.bucketName + path
	}
	return string(sigv4.AppendEscapedPath([]byte(scheme+c.header("host")), path))
}

// splitResource splits the decoded text "BUCKET" or "BUCKET/KEY".
func splitResource(resource string) (bucketName, key string, err error) {
	bucketName, key, _ = strings.Cut(resource, "/")
	if bucketName == "" {
		return "", "", validateBucketName(bucketName)
	}
	return bucketName, key, validateKey(key)
}

func validateKey(key string) error {
	if len(key) > maxKeyLength {
		return newError(object.CodeKeyTooLong, "The key has %d bytes, and the limit is %d.", len(key), maxKeyLength)
	}
	if !utf8.ValidString(key) {
		return newError("InvalidURI", "The key %.128q is not valid UTF-8.", key)
	}
	return nil
}

func (c *call) tenant() catalog.TenantID { return c.credential.Tenant }

func (c *call) target() object.Target { return c.authorizer.makeTarget() }

func (c *call) header(name string) string { return c.request.Headers.Get(name) }

func (c *call) parameter(name string) string { return c.request.Query.Get(name) }

// ReserveMemory admits a download of size bytes.
func (c *call) ReserveMemory(size int64) error {
	return c.reserveBuffers(object.EstimateGetMemory(c.bucket.Policy, size))
}

// reserveBuffers admits a request that buffers size bytes. It replaces an earlier reservation.
func (c *call) reserveBuffers(size int64) error {
	c.releaseMemory()
	size = min(size, c.handler.maxBufferedBytes)
	if size <= maxUnreservedSize {
		return nil
	}
	if size > maxScheduledSize || !c.handler.memory.tryAcquire(c.tenant(), size) {
		c.releaseSlot(false)
		if !c.handler.memory.acquire(c.tenant(), size) {
			return errSlowDown
		}
	}
	c.reservedBytes = size
	return nil
}

func (c *call) releaseMemory() {
	if c.reservedBytes > 0 {
		c.handler.memory.release(c.tenant(), c.reservedBytes)
		c.reservedBytes = 0
	}
}

// acquireSlot follows the last read from the client.
func (c *call) acquireSlot() {
	c.slot, c.hasSlot = slot{tenant: c.tenant(), class: classifyOperation(c.operation.name)}, true
	c.handler.scheduler.acquireSlot(&c.slot)
}

// releaseSlot precedes the first write to the client.
func (c *call) releaseSlot(isSample bool) {
	if c.hasSlot {
		c.hasSlot = false
		c.handler.scheduler.releaseSlot(&c.slot, isSample)
	}
}

func (c *call) releaseCapacity() {
	c.releaseSlot(false)
	c.releaseMemory()
	c.handler.requests.release(c.tenant(), 1)
}

// setHeader adds a response header, unless value is empty.
func (c *call) setHeader(name, value string) {
	if value != "" {
		c.responseHeaders = append(c.responseHeaders, sigv4.Field{Name: name, Value: value})
	}
}

func (c *call) send(status int, body []byte) error {
	c.releaseSlot(true)
	c.hasResponded, c.status, c.sentBytes = true, status, int64(len(body))
	if c.isKeptAlive {
		body = body[len(xmlDeclaration):]
	} else {
		c.exchange.StartResponse(status, c.responseHeaders)
	}
	_, err := c.exchange.Write(body)
	return err
}

func (c *call) sendEmpty(status int) error {
	if status != 204 && status != 304 {
		c.setHeader("Content-Length", "0")
	}
	return c.send(status, nil)
}

func (c *call) sendXML(status int, writer *xmlWriter) error {
	body := writer.finish()
	c.setHeader("Content-Type", "application/xml")
	c.setHeader("Content-Length", strconv.Itoa(len(body)))
	if c.request.Method == "HEAD" {
		body = nil
	}
	return c.send(status, body)
}
