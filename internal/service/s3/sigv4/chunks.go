package sigv4

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"
)

const (
	maxLineLength   = 512
	maxTrailerLines = 8
)

var emptyHash = sha256.Sum256(nil)

// ChunkReader decodes an aws-chunked body in constant memory. It returns the bytes of a chunk before
// it has verified them, so the body is authentic only once Read has returned io.EOF. A truncated body
// gives io.ErrUnexpectedEOF, and a malformed or forged one gives an *Error.
type ChunkReader struct {
	source *bufio.Reader
	mode   PayloadMode
	scope  scope
	// chunkHash is nil if chunks are not signed.
	chunkHash hash.Hash
	// previous is the last verified signature, and claimed is that of the current chunk.
	previous, claimed digest
	hashStorage       digest
	remainingBytes    int64
	isInsideChunk     bool
	trailers          Fields
	err               error
}

// NewChunkReader returns a reader of body, whose request has the verified signature. It reads nothing yet.
func NewChunkReader(body io.Reader, signature *Signature) *ChunkReader {
	reader := &ChunkReader{
		source: bufio.NewReaderSize(body, maxLineLength), mode: signature.PayloadMode, scope: signature.scope, previous: signature.value,
	}
	if reader.mode != PayloadUnsignedTrailer {
		reader.chunkHash = sha256.New()
	}
	return reader
}

// Trailers returns the trailers, with lowercase names, once Read has returned io.EOF.
func (r *ChunkReader) Trailers() Fields { return r.trailers }

// Read implements io.Reader.
func (r *ChunkReader) Read(destination []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	byteCount, err := r.source.Read(destination[:min(int64(len(destination)), r.remainingBytes)])
	r.remainingBytes -= int64(byteCount)
	if r.chunkHash != nil {
		r.chunkHash.Write(destination[:byteCount])
	}
	r.err = convertEOF(err)
	return byteCount, r.err
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func newFramingError(reason string) error {
	return newError("InvalidRequest", "The aws-chunked body is malformed: %s.", reason)
}

// readLine returns io.EOF only at the start of a line. The result is valid until the next read.
func (r *ChunkReader) readLine() ([]byte, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case err == nil:
		return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, newFramingError("a line is too long")
	case len(line) > 0:
		return nil, convertEOF(err)
	}
	return nil, err
}

// startChunk ends the current chunk and reads the next header. It returns io.EOF after a valid last chunk.
func (r *ChunkReader) startChunk() error {
	if r.isInsideChunk {
		if line, err := r.readLine(); err != nil {
			return convertEOF(err)
		} else if len(line) > 0 {
			return newFramingError("a chunk is longer than its declared size")
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return convertEOF(err)
	}
	sizeText, signatureText, hasSignature := bytes.Cut(line, []byte(";chunk-signature="))
	size, err := strconv.ParseUint(string(sizeText), 16, 63)
	if err != nil || hasSignature != (r.chunkHash != nil) {
		return newFramingError("a chunk header is invalid")
	}
	if hasSignature && !decodeDigest(&r.claimed, string(signatureText)) {
		return errMismatch
	}
	r.remainingBytes, r.isInsideChunk = int64(size), true
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailers(); err != nil {
		return err
	}
	return io.EOF
}

func (r *ChunkReader) verifyChunk() error {
	if r.chunkHash == nil {
		return nil
	}
	contentHash := digest(r.chunkHash.Sum(r.hashStorage[:0]))
	r.chunkHash.Reset()
	if !areEqual(r.claimed, r.scope.signHashes(algorithm+"-PAYLOAD", r.previous, emptyHash, contentHash)) {
		return errMismatch
	}
	r.previous = r.claimed
	return nil
}

// readTrailers reads to the end of the body. Clients differ in where they put empty lines, but all end with one.
func (r *ChunkReader) readTrailers() error {
	var trailers Fields
	var signedText []byte
	var signatureText string
	isTerminated := false
	for lineCount := 0; ; lineCount++ {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) && isTerminated {
			break
		}
		if err != nil {
			return convertEOF(err)
		}
		if lineCount == maxTrailerLines {
			return newFramingError("too many lines follow the last chunk")
		}
		isTerminated = len(line) == 0
		if isTerminated {
			continue
		}
		name, value, hasColon := strings.Cut(string(line), ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case !hasColon || r.mode == PayloadSignedChunks || signatureText != "":
			return newFramingError("an unexpected line follows the last chunk")
		case r.mode != PayloadSignedTrailer:
			trailers = append(trailers, Field{name, value})
		case name == "x-amz-trailer-signature":
			signatureText = value
		default:
			trailers, signedText = append(trailers, Field{name, value}), append(signedText, name+":"+value+"\n"...)
		}
	}
	if r.mode == PayloadSignedTrailer {
		expected := r.scope.signHashes(algorithm+"-TRAILER", r.previous, sha256.Sum256(signedText))
		if !decodeDigest(&r.claimed, signatureText) || !areEqual(r.claimed, expected) {
			return errMismatch
		}
	}
	r.trailers = trailers
	return nil
}
