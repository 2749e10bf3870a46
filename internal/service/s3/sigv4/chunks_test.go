package sigv4

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

var exampleContent = strings.Repeat("a", 0x10400)

// makeSignedExample returns one of the two aws-chunked uploads in Amazon's documentation.
func makeSignedExample(t testing.TB, hasTrailer bool) (*Signature, string) {
	headers := Fields{
		{"content-encoding", "aws-chunked"}, {"host", "s3.amazonaws.com"}, {dateHeader, "20130524T000000Z"},
		{"x-amz-decoded-content-length", "66560"}, {"x-amz-storage-class", "REDUCED_REDUNDANCY"},
	}
	modeHeaders, trailer := Fields{{payloadHashHeader, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"}, {"content-length", "66824"}}, ""
	signatures := []string{
		"4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
		"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497", "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9",
	}
	if hasTrailer {
		modeHeaders = Fields{{payloadHashHeader, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"}, {"x-amz-trailer", "x-amz-checksum-crc32c"}}
		trailer = "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n"
		signatures = []string{
			"106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e", "b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
			"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7", "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992",
		}
	}
	headers = append(headers, modeHeaders...)
	headers = append(headers,
		Field{"authorization", fmt.Sprintf("%s Credential=%s/20130524/us-east-1/s3/aws4_request,SignedHeaders=%s,Signature=%s",
			algorithm, exampleKeyID, strings.Join(appendSortedNames(nil, headers, ""), ";"), signatures[0])})
	const path = "/examplebucket/chunkObject.txt"
	signature, err := verifyRequest(&Request{Method: "PUT", RawPath: path, Path: path, Headers: headers}, exampleTime)
	if err != nil {
		t.Fatal(err)
	}
	return signature, fmt.Sprintf("10000;chunk-signature=%s\r\n%s\r\n400;chunk-signature=%s\r\n%s\r\n0;chunk-signature=%s\r\n%s\r\n",
		signatures[1], exampleContent[:0x10000], signatures[2], exampleContent[0x10000:], signatures[3], trailer)
}

func decodeChunks(signature *Signature, body string) (string, Fields, error) {
	reader := NewChunkReader(iotest.HalfReader(strings.NewReader(body)), signature)
	content, err := io.ReadAll(reader)
	return string(content), reader.Trailers(), err
}

func TestSignedChunks(t *testing.T) {
	for _, hasTrailer := range []bool{false, true} {
		signature, body := makeSignedExample(t, hasTrailer)
		content, trailers, err := decodeChunks(signature, body)
		if err != nil || content != exampleContent || trailers.Has("x-amz-checksum-crc32c") != hasTrailer {
			t.Fatalf("has_trailer=%v: size=%d trailers=%v err=%v", hasTrailer, len(content), trailers, err)
		}
		// The offsets cover all framing and the end of each chunk's content.
		for offset := range len(body) {
			if strings.HasPrefix(body[offset:], exampleContent[:16]) {
				continue
			}
			if _, _, err := decodeChunks(signature, body[:offset]); err == nil {
				t.Fatalf("has_trailer=%v: a truncation at offset=%d was accepted", hasTrailer, offset)
			}
			if _, _, err := decodeChunks(signature, body[:offset]+string(body[offset]^1)+body[offset+1:]); err == nil && body[offset] != '\r' {
				t.Fatalf("has_trailer=%v: a changed byte at offset=%d was accepted", hasTrailer, offset)
			}
		}
	}
}

func TestUnsignedChunks(t *testing.T) {
	for body, isValid := range map[string]bool{
		"2\r\nab\r\n1\r\nc\r\n0\r\nX-Amz-Checksum-Crc32: NSRBwg==\r\n\r\n": true,
		"3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\n\r\n\r\n":         true,
		"2\r\nabc\r\n0\r\n\r\n":                           false,
		"-3\r\nabc\r\n0\r\n\r\n":                          false,
		"7fffffffffffffff\r\nabc":                         false,
		"3\r\nabc\r\n":                                    false,
		strings.Repeat("0", 1000) + "\r\n\r\n":            false,
		"0\r\n" + strings.Repeat("a:b\r\n", 100) + "\r\n": false,
	} {
		content, trailers, err := decodeChunks(&Signature{PayloadMode: PayloadUnsignedTrailer}, body)
		if (err == nil) != isValid || isValid && (content != "abc" || !slices.Equal(trailers, Fields{{"x-amz-checksum-crc32", "NSRBwg=="}})) {
			t.Errorf("body=%.80q: content=%q trailers=%v err=%v", body, content, trailers, err)
		}
	}
}

// FuzzUnsignedChunks decodes data both as a body and as the content of a well-formed body.
func FuzzUnsignedChunks(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n"), uint8(2))
	signature := &Signature{PayloadMode: PayloadUnsignedTrailer}
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint8) {
		if content, trailers, _ := decodeChunks(signature, string(data)); len(content) > len(data) || len(trailers) > maxTrailerLines {
			t.Fatalf("content=%q trailers=%v exceed their bounds", content, trailers)
		}
		var body []byte
		for chunk := range slices.Chunk(data, int(chunkSize)+1) {
			body = fmt.Appendf(body, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		if content, _, err := decodeChunks(signature, string(body)+"0\r\n\r\n"); err != nil || content != string(data) {
			t.Fatalf("content=%q err=%v, expected %q", content, err, data)
		}
	})
}

// FuzzSignedChunks checks that no edit of a signed body yields other content or trailers.
func FuzzSignedChunks(f *testing.F) {
	signature, body := makeSignedExample(f, true)
	f.Add(uint16(0), uint16(0), "")
	f.Add(uint16(1321), uint16(1112), "")
	f.Add(uint16(2), uint16(0), "a:b\r\n")
	f.Fuzz(func(t *testing.T, distanceFromEnd, removedCount uint16, inserted string) {
		offset := len(body) - int(distanceFromEnd)
		content, trailers, err := decodeChunks(signature, body[:offset]+inserted+body[min(offset+int(removedCount), len(body)):])
		if err == nil && (content != exampleContent || !slices.Equal(trailers, Fields{{"x-amz-checksum-crc32c", "sOO8/Q=="}})) {
			t.Fatalf("size=%d trailers=%v were accepted", len(content), trailers)
		}
	})
}
