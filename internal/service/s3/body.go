package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"hash"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/sigv4"
)

var errRequestTimeout = newError("RequestTimeout", "The request body made too little progress within the timeout.")

// bodyReader returns the decoded body of a request. It returns io.EOF only if the body is whole and
// matches its signature, and otherwise an error with an S3 code.
type bodyReader struct {
	source io.Reader
	// chunks is source if the body is aws-chunked.
	chunks *sigv4.ChunkReader
	// payloadHash is nil unless the signature holds the hash of the body.
	payloadHash  hash.Hash
	expectedHash *[sha256.Size]byte
	hashStorage  [sha256.Size]byte
	// trailerAlgorithm is the checksum that x-amz-trailer announces, and trailerDigest is its value after io.EOF.
	trailerAlgorithm checksum.Algorithm
	trailerDigest    []byte
	err              error
	request          *request
	// permit acquires the slots of an operation that streams its body, at the end of that body.
	permit *admission.Permit
}

func (r *bodyReader) Read(destination []byte) (byteCount int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	r.permit.BeginClientCall()
	wait := trace.Process.BeginWait()
	byteCount, err = r.source.Read(r.request.pacer.LimitChunk(destination))
	wait.End(trace.PhaseBody)
	r.permit.EndClientCall(byteCount)
	r.err = r.request.waitForBandwidth(byteCount)
	if r.err != nil {
		return 0, r.err
	}
	if r.payloadHash != nil {
		r.payloadHash.Write(destination[:byteCount])
	}
	if err != nil {
		r.err = r.finish(err)
		size := r.request.exchange.ReceivedBytes
		needsSlots := r.request.operation.streamsBody && errors.Is(r.err, io.EOF) && size <= admission.MaxSlotBytes
		if needsSlots && !r.permit.AcquireSlots(activity.ClassWrite, size) {
			r.err = errSlowDown
		}
	}
	return byteCount, r.err
}

func (r *bodyReader) finish(err error) error {
	if _, isRefusal := errors.AsType[*sigv4.Error](err); isRefusal || object.GetCode(err) != "" {
		return err
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errRequestTimeout
	case !errors.Is(err, io.EOF):
		return newError(object.CodeIncompleteBody, "The request body ended before its declared length.")
	case r.payloadHash != nil && !bytes.Equal(r.payloadHash.Sum(r.hashStorage[:0]), r.expectedHash[:]):
		return newError("XAmzContentSHA256Mismatch", "The SHA-256 of the body is %x, and x-amz-content-sha256 is %x.",
			r.hashStorage, *r.expectedHash)
	case r.chunks == nil:
		return io.EOF
	}
	trailers := r.chunks.Trailers()
	if r.trailerAlgorithm == checksum.None && len(trailers) == 0 {
		return io.EOF
	}
	if len(trailers) != 1 || r.trailerAlgorithm == checksum.None || trailers[0].Name != r.trailerAlgorithm.HeaderName() {
		return newError("MalformedTrailerError", "The trailers differ from those that x-amz-trailer announces.")
	}
	value, err := parseChecksum(r.trailerAlgorithm, trailers[0].Value)
	r.trailerDigest = value.Digest
	return cmp.Or(err, io.EOF)
}

func (r *bodyReader) getTrailerDigest() ([]byte, error) { return r.trailerDigest, nil }

var (
	errUndeclaredChunks = newError(object.CodeInvalidRequest,
		"Content-Encoding=aws-chunked requires an x-amz-content-sha256 that starts with STREAMING-.")
	chunkHeaderPattern = regexp.MustCompile(`^[0-9A-Fa-f]{1,16}(;chunk-s|\r\n)`)
)

const chunkHeaderProbeSize = 24

func declaresChunkedEncoding(headers sigv4.Fields) bool {
	return slices.ContainsFunc(headers, func(header sigv4.Field) bool {
		return header.Name == "content-encoding" && slices.ContainsFunc(strings.Split(header.Value, ","), isChunkedEncoding)
	})
}

// plainBodyReader refuses a body that starts with a chunk header. SDKs pass a caller's
// Content-Encoding=aws-chunked through with the hash of a plain body, which S3 accepts.
type plainBodyReader struct {
	source    *bufio.Reader
	isChecked bool
}

func (r *plainBodyReader) Read(destination []byte) (int, error) {
	if !r.isChecked {
		prefix, err := r.source.Peek(chunkHeaderProbeSize)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if chunkHeaderPattern.Match(prefix) {
			return 0, errUndeclaredChunks
		}
		r.isChecked = true
	}
	return r.source.Read(destination)
}

