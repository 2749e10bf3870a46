package s3source

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"ringstore/internal/domain/importer"
	"ringstore/internal/testing/testutil"
)

func TestLinkListsOnlyItsOwnBucket(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := "<ListVersionsResult/>"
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
