package s3

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"ringstore/internal/cluster/trace"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

// expectedValuesSize has room for the formatted headers of a GET or a PUT.
const expectedValuesSize = 96

// response collects the headers of the answer to request, and sends it.
type response struct {
	exchange *http1.Exchange
	request  *request
	permit   *admission.Permit
	failures *failureLog

	headers sigv4.Fields
	// commonHeaderCount is the number of leading headers that an error response keeps.
	commonHeaderCount int
	hasResponded      bool
	// isKeptAlive means that the status 200, the headers and the XML declaration were sent before the result was known.
	isKeptAlive bool
	// reserveVersionID, unless it is nil, must succeed before such a response starts.
	reserveVersionID func() (object.VersionID, bool)
	// copyHeaders is nil unless the request is a copy.
	copyHeaders *copyHeaders
	// The status and the sizes are kept for recordResult.
	status                int
	sentBytes, objectSize int64
	hasObjectSize         bool

	headerStorage [10]sigv4.Field
	// values holds the text of the formatted headers, so that they share one allocation.
	values strings.Builder
}

// setHeader adds a response header, unless value is empty.
func (r *response) setHeader(name, value string) {
	if value != "" {
		r.headers = append(r.headers, sigv4.Field{Name: name, Value: value})
	}
}

// setObjectSize takes the whole size of the object or part that the request has read or written.
func (r *response) setObjectSize(size int64) { r.objectSize, r.hasObjectSize = size, true }

func (r *response) storeValue(text []byte) string {
	start := r.values.Len()
	if start == 0 {
		r.values.Grow(expectedValuesSize)
	}
	r.values.Write(text)
	return r.values.String()[start:]
}

func (r *response) makeRequestID() string {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], rand.Uint64())
	return r.storeValue(hex.AppendEncode(make([]byte, 0, 2*len(raw)), raw[:]))
}

func (r *response) setIntegerHeader(name string, value int64) {
	r.setHeader(name, r.storeValue(strconv.AppendInt(make([]byte, 0, 20), value, 10)))
}

func (r *response) setTimeHeader(name string, moment time.Time) {
	r.setHeader(name, r.storeValue(appendHTTPTime(make([]byte, 0, len(httpTimeFormat)), moment)))
}

func (r *response) setETagHeader(etag string) {
	r.setHeader("ETag", r.storeValue(append(append(append(make([]byte, 0, 48), '"'), etag...), '"')))
}

func (r *response) send(status int, body []byte) error {
	r.permit.ReleaseSlots(true)
	r.hasResponded, r.status = true, status
	if r.isKeptAlive {
		body = body[len(s3xml.Declaration):]
		if r.request.isFromCppSDK() {
			body = append([]byte(cppPaddingEnd), body...)
		}
	} else {
		r.exchange.StartResponse(status, r.headers)
	}
	_, err := r.writeBody(body)
	return err
}

func (r *response) writeBody(data []byte) (total int, err error) {
	for {
		chunk := r.request.pacer.LimitChunk(data[total:min(len(data), total+maxResponseWriteSize)])
		if err := r.request.waitForBandwidth(len(chunk)); err != nil {
			return total, err
		}
		r.permit.BeginClientCall()
		wait := trace.Process.BeginWait()
		byteCount, err := r.exchange.Write(chunk)
		wait.End(trace.PhaseResponse)
		r.permit.EndClientCall(byteCount)
		total, r.sentBytes = total+byteCount, r.sentBytes+int64(byteCount)
		if err != nil || total == len(data) {
			return total, err
		}
	}
}

func (r *response) sendEmpty(status int) error {
	if status != 204 && status != 304 {
		r.setHeader("Content-Length", "0")
	}
	return r.send(status, nil)
}

func (r *response) sendXML(status int, writer *s3xml.Writer) error {
	body := writer.Finish()
	r.permit.ShrinkMemory(int64(responseMemoryFactor*len(body) + documentMemoryFactor*len(r.request.document)))
	r.setHeader("Content-Type", "application/xml")
	r.setIntegerHeader("Content-Length", int64(len(body)))
	if r.request.Method == "HEAD" {
		body = nil
	}
	return r.send(status, body)
}

// maxUnsentDownloadBytes keeps a paused download from filling a send buffer of several MiB, which would also count as the progress
// of its client.
const maxUnsentDownloadBytes = 512 << 10

