package s3

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"ringstore/internal/sigv4"
)

// A response is joined into one write if its size is between these bounds. Below, net/http joins it.
// Above, copying the body costs more than a second write.
const (
	minBatchedSize  = 3 << 10
	maxBatchedSize  = 64 << 10
	batchHeaderSize = 1 << 10
)

// lowercaseNames saves an allocation for each common request header.
var lowercaseNames = func() map[string]string {
	names := map[string]string{}
	for name := range strings.FieldsSeq(`accept accept-encoding amz-sdk-invocation-id amz-sdk-request authorization
		connection content-encoding content-length content-md5 content-type date expect if-match if-none-match range user-agent
		x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-mode x-amz-content-sha256 x-amz-date
		x-amz-decoded-content-length x-amz-sdk-checksum-algorithm x-amz-trailer x-amz-user-agent`) {
		names[http.CanonicalHeaderKey(name)] = name
	}
	return names
}()

// httpExchange adapts net/http to exchange. It shares one allocation with its call.
type httpExchange struct {
	call     call
	request  *http.Request
	response http.ResponseWriter
	// connection is nil unless a Server accepted the request.
	connection   *connection
	progress     progressMeter
	hasBodyEnded bool
	valueStorage [10]string
}

// ServeHTTP implements http.Handler. It must not be mounted on an http.ServeMux, which rewrites paths.
func (h *Handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	e := &httpExchange{request: request, response: response}
	e.connection, _ = request.Context().Value(connectionKey{}).(*connection)
	if request.ContentLength != 0 {
		// The deadline also bounds net/http's discarding of the body of a refused request.
		e.setReadDeadline(time.Now())
	}
	headers := append(e.call.headerStorage[:0], sigv4.Field{Name: "host", Value: request.Host})
	for _, coding := range request.TransferEncoding {
		headers = append(headers, sigv4.Field{Name: "transfer-encoding", Value: coding})
	}
	for name, values := range request.Header {
		lowercase, isCommon := lowercaseNames[name]
		if !isCommon {
			lowercase = strings.ToLower(name)
		}
		for _, value := range values {
			headers = append(headers, sigv4.Field{Name: lowercase, Value: value})
		}
	}
	rawPath, _, _ := strings.Cut(request.RequestURI, "?")
	if request.URL.IsAbs() {
		rawPath = request.URL.EscapedPath()
	}
	e.call.exchange, e.call.contentLength = e, request.ContentLength
	e.call.remoteAddress, e.call.isSecure = request.RemoteAddr, request.TLS != nil
	e.call.request = sigv4.Request{Method: request.Method, RawPath: rawPath, Headers: headers}
	if !h.serve(&e.call, request.URL.RawQuery) {
		panic(http.ErrAbortHandler)
	}
}

func (e *httpExchange) setReadDeadline(now time.Time) {
	if e.connection != nil {
		// This fails only on a closed connection, which the next read reports.
		_ = e.connection.SetReadDeadline(now.Add(e.connection.stallTimeout - e.progress.waitTime))
	}
}

func (e *httpExchange) Read(destination []byte) (int, error) {
	if e.hasBodyEnded {
		return 0, io.EOF
	}
	startedAt := time.Now()
	if e.request.ContentLength != 0 {
		e.setReadDeadline(startedAt)
	} else if e.call.request.Headers.Has("expect") {
		// net/http omits this for an empty body, and botocore then misreads the next response.
		e.response.WriteHeader(http.StatusContinue)
	}
	byteCount, err := e.request.Body.Read(destination)
	e.progress.recordTransfer(byteCount, startedAt)
	e.call.receivedBytes += int64(byteCount)
	e.hasBodyEnded = errors.Is(err, io.EOF)
	return byteCount, err
}

func (e *httpExchange) startResponse(status int, headers sigv4.Fields) io.Writer {
	header, values := e.response.Header(), e.valueStorage[:0]
	for index, field := range headers {
		values = append(values, field.Value)
		header[field.Name] = values[index : index+1 : index+1]
	}
	e.response.WriteHeader(status)
	return e.response
}

func (e *httpExchange) sendResponse(status int, headers sigv4.Fields, body []byte) error {
	writer := e.startResponse(status, headers)
	if len(body) == 0 {
		return nil
	}
	if e.connection == nil || len(body) < minBatchedSize || len(body) > maxBatchedSize {
		_, err := writer.Write(body)
		return err
	}
	e.connection.startBatch(len(body) + batchHeaderSize)
	_, err := writer.Write(body)
	return errors.Join(err, http.NewResponseController(e.response).Flush(), e.connection.flushBatch())
}
