package http1

import (
	"bufio"
	"errors"
	"io"
	"net/http/httputil"
	"time"

	"ringstore/internal/base/buffer"
)

const (
	// maxDiscardedSize is the largest unread rest of a body that the server skips to keep the connection.
	maxDiscardedSize = 256 << 10
	// discardBufferSize lets one system call read the body of a refused small PUT.
	discardBufferSize = 64 << 10
)

type requestBody struct {
	// ReceivedBytes counts the bytes that Read has returned.
	ReceivedBytes int64

	reader *bufio.Reader
	// chunks is nil unless the body is chunked.
	chunks         io.Reader
	awaitsContinue bool
	// readErr is io.EOF once the whole body has been read.
	readErr error
}

func (e *Exchange) openBody(reader *bufio.Reader) {
	e.reader = reader
	switch {
	case e.ContentLength < 0:
		e.chunks = httputil.NewChunkedReader(reader)
	case e.ContentLength == 0:
		e.readErr = io.EOF
	}
}

// Read reads the request body. The first call sends 100 Continue if the client expects it, also for an
// empty body, after which botocore would otherwise misread the next response. A truncated body ends
// with io.ErrUnexpectedEOF.
func (e *Exchange) Read(destination []byte) (byteCount int, err error) {
	if e.awaitsContinue && !e.hasStarted {
		e.awaitsContinue = false
		if err := e.connection.sendWithheldResponses(); err != nil {
			e.readErr = err
		} else if _, err := io.WriteString(e.connection.stream, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			e.readErr = err
		}
	}
	if e.ReceivedBytes == 0 {
		e.connection.isPersistent.Store(e.mayWithholdResponse())
	}
	startedAt := time.Now()
	switch {
	case e.readErr != nil:
	case e.chunks != nil:
		byteCount, e.readErr = e.readChunked(destination)
	default:
		byteCount, e.readErr = e.readSized(destination)
	}
	if byteCount > 0 {
		e.offsetPauses(time.Since(startedAt))
	}
	e.ReceivedBytes += int64(byteCount)
	return byteCount, e.readErr
}

func (e *Exchange) readSized(destination []byte) (int, error) {
	remaining := e.ContentLength - e.ReceivedBytes
	byteCount, err := e.reader.Read(destination[:min(int64(len(destination)), remaining)])
	if int64(byteCount) == remaining {
		return byteCount, io.EOF
	}
	return byteCount, rejectEOF(err)
}

// readChunked checks the syntax of the trailers, and discards them.
func (e *Exchange) readChunked(destination []byte) (int, error) {
	byteCount, err := e.chunks.Read(destination)
	if !errors.Is(err, io.EOF) {
		return byteCount, err
	}
	trailers, err := appendFieldLines(nil, e.reader)
	if err == nil {
		_, err = appendFields(nil, string(trailers))
	}
	if err != nil {
		return byteCount, rejectEOF(err)
	}
	return byteCount, io.EOF
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// canDiscardBody reports whether the rest of the body is known to be short and on its way.
func (e *Exchange) canDiscardBody() bool {
	if e.awaitsContinue {
		// Also after an empty body, botocore would misread the next response.
		return false
	}
	if e.readErr != nil {
		return errors.Is(e.readErr, io.EOF)
	}
	return e.chunks == nil && e.ContentLength-e.ReceivedBytes <= maxDiscardedSize
}

// discardBody reports whether the connection has reached the next request.
func (e *Exchange) discardBody() bool {
	if e.readErr == nil {
		scratch := buffer.Get(discardBufferSize)
		defer scratch.Release()
		for e.readErr == nil {
			_, _ = e.Read(scratch.Data) // readErr records the result.
		}
	}
	return errors.Is(e.readErr, io.EOF)
}
