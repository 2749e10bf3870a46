package object

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"ringstore/internal/blob"
	"ringstore/internal/sched"
)

const (
	// A spill extends the newest page while that is smaller than mergedPageSize bytes.
	mergedPageSize = 128 << 10
	// promotedVersionsSize is the size in bytes at which no further version returns from a page to the record.
	promotedVersionsSize = 2 << 10
	// metadataCacheCapacity bounds the decoded pages of a Service, and its decoded manifests.
	metadataCacheCapacity = 8 << 20
	// decodedSizeFactor approximates the memory that one encoded byte occupies once decoded.
	decodedSizeFactor = 3

	pagingLockCount   = 64
	pagingLockTimeout = 20 * time.Second
)

// readMetadataBlob returns a decoded page or manifest, which the caller must not modify.
func readMetadataBlob[T any, P interface {
	*T
	msgp.Unmarshaler
}](h *handle, decoded *cache[blob.ID, P], ref blob.Ref) (P, error) {
	if message, found := decoded.find(ref.ID); found {
		return message, nil
	}
	encoded, err := h.blobs.ReadAll(h.key, ref, nil)
	if err != nil {
		return nil, convertError(err, CodeServiceUnavailable)
	}
	message := P(new(T))
	if err := decode(encoded, message); err != nil {
		return nil, err
	}
	decoded.add(ref.ID, message, decodedSizeFactor*len(encoded), metadataCacheCapacity)
	return message, nil
}

func (h *handle) readPage(ref pageRef) ([]descriptor, error) {
	decoded, err := readMetadataBlob(h, &h.pages, ref.Blob)
	if err != nil {
		return nil, err
	}
	return decoded.Versions, nil
}

// readAllVersions returns a copy of inline, followed by the versions of pages.
func (h *handle) readAllVersions(inline []descriptor, pages []pageRef) ([]descriptor, error) {
	versions := slices.Clone(inline)
	for _, ref := range pages {
		paged, err := h.readPage(ref)
		if err != nil {
			return nil, err
		}
		versions = append(versions, paged...)
	}
	return versions, nil
}

// readVersionParts returns the manifest's parts or, for any other version, its bytes as one part.
func (h *handle) readVersionParts(version *descriptor) ([]part, error) {
	if version.PartCount == 0 {
		return []part{{1, version.Timestamp, version.MD5, version.Checksum, version.Blob}}, nil
	}
	decoded, err := readMetadataBlob(h, &h.manifests, version.Blob)
	if err != nil {
		return nil, err
	}
	return decoded.Parts, nil
}

// attachPage makes a page of versions the blob of m, and returns the pageRef for m.command. It
// returns nil if versions is empty.
func (m *mutation) attachPage(versions []descriptor) *pageRef {
	if len(versions) == 0 {
		m.data, m.blobRef = nil, nil
		return nil
	}
	ref := new(makePageRef(versions))
	m.data, m.blobRef = encode(&page{versions}), &ref.Blob
	return ref
}

// makePageRef leaves the Blob zero.
func makePageRef(versions []descriptor) pageRef {
	ref := pageRef{Oldest: math.MaxInt64, VersionCount: len(versions)}
	for index := range versions {
		position := versions[index].Timestamp
		if versions[index].TrashedBy != 0 {
			position = versions[index].TrashedAt
		}
		ref.Newest, ref.Oldest = max(ref.Newest, position), min(ref.Oldest, position)
		ref.ByteCount += versions[index].Size
	}
	return ref
}

// commitWithPaging is commitBuffered that does the work on pages for which the Machine asks.
func (h *handle) commitWithPaging(m *mutation) (result, error) {
	applied, err := h.commitBuffered(m)
	if isPagingRefusal(err) {
		applied, err = h.retryWithPaging(m, err)
	}
	h.spillIfRequested(applied)
	return applied, err
}

func isPagingRefusal(err error) bool {
	code := GetCode(err)
	return code == codeNeedsPage || code == codeNeedsPromotion || code == codeNeedsSpill || code == codeNeedsTrashSpill
}

func (h *handle) retryWithPaging(m *mutation, refusal error) (applied result, err error) {
	lock := h.pagingLocks[xxh3.HashString(string(h.key))%pagingLockCount]
	if !lock.Acquire(1, h.runtime.Now().Add(pagingLockTimeout)) {
		return result{}, newError(CodeSlowDown, "other changes to old versions did not finish within timeout=%v", pagingLockTimeout)
	}
	defer lock.Release(1)
	for attempt := range maxAttemptCount {
		if attempt > 0 {
			h.runtime.Sleep(sched.Jitter(h.runtime, conflictDelay<<(attempt-1)))
		}
		switch GetCode(refusal) {
		case codeNeedsPage:
			err = h.rewritePage(m)
		case codeNeedsPromotion:
			err = h.promoteVersions()
		case codeNeedsSpill:
			err = h.spillVersions()
		default:
			err = h.spillTrash()
		}
		if err != nil {
			return result{}, err
		}
		if applied, refusal = h.commitBuffered(m); !isPagingRefusal(refusal) {
			return applied, refusal
		}
	}
	return result{}, newError(CodeSlowDown, "the version pages of the key changed during each of %d attempts", maxAttemptCount)
}

