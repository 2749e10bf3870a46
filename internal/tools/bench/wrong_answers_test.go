package bench

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func selectOldest([]*fakeObject) int { return 0 }

func selectNone([]*fakeObject) int { return -1 }

func selectPrevious(versions []*fakeObject) int { return max(0, len(versions)-2) }

func selectLastPut(versions []*fakeObject) (index int) {
	for index = len(versions) - 1; versions[index] == nil; {
		index--
	}
	return index
}

func editResponse(edit func(*httptest.ResponseRecorder)) faults {
	return faults{editResponse: func(response *httptest.ResponseRecorder, _ *http.Request) { edit(response) }}
}

func editBody(edit func([]byte) []byte) faults {
	return editResponse(func(response *httptest.ResponseRecorder) {
		response.Body = bytes.NewBuffer(edit(response.Body.Bytes()))
	})
}

func replaceText(old, replacement string) faults {
	return editBody(func(body []byte) []byte { return bytes.ReplaceAll(body, []byte(old), []byte(replacement)) })
}

func setHeader(name, value string) faults {
	return editResponse(func(response *httptest.ResponseRecorder) { response.Header().Set(name, value) })
}

// resizeBody returns well-formed responses of another length. net/http sends those above 2 KiB in chunks.
func resizeBody(length int) faults {
	return editResponse(func(response *httptest.ResponseRecorder) {
		response.Header().Del("Content-Length")
		response.Body.Write(make([]byte, length))
		response.Body.Truncate(length)
	})
}

// mixVersions replaces the second half of the newest version with that of the oldest.
func mixVersions(versions []*fakeObject) int {
	copy(versions[len(versions)-1].data[2048:], versions[0].data[2048:])
	return len(versions) - 1
}

