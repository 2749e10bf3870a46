package bench

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"html"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"ringstore/internal/service/s3/sigv4"
)

type fakeObject struct {
	data                 []byte
	sequence, etag, tags string
}

func newFakeObject(data []byte, sequence string) *fakeObject {
	return &fakeObject{data: data, sequence: sequence, etag: fmt.Sprintf(`"%x"`, md5.Sum(data))}
}

type fakeBucket struct {
	owner, configuration string
	// versions holds every write of each key in order. A delete is nil.
	versions map[string][]*fakeObject
}

type fakeUpload struct {
	sequence string
	parts    map[string]*fakeObject
}

// faults makes a fakeStore incorrect. The functions run under its mutex.
type faults struct {
	// selectVersion and selectListed return the index of the version that a read or a listing returns.
	selectVersion, selectListed func(versions []*fakeObject) int
	// interceptRequest returns true if it has answered in place of the store.
	interceptRequest func(http.ResponseWriter, *http.Request) bool
	editResponse     func(*httptest.ResponseRecorder, *http.Request)
}

// fakeStore is a linearizable in-memory S3 server. The secret of a key is "secret-" plus its ID.
type fakeStore struct {
	verifier sigv4.Verifier
	mutex    sync.Mutex
	faults   faults
	buckets  map[string]*fakeBucket
	uploads  []*fakeUpload
}

func (s *fakeStore) setFaults(injected faults) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = injected
}

func (s *fakeStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	accessKey, body, err := s.authenticateRequest(request)
	if err != nil {
		writeError(writer, http.StatusForbidden, "SignatureDoesNotMatch", err.Error())
		return
	}
	response := httptest.NewRecorder()
	s.recordResponse(response, request, accessKey, body)
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	_, _ = writer.Write(response.Body.Bytes())
}

func (s *fakeStore) recordResponse(response *httptest.ResponseRecorder, request *http.Request, accessKey string, body []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.faults.interceptRequest != nil && s.faults.interceptRequest(response, request) {
		return
	}
	bucketName, name, _ := strings.Cut(request.URL.Path[1:], "/")
	switch bucket := s.buckets[bucketName]; {
	case bucket == nil && name == "" && request.Method == http.MethodPut:
		s.buckets[bucketName] = &fakeBucket{accessKey, string(body), map[string][]*fakeObject{}}
	case bucket == nil:
		writeError(response, http.StatusNotFound, "NoSuchBucket", "")
	case bucket.owner != accessKey:
		writeError(response, http.StatusForbidden, "AccessDenied", "")
	case name == "":
		s.serveBucket(response, request, bucket, body)
	default:
		s.serveObject(response, request, bucket, name, body)
	}
	if s.faults.editResponse != nil {
		s.faults.editResponse(response, request)
	}
}

func writeError(writer http.ResponseWriter, status int, code, message string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func (s *fakeStore) authenticateRequest(request *http.Request) (accessKey string, body []byte, err error) {
	signed := sigv4.Request{Method: request.Method, RawPath: request.URL.EscapedPath(), Path: request.URL.Path}
	signed.Headers = sigv4.Fields{{Name: "host", Value: request.Host}}
	for name, values := range request.Header {
		signed.Headers = append(signed.Headers, sigv4.Field{Name: strings.ToLower(name), Value: values[0]})
	}
	if signed.Query, err = sigv4.AppendQuery(nil, request.URL.RawQuery); err != nil {
		return "", nil, err
	}
	var signature sigv4.Signature
	if err := signature.Parse(&signed, time.Now()); err != nil || signature.AccessKeyID == "" {
		return "", nil, errors.Join(errors.New("no valid signature"), err)
	}
	if err := s.verifier.Verify(&signature, &signed, "secret-"+signature.AccessKeyID); err != nil {
		return "", nil, err
	}
	var claimed, actual string
	if payloadHash := request.Header.Get("X-Amz-Content-Sha256"); strings.HasPrefix(payloadHash, "STREAMING") {
		chunks := sigv4.NewChunkReader(request.Body, &signature)
		body, err = io.ReadAll(chunks)
		if request.Header.Get("X-Amz-Trailer") != "" {
			claimed = chunks.Trailers().Get(trailerName)
			actual = base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)))
		}
	} else {
		body, err = io.ReadAll(request.Body)
		claimed = request.Header.Get("Content-Md5")
		if payloadHash != sigv4.UnsignedPayload {
			claimed, actual = payloadHash, fmt.Sprintf("%x", sha256.Sum256(body))
		} else if claimed != "" {
			digest := md5.Sum(body)
			actual = base64.StdEncoding.EncodeToString(digest[:])
		}
	}
	if err == nil && claimed != actual {
		err = fmt.Errorf("digest=%s, expected %s", claimed, actual)
	}
	return signature.AccessKeyID, body, err
}

