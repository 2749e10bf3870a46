package s3

import (
	"strings"
	"sync/atomic"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func testLongCopyHeaders(f *fixture) {
	f.send("PUT", "?versioning", enabledVersioning).expect("200")
	sourceVersion := f.send("PUT", "/key", "content").expect("200").header.Get(versionIDHeader)
	f.dependencies.MaxSilence = time.Nanosecond
	f.startTLSServer()
	customerKey := targetKeyHeaders.formatKey(strings.Repeat("a", encryption.KeySize))
	for header, requested := range map[string][]string{encryptionHeader: nil, targetKeyHeaders.algorithm: customerKey} {
		uploadID := f.send("POST", "/copy?uploads", "", requested...).expect("200").joinElements("UploadId")
		for _, target := range []string{"/copy", "/copy?partNumber=1&uploadId=" + uploadID} {
			copied := f.send("PUT", target, "", append(requested, copySourceHeader+": "+f.bucket+"/key")...).expect("200", "<ETag>")
			copied.expectHeader("X-Accel-Buffering", "no").expectHeader(sourceVersionHeader, sourceVersion).expectHeader(header, aesAlgorithm)
		}
	}
}

// testLongCopyOfChangedSource overwrites the source while the copy waits for memory, after its response has started.
func testLongCopyOfChangedSource(f *fixture) {
	body := strings.Repeat("x", 64<<10)
	f.send("PUT", "?versioning", enabledVersioning).expect("200")
	sourceVersion := f.send("PUT", "/key", body).expect("200").header.Get(versionIDHeader)
	limited := *f
	limited.dependencies.Limits = admission.Limits{MaxBufferedBytes: int64(len(body)), MaxWait: time.Hour}
	limited.startServer(ServerOptions{})
	upload := limited.startUpload("/upload", len(body))
	copied := limited.sendHeaders("PUT", "/copy", "Content-Length: 0", copySourceHeader+": "+f.bucket+"/key", "user-agent: aws-sdk-cpp/1.11.587")
	testutil.RequireNoError(f, discardResult(copied.reader.Peek(1)))
	f.send("PUT", "/key", "changed").expect("200")
	upload.write(body)
	upload.readReply().expect("200")
	reply := copied.readReply().expectHeader(sourceVersionHeader, sourceVersion)
	checkEqual(f, "the error code", reply.joinElements("Code"), "SlowDown")
	f.send("HEAD", "/copy", "").expect("404")
}

// failingRecords loses its quorum after the next read of the object "key", if isArmed is set.
type failingRecords struct {
	object.Records
	isArmed, isFailing atomic.Bool
}

func (r *failingRecords) Read(key catalog.Key, options register.ReadOptions) (register.ReadResult, error) {
	if r.isFailing.Load() {
		return register.ReadResult{}, rpc.Errorf(rpc.CodeUnavailable, "no quorum")
	}
	r.isFailing.Store(key.Name() == "key" && r.isArmed.Swap(false))
	return r.Records.Read(key, options)
}

// testCopyHeadersNeedNoQuorum lets each copy wait for memory, and all reads fail, until its response has started.
func testCopyHeadersNeedNoQuorum(f *fixture) {
	body, records := strings.Repeat("x", 64<<10), new(failingRecords)
	f.send("PUT", "?versioning", enabledVersioning).expect("200")
	f.send("PUT", "/key", body).expect("200")
	headerByTarget := map[string]string{"/copy": versionIDHeader, f.createUpload("/copy") + "&partNumber=1": encryptionHeader}
	f.dependencies = connectGatewayThrough(f.T, f.cluster, func(next object.Records) object.Records {
		records.Records = next
		return records
	})
	testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
	f.dependencies.Limits = admission.Limits{MaxBufferedBytes: int64(len(body)), MaxWait: time.Hour}
	f.startServer(ServerOptions{})
	for target, header := range headerByTarget {
		upload := f.startUpload("/upload", len(body))
		records.isArmed.Store(true)
		copied := f.sendHeaders("PUT", target, "Content-Length: 0", copySourceHeader+": "+f.bucket+"/key", "user-agent: aws-sdk-cpp/1.11.587")
		testutil.RequireNoError(f, discardResult(copied.reader.Peek(1)))
		checkEqual(f, "have the reads failed", records.isFailing.Swap(false), true)
		upload.write(body)
		upload.readReply().expect("200")
		checkEqual(f, "has the response "+header, copied.readReply().expect("200", "<ETag>").header.Get(header) != "", true)
	}
}
