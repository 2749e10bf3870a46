package http1

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

const chunkedHead = putHead + "Transfer-Encoding: chunked\r\n\r\n"

// parseFragmented reads the head of input one byte at a time, through a buffer of the server's size.
func parseFragmented(input string) (*Exchange, error) {
	e := &Exchange{connection: &connection{server: &Server{}}, response: response{hasStarted: true}}
	return e, e.readRequest(bufio.NewReaderSize(iotest.OneByteReader(strings.NewReader(input)), readBufferSize))
}

func readFragmentedBody(input string) (string, error) {
	e, err := parseFragmented(input)
	if err != nil {
		return "", err
	}
	body, err := io.ReadAll(e)
	return string(body), err
}

// FuzzHead requires that net/http accepts every accepted head, with the same target, host, length and headers.
func FuzzHead(f *testing.F) {
	for request := range framingTests {
		f.Add(request)
	}
	f.Add(putHead + "Connection: clo\u017fe\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		e, err := parseFragmented(input)
		if err != nil {
			return
		}
		reference, err := http.ReadRequest(bufio.NewReader(strings.NewReader(strings.TrimPrefix(input, "\r\n"))))
		if _, isInvalidURL := errors.AsType[*url.Error](err); isInvalidURL {
			// The handler decodes the target, so that it can answer with an S3 error.
			return
		} else if err != nil {
			t.Fatalf("net/http refuses the head: %v", err)
		}
		headers := http.Header{}
		for _, field := range e.Headers {
			headers.Add(field.Name, field.Value)
		}
		path, query, _ := strings.Cut(reference.RequestURI, "?")
		if e.RawQuery != query || path[0] == '/' && e.RawPath != path || e.ContentLength != reference.ContentLength ||
			e.Headers.Has("host") && headers.Get("Host") != reference.Host || e.isLast != reference.Close {
			t.Errorf("parsed %+v, expected %+v", e, reference)
		}
		// net/http removes or synthesizes these.
		for _, name := range []string{"Host", "Transfer-Encoding", "Trailer", "Cache-Control"} {
			headers.Del(name)
			reference.Header.Del(name)
		}
		if !maps.EqualFunc(headers, reference.Header, slices.Equal) {
			t.Errorf("headers=%q, expected %q", headers, reference.Header)
		}
	})
}

func TestEveryTruncationFails(t *testing.T) {
	for _, request := range []string{
		putHead + "Content-Length: 3\r\n\r\nabc", chunkedHead + "1;a=\"b;c\"\r\na\r\n02\r\nbc\r\n0;d\r\nT: v\r\n\r\n",
	} {
		if body, err := readFragmentedBody(request); err != nil || body != "abc" {
			t.Errorf("request=%q: body=%q err=%v, expected abc", request, body, err)
		}
		for length := range len(request) {
			if _, err := readFragmentedBody(request[:length]); err == nil {
				t.Errorf("prefix=%q was accepted", request[:length])
			}
		}
	}
}

func TestMalformedChunksFail(t *testing.T) {
	const lastChunk = "0\r\n\r\n"
	for name, body := range map[string]string{
		"LF after the size":      "1\na\r\n" + lastChunk,
		"LF after the data":      "1\r\na\n" + lastChunk,
		"LF in an extension":     "1;a\nb\r\na\r\n" + lastChunk,
		"CR in an extension":     "1;a\rb\r\na\r\n" + lastChunk,
		"LF after a trailer":     "0\r\nT: v\n\r\n",
		"LF at the end":          "0\r\n\n",
		"empty size":             "\r\n\r\n",
		"signed size":            "+1\r\na\r\n" + lastChunk,
		"prefixed size":          "0x1\r\na\r\n" + lastChunk,
		"overflowing size":       "10000000000000001\r\na\r\n" + lastChunk,
		"oversized extension":    "1;" + strings.Repeat("a", MaxHeadSize) + "\r\na\r\n" + lastChunk,
		"extensions exceed data": strings.Repeat("1;"+strings.Repeat("a", 1000)+"\r\na\r\n", 100) + lastChunk,
		"oversized trailers":     "0\r\n" + strings.Repeat("T: v\r\n", MaxHeadSize) + "\r\n",
	} {
		if actual, err := readFragmentedBody(chunkedHead + body + nextRequest); err == nil {
			t.Errorf("%s: body=%q was accepted", name, actual)
		}
	}
}
