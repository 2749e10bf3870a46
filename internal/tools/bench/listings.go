package bench

import (
	"net/http"
	"strconv"
	"strings"
)

// directoryRead is a read of the keys of one directory. A listing is compared with the candidates of each key, but does not
// constrain later reads, because stores may update listings asynchronously.
type directoryRead struct {
	first     key
	histories []*history
	starts    []tick
}

func beginDirectoryRead(member key) directoryRead {
	startIndex, endIndex := member.getDirectoryBounds()
	read := directoryRead{key{member.set, startIndex}, make([]*history, endIndex-startIndex), make([]tick, endIndex-startIndex)}
	for offset := range read.histories {
		read.histories[offset] = read.getKey(offset).acquireHistory()
		read.starts[offset] = read.histories[offset].beginRead()
	}
	return read
}

func (r *directoryRead) getKey(offset int) key { return key{r.first.set, r.first.index + offset} }

func (r *directoryRead) endRead() {
	for offset := range r.histories {
		r.histories[offset].endRead(r.starts[offset])
		r.getKey(offset).releaseHistory()
	}
}

// findStaleName returns a key whose element of entries matches none of its candidates.
func (r *directoryRead) findStaleName(entries []write) string {
	for offset, entry := range entries {
		if !r.histories[offset].hasCandidate(r.starts[offset], func(value write) bool {
			return value.Exists == entry.Exists && value.Size == entry.Size && value.acceptsETag(entry.ETagHash)
		}) {
			return r.getKey(offset).String()
		}
	}
	return ""
}

// parseListedObject parses a Contents element, whose key must have an index in [minIndex, endIndex) of set.
func parseListedObject(element []byte, set *keySet, minIndex, endIndex int) (key, write, error) {
	name := findElement(element, "Key")
	listed, isValid := set.parseKey(name)
	if !isValid || listed.index < minIndex || listed.index >= endIndex {
		return listed, write{}, newWrongAnswer(wrongListing, "listed key=%q is unknown, outside the prefix, repeated or out of order", name)
	}
	size, err := strconv.ParseInt(string(findElement(element, "Size")), 10, 64)
	if err != nil || !listed.wasWritten() {
		return listed, write{}, newWrongAnswer(wrongListing, "listed key=%q was never written or has no size", name)
	}
	return listed, write{Exists: true, Size: size, ETagHash: hashETag(findElement(element, "ETag"))}, nil
}

// listObjects lists the directory of member, or with a delimiter the directories from that one on.
func (w *worker) listObjects(kind operation, member key) error {
	read := beginDirectoryRead(member)
	defer read.endRead()

	w.startBucketRequest(http.MethodGet, member)
	w.addQuery("list-type", "2")
	directory, checkListing := string(member.appendDirectory(nil)), w.checkKeys
	if kind == operationList {
		w.addQuery("prefix", directory)
	} else {
		checkListing = w.checkCommonPrefixes
		w.addQuery("prefix", member.set.prefix)
		w.addQuery("delimiter", "/")
		w.addQuery("start-after", strings.TrimSuffix(directory, "/"))
		w.addQuery("max-keys", strconv.Itoa(keysPerDirectory))
	}
	if err := w.sendRequest(nil); err != nil {
		return err
	}
	if w.hasErrorStatus() {
		return w.newReadError()
	}
	if err := w.readDocument(); err != nil {
		return err
	}
	if findElement(w.document, "IsTruncated") == nil {
		return newWrongAnswer(wrongResponse, "the listing has no IsTruncated element")
	}
	staleName, err := checkListing(&read)
	w.current.isStaleListing = staleName != ""
	if w.current.isStaleListing && w.options.StrictList {
		return newWrongAnswer(wrongListing, "the listing is stale for name=%s", staleName)
	}
	return err
}

// checkKeys returns a key whose entry, or absence, matches none of its candidates.
func (w *worker) checkKeys(read *directoryRead) (staleName string, err error) {
	var entries [keysPerDirectory]write
	coveredCount := 0
	for element := range iterateElements(w.document, "Contents") {
		listed, entry, err := parseListedObject(element, read.first.set, read.first.index+coveredCount, read.first.index+len(read.histories))
		if err != nil {
			return "", err
		}
		coveredCount = listed.index - read.first.index + 1
		entries[coveredCount-1] = entry
	}
	if !w.isListingTruncated() {
		coveredCount = len(read.histories)
	}
	return read.findStaleName(entries[:coveredCount]), nil
}

// checkCommonPrefixes checks the names and order of all prefixes, and the freshness of the first directory.
func (w *worker) checkCommonPrefixes(read *directoryRead) (staleName string, err error) {
	if findElement(w.document, "Contents") != nil {
		return "", newWrongAnswer(wrongListing, "the listing has a key that contains the delimiter")
	}
	isListed, minIndex := false, read.first.index
	for element := range iterateElements(w.document, "CommonPrefixes") {
		name := findElement(element, "Prefix")
		first, isValid := read.first.set.parseDirectory(name)
		if !isValid || first.index < minIndex || w.generator.getTenant(first) != w.tenant {
			return "", newWrongAnswer(wrongListing, "listed prefix=%q is unknown, repeated or out of order", name)
		}
		isListed, minIndex = isListed || first == read.first, first.index+1
	}
	if isEmptyPage := minIndex == read.first.index; isEmptyPage && w.isListingTruncated() {
		return "", nil
	}
	matchCount := 0
	for offset := range read.histories {
		if read.histories[offset].hasCandidate(read.starts[offset], func(value write) bool { return value.Exists == isListed }) {
			matchCount++
		}
	}
	if isListed && matchCount == 0 || !isListed && matchCount < len(read.histories) {
		return string(read.first.appendDirectory(nil)), nil
	}
	return "", nil
}

func (w *worker) isListingTruncated() bool {
	return string(findElement(w.document, "IsTruncated")) == "true"
}