// responseStream sends the headers with the first byte, so that an earlier failure gets an error response.
type responseStream struct {
	response      *response
	status        int
	hasSendFailed bool
	requester     *requester
}

func (s *responseStream) Write(data []byte) (int, error) {
	if err := s.requester.checkRevocation(); err != nil {
		s.hasSendFailed = true
		return 0, err
	}
	if !s.response.hasResponded {
		s.response.hasResponded, s.response.status = true, s.status
		s.response.exchange.StartResponse(s.status, s.response.headers)
	}
	byteCount, err := s.response.writeBody(data)
	s.hasSendFailed = err != nil
	return byteCount, err
}

func (r *response) streamBody(status int, body *object.Body, requester *requester) error {
	stream := &responseStream{response: r, status: status, requester: requester}
	r.exchange.LimitUnsentBytes(maxUnsentDownloadBytes)
	defer r.exchange.LimitUnsentBytes(0)
	_, err := body.WriteTo(stream)
	if err != nil && r.hasResponded && !stream.hasSendFailed {
		r.logFailure(err)
	}
	return err
}

// failureLog logs at most one server failure per second.
type failureLog struct {
	logger  *slog.Logger
	limiter rate.Sometimes
}

func (r *response) logFailure(err error) {
	r.failures.limiter.Do(func() {
		r.failures.logger.Warn("S3 request failed", "request_id", r.request.id, "method", r.request.Method,
			"path", fmt.Sprintf("%q", accesslog.RedactURL(r.request.Path)), "error", err)
	})
}

const (
	// responseMemoryFactor is the multiple of its size that a response occupies, with the buffers that it has outgrown.
	responseMemoryFactor = 2
	// maxEscapedByteSize is the length of a reference such as "&#x1f;".
	maxEscapedByteSize = 6
	// maxEntrySize bounds the XML of one object, part, bucket, rule or deletion, without its key.
	maxEntrySize = 1 << 10
	// maxKeyExpansionMemory covers all open uploads of one key, or one page of its versions, which a listing reads whatever its limit is.
	maxKeyExpansionMemory = 8 << 20
	minDeletionSize       = int64(len("<Object><Key>k</Key></Object>"))
	// maxResponseWriteSize is the unit in which admission control sees the progress of a response.
	maxResponseWriteSize = 1 << 20
)

// estimateResponseMemory bounds the memory of the response to an authorized request whose body has documentSize bytes. The
// request reserves it before it has any effect. Other responses are small, or are documents that the catalog holds anyway.
func (t *target) estimateResponseMemory(documentSize int64) int64 {
	var size int64
	switch t.request.operation.name {
	case "ListObjects", "ListObjectsV2":
		size = t.request.estimatePageSize("max-keys")
	case "ListObjectVersions":
		size = t.request.estimatePageSize("max-keys") + maxKeyExpansionMemory
	case "ListMultipartUploads":
		size = t.request.estimatePageSize("max-uploads") + maxKeyExpansionMemory
	case "ListParts", "GetObjectAttributes":
		size = object.MaxPageSize * maxEntrySize
	case "ListBuckets", "GetTenantUsage":
		size = int64(len(t.requester.listVisibleBuckets())) * maxEntrySize
	case "GetBucketLifecycleConfiguration":
		size = int64(len(t.bucket.Configurations[object.LifecycleDocument]))
		size = maxEscapedByteSize*size + min(size, object.MaxPageSize)*maxEntrySize
	case "DeleteObjects":
		// An error message repeats the key.
		entryCount := min(documentSize/minDeletionSize, s3xml.MaxDeleteCount)
		size = maxEscapedByteSize*(documentSize+min(documentSize, entryCount*maxKeyLength)) + entryCount*maxEntrySize
	}
	return responseMemoryFactor * size
}

// estimatePageSize counts no entry for an invalid limit, which the listing refuses.
func (r *request) estimatePageSize(limitParameter string) int64 {
	limit, _ := parseCount(r.Query, limitParameter, listing.MaxPageSize)
	return int64(min(limit, listing.MaxPageSize)*(maxEscapedByteSize*maxKeyLength+maxEntrySize) + maxEscapedByteSize*len(r.exchange.RawQuery))
}

// documentMemoryFactor is the multiple of its size that a request reserves for a document and its elements.
const documentMemoryFactor = 3
