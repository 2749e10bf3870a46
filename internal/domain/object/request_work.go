package object

import (
	"io"
	"time"

	"ringstore/internal/replication/register"
)

// The transfer of each workSegmentSize bytes is no delay of its request for up to maxSegmentDuration.
// The limit applies to each segment, so that a large transfer cannot hide a long wait for the nodes.
const (
	workSegmentSize    = 16 << 20
	maxSegmentDuration = 4 * time.Second
)

// startWork is register.TimedRequest.StartWork, and does nothing for another kind of request.
func (h *objectRequest) startWork() (finishWork func(maxDuration time.Duration)) {
	if request, isTimed := h.getRequestAuthorizer().(register.TimedRequest); isTimed {
		return request.StartWork()
	}
	return func(time.Duration) {}
}

// workReader reports the transfer of source as work of request. The caller calls finishSegment when the transfer has ended.
type workReader struct {
	source     io.Reader
	request    *objectRequest
	finishWork func(maxDuration time.Duration)
	byteCount  int64
}

func (h *objectRequest) startTransfer(source io.Reader) *workReader {
	return &workReader{source: source, request: h, finishWork: h.startWork()}
}

func (r *workReader) Read(destination []byte) (int, error) {
	byteCount, err := r.source.Read(destination)
	segmentIndex := r.byteCount / workSegmentSize
	r.byteCount += int64(byteCount)
	if r.byteCount/workSegmentSize > segmentIndex {
		r.finishSegment()
		r.finishWork = r.request.startWork()
	}
	return byteCount, err
}

// finishSegment gives a short last segment the limit of a whole one, because it includes the writes of the buffered earlier bytes.
func (r *workReader) finishSegment() {
	r.finishWork(maxSegmentDuration * time.Duration(min(r.byteCount, workSegmentSize)) / workSegmentSize)
}
