package blob

// Throttle paces the pieces of a large transfer: the spans of a read, and the extents of an upload.
type Throttle interface {
	// AcquirePiece waits until the nodes may read or store byteCount bytes. release follows their reply, perhaps in another task.
	AcquirePiece(byteCount int) (release func())
}

// throttleFetch waits for throttle, which may be nil, and returns the function that fetches the span.
func (r *rangeReader) throttleFetch(throttle Throttle) func() *rangeReader {
	if throttle == nil {
		return r.fetchRange
	}
	release := throttle.AcquirePiece(r.end - r.start)
	return func() *rangeReader {
		defer release()
		return r.fetchRange()
	}
}

// throttleStore waits for throttle, which may be nil, and returns the function that stores the extent.
func (w *extentWriter) throttleStore(throttle Throttle) func() storedExtent {
	if throttle == nil {
		return w.encodeAndStore
	}
	release := throttle.AcquirePiece(int(w.header.ExtentSize))
	return func() storedExtent {
		defer release()
		return w.encodeAndStore()
	}
}
