package bench

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"ringstore/internal/service/s3/sigv4"
)

// The ways to protect the body of an upload.
const (
	payloadUnsigned = "unsigned"
	payloadMD5      = "md5"
	payloadSHA256   = "sha256"
	payloadChunked  = "chunked"
	payloadTrailer  = "trailer"
)

var payloadModes = []string{payloadUnsigned, payloadMD5, payloadSHA256, payloadChunked, payloadTrailer}

const (
	chunkBytes      = 64 << 10
	signatureLength = 2 * sha256.Size
	chunkExtension  = ";chunk-signature="
	trailerName     = "x-amz-checksum-crc32"
)

// hashDocument returns the payload hash of an XML request body, and adds its Content-MD5.
func (c *client) hashDocument(body []byte) string {
	if len(body) == 0 {
		return sigv4.EmptyPayloadHash
	}
	md5Digest, sha256Digest := md5.Sum(body), sha256.Sum256(body)
	c.addHeader("content-md5", base64.StdEncoding.EncodeToString(md5Digest[:]))
	return hex.EncodeToString(sha256Digest[:])
}

func (c *client) hashContent(hasher hash.Hash, body content) []byte {
	for body.length > 0 {
		hasher.Write(body.takeBytes(c.transferBuffer))
	}
	return hasher.Sum(nil)
}

// uploadContent sends the started request with body in constant memory, and reads a successful response.
func (c *client) uploadContent(body content) (err error) {
	var md5Digest []byte
	switch c.options.Payload {
	case payloadChunked, payloadTrailer:
		err = c.sendChunks(body, c.options.Payload == payloadChunked)
	case payloadSHA256:
		err = c.sendContent(body, hex.EncodeToString(c.hashContent(sha256.New(), body)))
	case payloadMD5:
		md5Digest = c.hashContent(md5.New(), body)
		c.addHeader("content-md5", base64.StdEncoding.EncodeToString(md5Digest))
		fallthrough
	default:
		err = c.sendContent(body, sigv4.UnsignedPayload)
	}
	if err == nil {
		err = c.readSuccess()
	}
	if err == nil && md5Digest != nil && c.hashResponseETag() != hashETag(hex.AppendEncode(nil, md5Digest)) {
		return newWrongAnswer(wrongETag, "etag=%s, expected md5=%x", c.response.Peek("Etag"), md5Digest)
	}
	return err
}

func (c *client) sendContent(body content, payloadHash string) error {
	if _, err := c.bufferHeader(payloadHash, body.length); err != nil {
		return err
	}
	for {
		start := len(c.output)
		c.output = append(c.output, make([]byte, min(body.length, transferBufferBytes))...)
		body.takeBytes(c.output[start:])
		if err := c.flushOutput(); err != nil || body.length == 0 {
			return c.readResponse(err)
		}
	}
}

// sendChunks uses the aws-chunked encoding, with either chunk signatures or a CRC32 trailer.
func (c *client) sendChunks(body content, isSigned bool) error {
	c.addHeader("content-encoding", "aws-chunked")
	c.addHeader("x-amz-decoded-content-length", strconv.FormatInt(body.length, 10))
	payloadHash, extensionLength, trailer := "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", len(chunkExtension)+signatureLength, ""
	if !isSigned {
		c.addHeader("x-amz-trailer", trailerName)
		payloadHash, extensionLength = "STREAMING-UNSIGNED-PAYLOAD-TRAILER", 0
		trailer = trailerName + ":" + base64.StdEncoding.EncodeToString(c.hashContent(crc32.NewIEEE(), body)) + "\r\n"
	}
	signature, err := c.bufferHeader(payloadHash, computeEncodedLength(body.length, extensionLength)+int64(len(trailer)))
	if err != nil {
		return err
	}
	var signer *chunkSigner
	if isSigned {
		signer = newChunkSigner(c.tenant.SecretKey, c.timestamp, c.options.Region, string(signature))
	}
	for {
		chunk := body.takeBytes(c.transferBuffer[:chunkBytes])
		c.output = strconv.AppendInt(c.output, int64(len(chunk)), 16)
		if isSigned {
			c.output = append(append(c.output, chunkExtension...), signer.signChunk(chunk)...)
		}
		c.output = append(append(c.output, "\r\n"...), chunk...)
		if len(chunk) == 0 {
			c.output = append(append(c.output, trailer...), "\r\n"...)
			return c.readResponse(c.flushOutput())
		}
		c.output = append(c.output, "\r\n"...)
		if body.length > 0 {
			if err := c.flushOutput(); err != nil {
				return c.readResponse(err)
			}
		}
	}
}

// computeEncodedLength includes the final, empty chunk.
func computeEncodedLength(decodedLength int64, extensionLength int) int64 {
	getChunkLength := func(dataLength int64) int64 {
		return dataLength + int64(len(strconv.FormatInt(dataLength, 16))+extensionLength+len("\r\n\r\n"))
	}
	length := decodedLength/chunkBytes*getChunkLength(chunkBytes) + getChunkLength(0)
	if remainder := decodedLength % chunkBytes; remainder > 0 {
		length += getChunkLength(remainder)
	}
	return length
}

// chunkSigner computes the chain of signatures that starts at the signature of the request header.
type chunkSigner struct {
	mac                       hash.Hash
	prefix, previousSignature string
}

func newChunkSigner(secretKey, timestamp, region, headerSignature string) *chunkSigner {
	date, _, _ := strings.Cut(timestamp, "T")
	scope := date + "/" + region + "/s3/aws4_request"
	mac := hmac.New(sha256.New, []byte("AWS4"+secretKey))
	for component := range strings.SplitSeq(scope, "/") {
		mac.Write([]byte(component))
		mac = hmac.New(sha256.New, mac.Sum(nil))
	}
	return &chunkSigner{mac, "AWS4-HMAC-SHA256-PAYLOAD\n" + timestamp + "\n" + scope, headerSignature}
}

func (s *chunkSigner) signChunk(chunk []byte) string {
	chunkHash := sha256.Sum256(chunk)
	s.mac.Reset()
	fmt.Fprintf(s.mac, "%s\n%s\n%s\n%x", s.prefix, s.previousSignature, sigv4.EmptyPayloadHash, chunkHash[:])
	s.previousSignature = hex.EncodeToString(s.mac.Sum(nil))
	return s.previousSignature
}