// openPayload describes the body and the digests that it must have. It reads nothing.
func (r *request) openPayload(permit *admission.Permit) (payload object.Payload, err error) {
	reader := &bodyReader{source: r.exchange, request: r, permit: permit}
	payload = object.Payload{Reader: reader, Size: r.exchange.ContentLength}
	if r.form != nil {
		reader.source, payload.Size = r.form, object.UnknownSize
	}
	if r.signature.PayloadMode == sigv4.PayloadHashed {
		reader.payloadHash, reader.expectedHash = sha256.New(), &r.signature.PayloadHash
	}
	decodedLength, err := parseOptionalSize(r.Headers, "x-amz-decoded-content-length")
	if err != nil {
		return payload, err
	}
	if decodedLength != nil {
		payload.Size = *decodedLength
	}
	if r.signature.PayloadMode.IsChunked() {
		if decodedLength == nil {
			payload.Size = object.UnknownSize
		}
		reader.chunks = sigv4.NewChunkReader(r.exchange, &r.signature)
		reader.source = reader.chunks
	} else if declaresChunkedEncoding(r.Headers) {
		if r.signature.PayloadMode != sigv4.PayloadHashed {
			return payload, errUndeclaredChunks
		}
		reader.source = &plainBodyReader{source: bufio.NewReaderSize(reader.source, chunkHeaderProbeSize)}
	}
	if text, found := r.Headers.Find("content-md5"); found {
		if payload.MD5, err = base64.StdEncoding.DecodeString(text); err != nil || len(payload.MD5) != md5.Size {
			return payload, newError("InvalidDigest", "Content-MD5 is %.64q, expected the base64 form of an MD5 digest.", text)
		}
	}
	// The checksum headers of CompleteMultipartUpload describe the object and not the body.
	if r.operation.name != completeUploadName {
		if payload.Checksum, err = r.parseChecksumHeaders(); err != nil {
			return payload, err
		}
	}
	if name, found := r.Headers.Find("x-amz-trailer"); found {
		reader.trailerAlgorithm = findAlgorithmByHeader(strings.ToLower(name))
		if reader.trailerAlgorithm == checksum.None {
			return payload, newError(codeNotImplemented, "The trailer %.64q is not implemented.", name)
		}
		isConsistent := payload.Checksum.Digest == nil && cmp.Or(payload.Checksum.Algorithm, reader.trailerAlgorithm) == reader.trailerAlgorithm
		if reader.chunks == nil || !isConsistent {
			return payload, newError(object.CodeInvalidRequest, "x-amz-trailer=%s requires an aws-chunked body and no other checksum.", name)
		}
		payload.Checksum.Algorithm, payload.GetTrailerDigest = reader.trailerAlgorithm, reader.getTrailerDigest
	}
	return payload, nil
}

// readDocument sets r.document to the verified body, once there is memory for it and for the response.
func (r *request) readDocument(permit *admission.Permit, estimateResponseMemory func(documentSize int64) int64) error {
	limit := r.operation.maxDocumentSize
	if limit == 0 && r.exchange.ContentLength == 0 {
		return reserveDocumentMemory(permit, estimateResponseMemory(0))
	}
	payload, err := r.openPayload(permit)
	if err != nil {
		return err
	}
	if payload.Size <= limit {
		if payload.Size != object.UnknownSize {
			limit = payload.Size
		}
		if err := reserveDocumentMemory(permit, documentMemoryFactor*limit+estimateResponseMemory(limit)); err != nil {
			return err
		}
		if r.document, err = io.ReadAll(io.LimitReader(payload.Reader, limit+1)); err != nil {
			return err
		}
	}
	switch size := int64(len(r.document)); {
	case max(size, payload.Size) > r.operation.maxDocumentSize:
		return newError("MaxMessageLengthExceeded", "The body of %s is limited to %d bytes.", r.operation.name, r.operation.maxDocumentSize)
	case payload.Size != object.UnknownSize && size != payload.Size:
		return newError(object.CodeIncompleteBody, "The body does not have the declared length of %d bytes.", payload.Size)
	}
	return verifyDocument(r.document, payload)
}

func reserveTransferMemory(permit *admission.Permit, size, transferSize int64) error {
	if !permit.ReserveTransferMemory(size, transferSize) {
		return errSlowDown
	}
	return nil
}

func reserveDocumentMemory(permit *admission.Permit, size int64) error {
	if !permit.ReserveDocumentMemory(size) {
		return errSlowDown
	}
	return nil
}

func verifyDocument(document []byte, payload object.Payload) (err error) {
	if payload.MD5 != nil && md5.Sum(document) != [md5.Size]byte(payload.MD5) {
		return newError(object.CodeBadDigest, "Content-MD5 does not match the body.")
	}
	expected := payload.Checksum.Digest
	if payload.GetTrailerDigest != nil {
		if expected, err = payload.GetTrailerDigest(); err != nil {
			return err
		}
	}
	if expected != nil {
		actual := payload.Checksum.Algorithm.NewHash()
		actual.Write(document)
		if !bytes.Equal(actual.Sum(nil), expected) {
			return newError(object.CodeBadDigest, "The %v checksum does not match the body.", payload.Checksum.Algorithm)
		}
	}
	return nil
}
