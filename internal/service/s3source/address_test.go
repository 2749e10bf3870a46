package s3source

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"ringstore/internal/domain/importer"
	"ringstore/internal/testing/testutil"
)

func TestAcceptEncodingIsSentButNotSigned(t *testing.T) {
	var requestCount atomic.Int32
	source := startSource(t, func(writer http.ResponseWriter, request *http.Request) {
		authorization, encoding := request.Header.Get("Authorization"), request.Header.Get("Accept-Encoding")
		if !strings.Contains(authorization, "SignedHeaders=") || strings.Contains(authorization, "accept-encoding") || encoding != "identity" {
			t.Errorf("authorization=%q accept_encoding=%q", authorization, encoding)
		}
		// A retry is signed again.
		if requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(writer, formatListing("key", "<IsTruncated>false</IsTruncated>"))
	})
	testutil.MustSucceed(source.ListVersions("", importer.Marker{}))
}
