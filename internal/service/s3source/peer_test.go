package s3source

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ringstore/internal/domain/importer"
	"ringstore/internal/testing/testutil"
)

func TestLinkListsOnlyItsOwnBucket(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>"
		if request.Method == http.MethodPost {
			body = "current"
		}
		_, _ = io.WriteString(writer, body)
	}))
	defer server.Close()
	for identity, expected := range map[string]error{"current": nil, "deleted": importer.ErrSourceReplaced} {
		address := Address{Endpoint: server.URL, Bucket: "bucket", Region: "region", AccessKey: "key", SecretKey: "secret", Identity: identity}
		if _, err := testutil.MustSucceed(Open(address)).ListVersions("", importer.Marker{}); !errors.Is(err, expected) {
			t.Errorf("identity=%q error=%v, expected %v", identity, err, expected)
		}
	}
}

func TestListingDistinguishesRefusalsFromOutages(t *testing.T) {
	for _, testCase := range []struct {
		method, code string
		status       int
		isRefusal    bool
	}{
		{http.MethodGet, "NoSuchBucket", 404, true}, {http.MethodGet, "InvalidAccessKeyId", 403, true}, {http.MethodGet, "ExpiredToken", 400, true},
		{http.MethodPost, "AccessDenied", 403, true}, {http.MethodGet, "SlowDown", 503, false}, {http.MethodPost, "SlowDown", 503, false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body := "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>"
			if request.Method == testCase.method {
				writer.WriteHeader(testCase.status)
				body = "<Error><Code>" + testCase.code + "</Code></Error>"
			}
			_, _ = io.WriteString(writer, body)
		}))
		address := Address{Endpoint: server.URL, Bucket: "bucket", Region: "region", AccessKey: "key", SecretKey: "secret", Identity: "current"}
		_, err := testutil.MustSucceed(Open(address)).ListVersions("", importer.Marker{})
		server.Close()
		if err == nil || errors.Is(err, importer.ErrSourceRefused) != testCase.isRefusal || !strings.Contains(err.Error(), testCase.code) {
			t.Errorf("case=%+v error=%v", testCase, err)
		}
	}
}
