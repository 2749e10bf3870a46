package s3

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// redirectingTransport records each URL, and redirects the path /redirect to the URL in its query.
type redirectingTransport struct{ urls []string }

func (t *redirectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.urls = append(t.urls, request.URL.String())
	response := &http.Response{StatusCode: 200, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(""))}
	if request.URL.Path == "/redirect" {
		response.StatusCode, response.Header["Location"] = 302, []string{request.URL.RawQuery}
	}
	return response, nil
}

func TestProviderIsReachedOnlyByHTTPSOrLoopback(t *testing.T) {
	for address, isPermitted := range map[string]bool{
		"https://provider.invalid/keys": true, "http://127.0.0.1/keys": true, "http://provider.invalid/keys": false,
	} {
		for _, firstAddress := range []string{address, "https://provider.invalid/redirect?" + address} {
			recorder := new(redirectingTransport)
			response, err := (&http.Client{Transport: providerTransport{recorder}}).Get(firstAddress)
			if err == nil {
				response.Body.Close()
			}
			if (err == nil) != isPermitted || slices.Contains(recorder.urls, address) != isPermitted {
				t.Errorf("url=%s: error=%v requested=%q, expected is_permitted=%v", firstAddress, err, recorder.urls, isPermitted)
			}
		}
	}
}
