package s3

import (
	"fmt"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

func TestOnlyHeadersMakeConditionsExplicit(t *testing.T) {
	for _, isAppendOnly := range []bool{false, true} {
		for name, expected := range map[string]bool{"host": false, "if-match": true, "if-none-match": true} {
			r := &requester{request: &request{}, credential: &catalog.AccessKey{IsAppendOnly: isAppendOnly}}
			r.request.Headers = sigv4.Fields{{Name: name, Value: "*"}}
			conditions := testutil.MustSucceed(r.parseWriteConditions())
			checkEqual(t, fmt.Sprintf("is_explicit for header=%s is_append_only=%t", name, isAppendOnly), conditions.IsExplicit, expected)
		}
	}
}
