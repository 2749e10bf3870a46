package storage

import "bytes"

const (
	// auditPageBytes take a hard disk over four times as long as the seek to them.
	auditPageBytes = 6 << 20
	// A page in key order has up to maxAuditPageLength blobs.
	maxAuditPageLength = 1024
)

// AuditedBlob is one blob of an AuditPage.
type AuditedBlob struct {
	Key, Header []byte
	Size        int
}

// AuditPage is a part of a pass over all blobs.
type AuditPage struct {
	Blobs []AuditedBlob
	// NextCursor is nil after the last page. It stays valid when the device is opened again.
	NextCursor []byte
	// IsPrefetched means that the AuditReader holds the bytes of Blobs until its next page.
	IsPrefetched bool

	byteCount int
}

func (p *AuditPage) addBlob(key, header []byte, size int) {
	p.Blobs = append(p.Blobs, AuditedBlob{Key: bytes.Clone(key), Header: bytes.Clone(header), Size: size})
	p.byteCount += size
}

func (p *AuditPage) isFull() bool {
	return len(p.Blobs) >= maxAuditPageLength || p.byteCount >= auditPageBytes
}

// AuditReader is the view of WithoutCaches for a pass, which lists every blob that exists from its first page to its last.
type AuditReader interface {
	Store
	// ReadPage returns the page at cursor, which is nil for the first page.
	ReadPage(cursor []byte) (AuditPage, error)
}

// NewAuditReader lists the blobs in physical order if store has costly seeks, and otherwise in key order. release ends the use of reader.
func NewAuditReader(store Store, priority Priority) (reader AuditReader, release func()) {
	view, releaseView := WithoutCaches(store, priority)
	uncached, isDevice := view.(*uncachedView)
	if !isDevice || !uncached.HasCostlySeeks() {
		return keyOrderReader{view}, releaseView
	}
	physical := &physicalOrderReader{uncachedView: uncached}
	return physical, func() {
		physical.window.memory.Release()
		releaseView()
	}
}

// The first byte of a cursor is its phase. A key follows keyPhase.
const (
	keyPhase byte = iota
	containerPhase
	segmentPhase
)

// makeKeyPhaseRanges takes the cursor of another phase for the first one.
func makeKeyPhaseRanges(cursor []byte) []KeyRange {
	if len(cursor) == 0 || cursor[0] != keyPhase {
		return []KeyRange{{}}
	}
	return []KeyRange{{Lower: cursor[1:]}}
}

type keyOrderReader struct{ Store }

func (r keyOrderReader) ReadPage(cursor []byte) (page AuditPage, err error) {
	err = r.ScanBlobs(makeKeyPhaseRanges(cursor), func(key, header []byte, size int) bool {
		if page.isFull() {
			page.NextCursor = append([]byte{keyPhase}, key...)
			return false
		}
		page.addBlob(key, header, size)
		return true
	})
	return page, err
}