func TestEveryCheckDetectsItsFault(t *testing.T) {
	shiftRange := faults{interceptRequest: func(_ http.ResponseWriter, request *http.Request) bool {
		request.Header.Set("Range", "bytes=1-2048")
		return false
	}}
	ignorePuts := faults{interceptRequest: func(_ http.ResponseWriter, request *http.Request) bool { return request.Method == http.MethodPut }}
	flipLastBit := faults{editResponse: func(response *httptest.ResponseRecorder, request *http.Request) {
		if request.Method == http.MethodGet {
			response.Body.Bytes()[response.Body.Len()-1] ^= 1
		}
	}}
	swapBlocks := faults{selectVersion: func(versions []*fakeObject) int {
		if object := versions[len(versions)-1]; len(object.data) > 8192 {
			object.data = slices.Concat(object.data[4096:8192], object.data[:4096], object.data[8192:])
		}
		return len(versions) - 1
	}}
	rejectAppliedPuts := func(status int, code string) faults {
		return faults{editResponse: func(response *httptest.ResponseRecorder, request *http.Request) {
			if request.Method == http.MethodPut {
				*response = *httptest.NewRecorder()
				writeError(response, status, code, "")
			}
		}}
	}
	loseBucket := faults{interceptRequest: func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodGet {
			writeError(writer, http.StatusNotFound, "NoSuchBucket", "")
		}
		return request.Method == http.MethodGet
	}}
	repeatBody := editBody(func(body []byte) []byte { return slices.Concat(body, body) })
	testCases := []struct {
		name, workload string
		injected       faults
		expectedKind   string
	}{
		{"stale get", "get,put", faults{selectVersion: selectPrevious}, wrongStale},
		{"stale head", "head,put", faults{selectVersion: selectPrevious}, wrongStale},
		{"stale range", "range,put", faults{selectVersion: selectPrevious}, wrongStale},
		{"lost copy", "get,copy", faults{selectVersion: selectOldest}, wrongStale},
		{"lost multipart upload", "get,multipart", faults{selectVersion: selectOldest}, wrongStale},
		{"lost object", "get", faults{selectVersion: selectNone}, wrongLost},
		{"lost bucket", "get,put", loseBucket, wrongLost},
		{"lost bucket of a version", "get-version,put", loseBucket, wrongLost},
		{"lost bucket of tags", "get-tagging", loseBucket, wrongLost},
		{"lost bucket of a listing", "list,put", loseBucket, wrongLost},
		{"revived delete", "get,put,delete", faults{selectVersion: selectLastPut}, wrongRevived},
		{"revived batch delete", "head,delete-objects", faults{selectVersion: selectLastPut}, wrongRevived},
		{"applied rejected write", "get,put", rejectAppliedPuts(http.StatusBadRequest, "BadDigest"), wrongStale},
		{"applied refused write", "get,put", rejectAppliedPuts(http.StatusServiceUnavailable, "SlowDown"), wrongStale},
		{"unknown write", "get", setHeader(sequenceHeader, "999"), wrongPhantom},
		{"missing metadata", "head", setHeader(sequenceHeader, ""), wrongPhantom},
		{"mixed versions", "get,put", faults{selectVersion: mixVersions}, wrongBytes},
		{"flipped bit", "get", flipLastBit, wrongBytes},
		{"flipped bit in range", "range", flipLastBit, wrongBytes},
		{"reordered blocks", "get,multipart", swapBlocks, wrongBytes},
		{"truncated object", "get", resizeBody(100), wrongLength},
		{"truncated chunked body", "get", resizeBody(4095), wrongLength},
		{"extended chunked body", "get", resizeBody(4097), wrongLength},
		{"head length", "head", setHeader("Content-Length", "7"), wrongLength},
		{"changed etag", "get", setHeader("Etag", `"0"`), wrongETag},
		{"etag is not the md5", "put", setHeader("Etag", `"0"`), wrongETag},
		{"shifted range", "range", shiftRange, wrongRange},
		{"refused valid range", "range", editResponse(func(response *httptest.ResponseRecorder) { response.Code = 416 }), wrongRange},
		{"other version", "get-version,put", faults{selectVersion: selectOldest}, wrongVersion},
		{"lost version", "get-version,put", faults{selectVersion: selectNone}, wrongLost},
		{"missing version id", "put", setHeader("X-Amz-Version-Id", "null"), wrongVersion},
		{"lost tags", "get-tagging,put-tagging", ignorePuts, wrongLost},
		{"lost tagged object", "get-tagging", faults{selectVersion: selectNone}, wrongLost},
		{"changed tag", "get-tagging,put-tagging", replaceText("<Value>", "<Value>999"), wrongPhantom},
		{"incomplete batch delete", "delete-objects", replaceText("01</Key>", "02</Key>"), wrongResponse},
		{"unlisted key", "list", faults{selectListed: selectNone}, wrongListing},
		{"stale listed etag", "list,put", faults{selectListed: selectOldest}, wrongListing},
		{"listed deleted key", "list,delete", faults{selectListed: selectLastPut}, wrongListing},
		{"listed size", "list", replaceText("<Size>", "<Size>1"), wrongListing},
		{"listed foreign key", "list", replaceText("<Key>", "<Key>x"), wrongListing},
		{"repeated keys", "list", repeatBody, wrongListing},
		{"empty listing document", "list", resizeBody(0), wrongResponse},
		{"unlisted prefix", "list-delimiter", faults{selectListed: selectNone}, wrongListing},
		{"listed deleted prefix", "list-delimiter,delete-objects", faults{selectListed: selectLastPut}, wrongListing},
		{"repeated prefixes", "list-delimiter", repeatBody, wrongListing},
		{"ignored delimiter", "list-delimiter", replaceText("CommonPrefixes", "Contents"), wrongListing},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			store, options := startStore(t)
			options.Workload, options.Payload, options.Versioning, options.StrictList = testCase.workload, payloadMD5, true, true
			options.ConnectionCount, options.KeyCount, options.OperationCount = 1, 3, 30
			g := preloadGenerator(t, options)
			store.setFaults(testCase.injected)
			report, err := g.Run(t.Context())
			if !errors.Is(err, ErrWrongAnswer) || len(report.WrongAnswers) != 1 || report.WrongAnswers[testCase.expectedKind].Count == 0 {
				t.Errorf("err=%v, expected only wrong answers of kind=%s:\n%v", err, testCase.expectedKind, report)
			}
		})
	}
}

func TestStaleListingsAreCountedWithoutStrictList(t *testing.T) {
	store, options := startStore(t)
	options.Workload, options.OperationCount = "list", 20
	g := preloadGenerator(t, options)
	store.setFaults(faults{selectListed: selectNone})
	if report := runAndVerify(t, g); report.StaleListingCount != 20 {
		t.Errorf("stale_listings=%d, expected 20", report.StaleListingCount)
	}
}
