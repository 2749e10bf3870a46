package s3

import (
	"strings"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"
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