// rewritePage adds to a Delete, Edit or Remove command the page that holds its version, as it is
// after the command.
func (h *handle) rewritePage(m *mutation) error {
	var s selector
	switch {
	case m.command.Delete != nil:
		s = m.command.Delete.Selector
	case m.command.Edit != nil:
		s = m.command.Edit.Selector
	case m.command.Remove != nil:
		s = m.command.Remove.Selector
	}
	m.command.Page, m.data = nil, nil
	value, err := h.readValue()
	pageIndex := value.findPageIndex(s)
	if err != nil || pageIndex < 0 {
		return err
	}
	versions, err := h.readPage(value.Pages[pageIndex])
	if err != nil {
		return err
	}
	paged := &pagedVersion{PageID: value.Pages[pageIndex].Blob.ID}
	if index := findVersionIndex(versions, s); index >= 0 {
		rewritten := slices.Clone(versions)
		if m.command.Edit != nil {
			m.command.Edit.applyTo(&rewritten[index].Attributes)
		} else {
			rewritten = slices.Delete(rewritten, index, index+1)
		}
		paged.Version, paged.NewerCount, paged.Replacement = &versions[index], index, m.attachPage(rewritten)
	}
	m.command.Page = paged
	return nil
}

// spillIfRequested only logs a failure: the write has succeeded, and a later one spills again.
func (h *handle) spillIfRequested(applied result) {
	if !applied.ShouldSpill {
		return
	}
	if err := h.spillVersions(); err != nil {
		slog.Debug("version spill failed", "key", h.key, "error", err)
	}
}

// spillVersions moves the oldest versions of the record to the newest page.
func (h *handle) spillVersions() error {
	value, err := h.readValue()
	if err != nil || !value.canSpill() {
		return err
	}
	// A page never spans the null version, so the versions on its two sides move separately.
	spilled := value.Versions[keptVersionCount:]
	if index := findVersionIndex(spilled, selector{IsNull: true}); index == len(spilled)-1 {
		spilled = spilled[:index]
	} else {
		spilled = spilled[index+1:]
	}
	request, contents := &repageCommand{Spilled: spilled}, spilled
	if len(value.Pages) > 0 && !value.hasNullVersionBetween(value.Pages[0].Oldest, spilled[0].Timestamp) {
		if contents, err = h.mergePage(request, value.Pages[0]); err != nil {
			return err
		}
	}
	return h.commitRepage(command{Repage: request}, request, contents)
}

// promoteVersions moves the newest versions of the newest page to the record.
func (h *handle) promoteVersions() error {
	value, err := h.readValue()
	if err != nil || len(value.Pages) == 0 || len(value.Versions) > keptVersionCount {
		return err
	}
	versions, err := h.readPage(value.Pages[0])
	if err != nil {
		return err
	}
	count := countPromotedVersions(versions)
	request := &repageCommand{Replaced: []blob.ID{value.Pages[0].Blob.ID}, Promoted: versions[:count]}
	return h.commitRepage(command{Repage: request}, request, versions[count:])
}

// countPromotedVersions returns the length of the prefix of versions that returns to the record.
func countPromotedVersions(versions []descriptor) int {
	count := 0
	for size := 0; count < len(versions) && size < promotedVersionsSize; count++ {
		size += versions[count].Msgsize()
	}
	return count
}

// mergePage makes request replace the page ref if that is small, and returns the contents of the added page.
func (h *handle) mergePage(request *repageCommand, ref pageRef) ([]descriptor, error) {
	if ref.Blob.Size >= mergedPageSize {
		return request.Spilled, nil
	}
	request.Replaced = []blob.ID{ref.Blob.ID}
	older, err := h.readPage(ref)
	return slices.Concat(request.Spilled, older), err
}

// commitRepage applies request, which is the operation of c, with contents as its added page. A
// conflict is no error: another writer has changed the pages, and the caller's command is tried again.
func (h *handle) commitRepage(c command, request *repageCommand, contents []descriptor) error {
	m := &mutation{key: h.key, command: c}
	request.Added = m.attachPage(contents)
	if _, err := h.commitBuffered(m); GetCode(err) != codeNeedsPage {
		return err
	}
	return nil
}
