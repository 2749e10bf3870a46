package bench

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

const (
	// deleteBatchLength is the number of keys in a DeleteObjects request.
	deleteBatchLength    = 10
	defaultPartCount     = 4
	maxVersionsPerWorker = 256
)

// finishWrite records the outcome of a write and returns err, or else a wrong answer. After any
// error except a rejection the outcome is unknown, and the write stays pending.
func finishWrite(target key, value write, err error) error {
	if err == nil {
		return target.history().acknowledgeWrite(value.Sequence, value.ETagHash)
	}
	if failure, ok := errors.AsType[*requestError](err); ok && failure.isRejected {
		return cmp.Or(target.history().rejectWrite(value.Sequence), err)
	}
	return err
}

// beginObjectWrite starts the request that carries the metadata of a new object.
func (w *worker) beginObjectWrite(method string, target key, seed uint64, size int64) write {
	value := target.history().beginWrite(write{Seed: seed, Size: size, Exists: true})
	w.startObjectRequest(method, target)
	w.addHeader(sequenceHeader, formatSequence(value.Sequence))
	w.current.byteCount, w.current.isLarge = size, size > maxSmallObjectBytes
	return value
}

func (w *worker) drawSize() int64 { return w.generator.sizes.drawValue(w.random).drawSize(w.random) }

func (w *worker) putObject(target key) error {
	// Content seeds do not derive from Options.Seed, so that no run repeats the bytes of another.
	return w.uploadObject(target, w.beginObjectWrite(http.MethodPut, target, rand.Uint64(), w.drawSize()))
}

// uploadObject sends the started PutObject request and records its outcome.
func (w *worker) uploadObject(target key, value write) error {
	err := w.uploadContent(content{value.Seed, 0, value.Size})
	value.ETagHash = w.hashResponseETag()
	if err = finishWrite(target, value, err); err != nil || !w.options.Versioning {
		return err
	}
	version := objectVersion{target, value, string(w.response.Peek("X-Amz-Version-Id"))}
	switch {
	case version.id == "" || version.id == "null":
		return newWrongAnswer(wrongVersion, "version_id=%q in a versioned bucket", version.id)
	case len(w.versions) < maxVersionsPerWorker:
		w.versions = append(w.versions, version)
	default:
		w.versions[w.random.IntN(len(w.versions))] = version
	}
	return nil
}

func (w *worker) copyObject(target key) error {
	space := w.generator.spaces[target.set.policy]
	source := key{&space.fixed, space.getFixedIndex(target)}
	sourceValue, _ := source.history().getLatest()
	value := w.beginObjectWrite(http.MethodPut, target, sourceValue.Seed, sourceValue.Size)
	w.addHeader("x-amz-copy-source", w.formatPath(source))
	w.addHeader("x-amz-metadata-directive", "REPLACE")
	return w.commitObject(target, value, nil)
}

// commitObject sends CopyObject or CompleteMultipartUpload, which can return an error with status 200.
func (w *worker) commitObject(target key, value write, body []byte) error {
	err := w.exchangeDocuments(body)
	etag := findElement(w.document, "ETag")
	if err == nil && etag == nil {
		err = w.newStatusError()
	}
	value.ETagHash = hashETag(etag)
	return finishWrite(target, value, err)
}

func (w *worker) uploadMultipart(target key) error {
	size := defaultPartCount * w.options.PartBytes
	if w.options.Sizes != "" {
		size = w.drawSize()
	}
	value := w.beginObjectWrite(http.MethodPost, target, rand.Uint64(), size)
	w.addQuery("uploads", "")
	if err := w.exchangeDocuments(nil); err != nil {
		return cmp.Or(target.history().rejectWrite(value.Sequence), err)
	}
	uploadID := html.UnescapeString(string(findElement(w.document, "UploadId")))
	startUploadRequest := func(method string) {
		w.startObjectRequest(method, target)
		w.addQuery("uploadId", uploadID)
	}
	manifest := []byte("<CompleteMultipartUpload>")
	for partIndex := range max(1, divideRoundingUp(size, w.options.PartBytes)) {
		offset, start := partIndex*w.options.PartBytes, time.Now()
		part := content{value.Seed, offset, min(w.options.PartBytes, size-offset)}
		startUploadRequest(http.MethodPut)
		w.addQuery("partNumber", strconv.FormatInt(partIndex+1, 10))
		if err := w.uploadContent(part); err != nil {
			startUploadRequest(http.MethodDelete)
			_ = w.exchangeDocuments(nil) // A failed abort only leaves parts on the server.
			return cmp.Or(target.history().rejectWrite(value.Sequence), err)
		}
		w.addSample(sample{operation: operationUploadPart, policy: target.set.policy, start: start, byteCount: part.length})
		manifest = fmt.Appendf(manifest, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", partIndex+1, w.response.Peek("Etag"))
	}
	start := time.Now()
	startUploadRequest(http.MethodPost)
	err := w.commitObject(target, value, append(manifest, "</CompleteMultipartUpload>"...))
	if err == nil {
		w.addSample(sample{operation: operationComplete, policy: target.set.policy, start: start})
	}
	return err
}

func (w *worker) deleteObject(target key) error {
	value := target.history().beginWrite(write{})
	w.startObjectRequest(http.MethodDelete, target)
	return finishWrite(target, value, w.exchangeDocuments(nil))
}

// deleteObjects deletes the aligned batch of keys that contains member.
func (w *worker) deleteObjects(member key) error {
	firstIndex := member.index / deleteBatchLength * deleteBatchLength
	values := make([]write, min(deleteBatchLength, member.set.keyCount-firstIndex))
	body := []byte("<Delete>")
	for offset := range values {
		target := key{member.set, firstIndex + offset}
		values[offset] = target.history().beginWrite(write{})
		body = append(target.appendName(append(body, "<Object><Key>"...)), "</Key></Object>"...)
	}
	w.startBucketRequest(http.MethodPost, member)
	w.addQuery("delete", "")
	requestErr := w.exchangeDocuments(append(body, "</Delete>"...))
	var result error
	for offset, value := range values {
		target, err := key{member.set, firstIndex + offset}, requestErr
		if err == nil {
			err = findDeleteOutcome(w.document, target.String())
		}
		if err = finishWrite(target, value, err); result == nil || errors.Is(err, ErrWrongAnswer) {
			result = err
		}
	}
	return result
}

func findDeleteOutcome(document []byte, name string) error {
	for element := range iterateElements(document, "Deleted") {
		if string(findElement(element, "Key")) == name {
			return nil
		}
	}
	for element := range iterateElements(document, "Error") {
		// An Error element without a key is the failure of the whole request.
		if failedName := findElement(element, "Key"); failedName == nil || string(failedName) == name {
			return &requestError{kind: "200 " + string(findElement(element, "Code")), detail: string(findElement(element, "Message"))}
		}
	}
	return newWrongAnswer(wrongResponse, "the result of DeleteObjects omits key=%s", name)
}

func (w *worker) putTagging(target key) error {
	value := target.history().beginWrite(write{Exists: true})
	w.startObjectRequest(http.MethodPut, target)
	w.addQuery("tagging", "")
	body := fmt.Appendf(nil, "<Tagging><TagSet><Tag><Key>write</Key><Value>%d</Value></Tag></TagSet></Tagging>", value.Sequence)
	return finishWrite(target, value, w.exchangeDocuments(body))
}
