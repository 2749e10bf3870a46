package bench

import (
	"fmt"
	"net/http"
)

// byteRange is the requested part of an object. The zero value is the whole object.
type byteRange struct{ offset, length int64 }

// objectVersion is an acknowledged write in a versioned bucket.
type objectVersion struct {
	key   key
	value write
	id    string
}

func (w *worker) readObject(kind operation, target key) error {
	method := http.MethodGet
	if kind == operationHead {
		method = http.MethodHead
	}
	w.startObjectRequest(method, target)
	keyHistory := target.acquireHistory()
	defer target.releaseHistory()
	var requested byteRange
	if kind == operationRange {
		latest, _ := keyHistory.getLatest()
		requested.length = max(1, min(w.options.RangeBytes, latest.Size/2))
		requested.offset = w.random.Int64N(max(0, latest.Size-requested.length) + 1)
		w.addHeader("range", fmt.Sprintf("bytes=%d-%d", requested.offset, requested.offset+requested.length-1))
	}
	start := keyHistory.beginRead()
	defer keyHistory.endRead(start)
	switch err := w.sendRequest(nil); {
	case err != nil:
		return err
	case w.isObjectAbsent():
		w.current.isNotFound = true
		return keyHistory.observeAbsence(start)
	case kind == operationRange && w.response.StatusCode() == http.StatusRequestedRangeNotSatisfiable:
		if !keyHistory.hasCandidate(start, func(value write) bool { return value.Exists && value.Size <= requested.offset }) {
			return newWrongAnswer(wrongRange, "status 416 for offset=%d, which is inside the object", requested.offset)
		}
		return nil
	case w.hasErrorStatus():
		return w.newReadError()
	}
	value, err := keyHistory.observeWrite(start, parseSequence(w.response.Peek(sequenceHeader)), w.hashResponseETag())
	if err != nil {
		return err
	}
	return w.verifyBody(value, requested)
}

// newReadError converts an error status for which isObjectAbsent is false. No run deletes a bucket.
func (w *worker) newReadError() error {
	if w.response.StatusCode() == http.StatusNotFound {
		return newWrongAnswer(wrongLost, "the bucket does not exist")
	}
	return w.newStatusError()
}

// verifyBody compares the length, the range and every byte of the response with value.
func (w *worker) verifyBody(value write, requested byteRange) error {
	expected, expectedStatus, expectedRange := content{value.Seed, 0, value.Size}, http.StatusOK, ""
	// RFC 9110 lets a server ignore a range on an empty representation.
	if requested.length > 0 && value.Size > 0 {
		expected = content{value.Seed, requested.offset, min(requested.length, value.Size-requested.offset)}
		expectedStatus = http.StatusPartialContent
		expectedRange = fmt.Sprintf("bytes %d-%d/%d", expected.offset, expected.offset+expected.length-1, value.Size)
	}
	if status, actual := w.response.StatusCode(), w.response.Peek("Content-Range"); status != expectedStatus ||
		string(actual) != expectedRange {
		return newWrongAnswer(wrongRange, "status=%d content_range=%q, expected %d and %q", status, actual, expectedStatus, expectedRange)
	}
	if length := int64(w.response.ContentLength()); length >= 0 && length != expected.length {
		return newWrongAnswer(wrongLength, "content_length=%d, expected %d for write=%d", length, expected.length, value.Sequence)
	}
	if w.request.Method == http.MethodHead {
		expected.length = 0
	}
	w.current.byteCount, w.current.isLarge = expected.length, value.Size > maxSmallObjectBytes
	err := w.streamBody(func(data []byte) error { return expected.consumePrefix(data, w.contentBlock[:]) })
	if err == nil && expected.length != 0 {
		return newWrongAnswer(wrongLength, "the body of write=%d lacks its last %d bytes", value.Sequence, expected.length)
	}
	return err
}

func (w *worker) getVersion(version objectVersion) error {
	w.startObjectRequest(http.MethodGet, version.key)
	w.addQuery("versionId", version.id)
	switch err := w.sendRequest(nil); {
	case err != nil:
		return err
	case w.isObjectAbsent():
		return newWrongAnswer(wrongLost, "version_id=%s does not exist", version.id)
	case w.hasErrorStatus():
		return w.newReadError()
	}
	if sequence := parseSequence(w.response.Peek(sequenceHeader)); sequence != version.value.Sequence {
		return newWrongAnswer(wrongVersion, "version_id=%s returned write=%d, expected %d", version.id, sequence, version.value.Sequence)
	}
	if err := version.value.mergeETag(w.hashResponseETag()); err != nil {
		return err
	}
	return w.verifyBody(version.value, byteRange{})
}

func (w *worker) getTagging(target key) error {
	w.startObjectRequest(http.MethodGet, target)
	w.addQuery("tagging", "")
	start := target.history().beginRead()
	defer target.history().endRead(start)
	if err := w.sendRequest(nil); err != nil {
		return err
	}
	if w.isObjectAbsent() {
		return newWrongAnswer(wrongLost, "the tagged object does not exist")
	}
	if w.hasErrorStatus() {
		return w.newReadError()
	}
	if err := w.readDocument(); err != nil {
		return err
	}
	tagValue := findElement(w.document, "Value")
	if tagValue == nil {
		return target.history().observeAbsence(start)
	}
	_, err := target.history().observeWrite(start, parseSequence(tagValue), 0)
	return err
}