func selectObject(versions []*fakeObject, selectIndex func([]*fakeObject) int) *fakeObject {
	index := len(versions) - 1
	if selectIndex != nil && index >= 0 {
		index = selectIndex(versions)
	}
	if index < 0 {
		return nil
	}
	return versions[index]
}

func (s *fakeStore) serveObject(writer http.ResponseWriter, request *http.Request, bucket *fakeBucket, name string, body []byte) {
	query, sequence := request.URL.Query(), request.Header.Get(sequenceHeader)
	storeObject := func(object *fakeObject) {
		writer.Header().Set("X-Amz-Version-Id", strconv.Itoa(len(bucket.versions[name])))
		writer.Header().Set("Etag", object.etag)
		bucket.versions[name] = append(bucket.versions[name], object)
		fmt.Fprintf(writer, "<Result><ETag>%s</ETag></Result>", html.EscapeString(object.etag))
	}
	object := selectObject(bucket.versions[name], s.faults.selectVersion)
	if index, err := strconv.Atoi(query.Get("versionId")); err == nil && s.faults.selectVersion == nil {
		object = bucket.versions[name][index]
	}
	uploadIndex, _ := strconv.Atoi(query.Get("uploadId"))
	switch source := request.Header.Get("X-Amz-Copy-Source"); {
	case query.Has("uploads"):
		fmt.Fprintf(writer, "<Result><UploadId>%d</UploadId></Result>", len(s.uploads))
		s.uploads = append(s.uploads, &fakeUpload{sequence, map[string]*fakeObject{}})
	case query.Has("partNumber"):
		part := newFakeObject(body, "")
		s.uploads[uploadIndex].parts[query.Get("partNumber")+part.etag] = part
		writer.Header().Set("Etag", part.etag)
	case query.Has("uploadId") && request.Method == http.MethodPost:
		var data []byte
		for _, part := range decodeRequestDocument(body).Part {
			data = append(data, s.uploads[uploadIndex].parts[part.PartNumber+part.ETag].data...)
		}
		storeObject(newFakeObject(data, s.uploads[uploadIndex].sequence))
	case request.Method == http.MethodDelete:
		if !query.Has("uploadId") {
			bucket.versions[name] = append(bucket.versions[name], nil)
		}
		writer.WriteHeader(http.StatusNoContent)
	case source != "":
		_, sourceName, _ := strings.Cut(source[1:], "/")
		storeObject(newFakeObject(selectObject(bucket.versions[sourceName], nil).data, sequence))
	case request.Method == http.MethodPut && !query.Has("tagging"):
		if object != nil && request.Header.Get("If-None-Match") == "*" {
			writeError(writer, http.StatusPreconditionFailed, "PreconditionFailed", "")
		} else {
			storeObject(newFakeObject(body, sequence))
		}
	case object == nil:
		writeError(writer, http.StatusNotFound, "NoSuchKey", "")
	case request.Method == http.MethodPut:
		object.tags = string(body)
	case query.Has("tagging"):
		fmt.Fprint(writer, object.tags)
	default:
		writer.Header().Set(sequenceHeader, object.sequence)
		writer.Header().Set("Etag", object.etag)
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(object.data))
	}
}

func decodeRequestDocument(body []byte) (document struct {
	Part   []struct{ PartNumber, ETag string }
	Object []struct{ Key string }
}) {
	if err := xml.Unmarshal(body, &document); err != nil {
		panic(err)
	}
	return document
}

func (s *fakeStore) serveBucket(writer http.ResponseWriter, request *http.Request, bucket *fakeBucket, body []byte) {
	query := request.URL.Query()
	if query.Has("delete") {
		for _, object := range decodeRequestDocument(body).Object {
			bucket.versions[object.Key] = append(bucket.versions[object.Key], nil)
			fmt.Fprintf(writer, "<Deleted><Key>%s</Key></Deleted>", object.Key)
		}
	}
	if !query.Has("list-type") {
		return
	}
	prefix, lastDirectory := query.Get("prefix"), ""
	fmt.Fprintf(writer, "<Prefix>%s</Prefix><IsTruncated>false</IsTruncated>", prefix)
	for _, name := range slices.Sorted(maps.Keys(bucket.versions)) {
		object := selectObject(bucket.versions[name], s.faults.selectListed)
		if object == nil || !strings.HasPrefix(name, prefix) || name <= query.Get("start-after") {
			continue
		}
		if directory, _, _ := strings.Cut(name[len(prefix):], "/"); !query.Has("delimiter") {
			fmt.Fprintf(writer, "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size></Contents>", name, html.EscapeString(object.etag),
				len(object.data))
		} else if directory != lastDirectory {
			fmt.Fprintf(writer, "<CommonPrefixes><Prefix>%s%s/</Prefix></CommonPrefixes>", prefix, directory)
			lastDirectory = directory
		}
	}
}
