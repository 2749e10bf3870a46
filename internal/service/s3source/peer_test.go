package s3source

import (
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
	for _, identity := range []string{"current", "deleted"} {
		address := Address{Endpoint: server.URL, Bucket: "bucket", Region: "region", AccessKey: "key", SecretKey: "secret", Identity: identity}
		if _, err := testutil.MustSucceed(Open(address)).ListVersions("", importer.Marker{}); (err == nil) != (identity == "current") {
			t.Errorf("identity=%q error=%v, expected an error only for the deleted bucket", identity, err)
		}
	}
}
