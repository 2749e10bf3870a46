package object

import (
	"log/slog"
	"math"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/blob"
	"ringstore/internal/sched"
)

const (
	// A spill extends the newest page while that is smaller than mergedPageSize bytes.
	mergedPageSize = 128 << 10
	// promotedVersionCount is the number of versions that return to a record that has none above its pages.
	promotedVersionCount = 8
	// metadataCacheCapacity bounds the decoded pages of a Service, and its decoded manifests.
	metadataCacheCapacity = 8 << 20
	// decodedSizeFactor approximates the memory that one encoded byte occupies once decoded.
	decodedSizeFactor = 3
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
	ref := &pageRef{Oldest: math.MaxInt64, VersionCount: len(versions)}
	for index := range versions {
		position := versions[index].Timestamp
		if versions[index].TrashedBy != 0 {
			position = versions[index].TrashedAt
		}
		ref.Newest, ref.Oldest = max(ref.Newest, position), min(ref.Oldest, position)
	}
	m.data, m.blobRef = encode(&page{versions}), &ref.Blob
	return ref
}

// commitWithPaging is commitBuffered that does the work on pages for which the Machine asks.
func (h *handle) commitWithPaging(m *mutation) (result, error) {
	for attempt := range maxAttemptCount {
		applied, err := h.commitBuffered(m)
		var prepare func() error
		switch GetCode(err) {
		case codeNeedsPage:
			prepare = func() error { return h.rewritePage(m) }
		case codeNeedsPromotion:
			prepare = h.promoteVersions
		case codeNeedsSpill:
			prepare = h.spillVersions
		case codeNeedsTrashSpill:
			prepare = h.spillTrash
		default:
			h.spillIfRequested(applied)
			return applied, err
		}
		if attempt > 0 {
			h.runtime.Sleep(sched.Jitter(h.runtime, conflictDelay<<(attempt-1)))
		}
		if err := prepare(); err != nil {
			return result{}, err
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
	if err != nil || len(value.Versions) <= keptVersionCount+1 {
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
	if len(value.Pages) > 0 {
		if newest := value.Pages[0]; newest.Blob.Size < mergedPageSize && !value.hasNullVersionBetween(newest.Oldest, spilled[0].Timestamp) {
			older, err := h.readPage(newest)
			if err != nil {
				return err
			}
			request.Replaced, contents = []blob.ID{newest.Blob.ID}, slices.Concat(spilled, older)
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
	count := min(len(versions), promotedVersionCount)
	request := &repageCommand{Replaced: []blob.ID{value.Pages[0].Blob.ID}, Promoted: versions[:count]}
	return h.commitRepage(command{Repage: request}, request, versions[count:])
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
