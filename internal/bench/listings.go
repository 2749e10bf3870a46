package bench

import (
	"net/http"
	"strconv"
	"strings"
)

// directoryRead is a read of every key of one directory. A listing is compared with the candidates
// of each key, but does not constrain later reads, because stores may update listings asynchronously.
type directoryRead struct {
	first     key
	histories []history
	starts    [keysPerDirectory]tick
}

// listObjects lists the directory of member, or with a delimiter the directories from that one on.
func (w *worker) listObjects(kind operation, member key) error {
	startIndex, endIndex := member.getDirectoryBounds()
	read := directoryRead{first: key{member.set, startIndex}, histories: member.set.histories[startIndex:endIndex]}
	for offset := range read.histories {
		read.starts[offset] = read.histories[offset].beginRead()
	}
	defer func() {
		for offset := range read.histories {
			read.histories[offset].endRead(read.starts[offset])
		}
	}()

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
	if err := w.exchangeDocuments(nil); err != nil {
		return err
	}
	if findElement(w.document, "IsTruncated") == nil {
		return newWrongAnswer(wrongResponse, "the listing has no IsTruncated element")
	}
	staleName, err := checkListing(&read)
	if w.current.isStaleListing = staleName != ""; w.current.isStaleListing && w.options.StrictList {
		return newWrongAnswer(wrongListing, "the listing is stale for name=%s", staleName)
	}
	return err
}

// checkKeys returns a key whose entry, or absence, matches none of its candidates.
func (w *worker) checkKeys(read *directoryRead) (staleName string, err error) {
	var entries [keysPerDirectory]write
	coveredCount := 0
	for element := range iterateElements(w.document, "Contents") {
		name := findElement(element, "Key")
		listed, isValid := read.first.set.parseKey(name)
		offset := listed.index - read.first.index
		if !isValid || offset < coveredCount || offset >= len(read.histories) {
			return "", newWrongAnswer(wrongListing, "listed key=%q is unknown, outside the prefix, repeated or out of order", name)
		}
		size, err := strconv.ParseInt(string(findElement(element, "Size")), 10, 64)
		if _, writeCount := listed.history().getLatest(); err != nil || writeCount == 0 {
			return "", newWrongAnswer(wrongListing, "listed key=%q was never written or has no size", name)
		}
		entries[offset], coveredCount = write{Exists: true, Size: size, ETagHash: hashETag(findElement(element, "ETag"))}, offset+1
	}
	if !w.isListingTruncated() {
		coveredCount = len(read.histories)
	}
	for offset, entry := range entries[:coveredCount] {
		if !read.histories[offset].hasCandidate(read.starts[offset], func(value write) bool {
			return value.Exists == entry.Exists && value.Size == entry.Size && value.acceptsETag(entry.ETagHash)
		}) {
			return key{read.first.set, read.first.index + offset}.String(), nil
		}
	}
	return "", nil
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
