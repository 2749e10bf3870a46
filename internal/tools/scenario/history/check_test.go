package history

import (
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

func TestCheckKeys(t *testing.T) {
	makeWrite := func(kind operationKind, result outcome) operation {
		return operation{Kind: kind, Outcome: result, Digest: "a"}
	}
	makeRead := func(kind operationKind, id int64) operation {
		return operation{Kind: kind, Outcome: outcomeOK, ObservedID: id, TargetID: id, Digest: "a"}
	}
	put, unknownPut, deletion := makeWrite(kindPut, outcomeOK), makeWrite(kindPut, outcomeUnknown), makeWrite(kindDelete, outcomeOK)
	missing := operation{Kind: kindGet, Outcome: outcomeNotFound}
	const illegal = "not-linearizable"
	testCases := []struct {
		name        string
		isVersioned bool
		// operations are sequential, with IDs from 1.
		operations []operation
		expected   string
	}{
		{"overwrite", false, []operation{missing, put, put, makeRead(kindGet, 3), deletion, missing}, ""},
		{"stale read", false, []operation{put, put, makeRead(kindGet, 1)}, illegal},
		{"lost object", false, []operation{makeWrite(kindMultipart, outcomeOK), missing}, illegal},
		{"revived object", false, []operation{put, deletion, makeRead(kindGet, 1)}, illegal},
		{"unknown write applies late", false, []operation{unknownPut, missing, put, makeRead(kindGet, 1)}, ""},
		{"unknown write never applies", false, []operation{unknownPut, missing}, ""},
		{"unknown write applies twice", false, []operation{unknownPut, makeRead(kindGet, 1), put, makeRead(kindGet, 1)}, illegal},
		{"refused write", false, []operation{makeWrite(kindPut, outcomeRefused), makeRead(kindGet, 1)}, illegal + " refused-write-visible"},
		{"mixed bytes", false, []operation{put, {Kind: kindGet, Outcome: outcomeOK, ObservedID: 1, Digest: "b"}}, "wrong-bytes"},
		{"If-None-Match ignored", false, []operation{put, {Kind: kindPut, IfAbsent: true, Outcome: outcomeOK}}, illegal},
		{"If-Match ignored", false, []operation{put, put, {Kind: kindMultipart, TargetID: 1, Outcome: outcomeOK}}, illegal},
		{"If-Match wrongly fails", false, []operation{put, {Kind: kindPut, TargetID: 1, Outcome: outcomeConditionFailed}}, illegal},
		{"stale tag", false, []operation{put, makeWrite(kindPutTag, outcomeOK), makeRead(kindGetTag, 1)}, illegal},
		{"copy of a deleted source", false, []operation{put, deletion, makeWrite(kindCopySource, outcomeOK)}, illegal},
		{"lost upload", false, []operation{makeWrite(kindMultipart, outcomeUnexpected)}, "unexpected-reply"},
		{
			"removed marker", true, []operation{
				put, deletion, makeRead(kindGetVersion, 1), {Kind: kindDeleteVersion, TargetID: 2, Outcome: outcomeOK}, makeRead(kindGet, 1),
			}, "",
		},
		{
			"revived version", true,
			[]operation{put, put, {Kind: kindDeleteVersion, TargetID: 1, Outcome: outcomeOK}, makeRead(kindGetVersion, 1)}, illegal,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			key, result := &keyHistory{IsVersioned: testCase.isVersioned}, &Result{Violations: Violations{}}
			for index, o := range testCase.operations {
				o.ID, o.CalledAt, o.ReturnedAt = int64(index+1), time.Duration(2*index), time.Duration(2*index+1)
				key.Operations = append(key.Operations, &o)
			}
			result.checkKeys([]*keyHistory{key})
			if actual := strings.Join(slices.Sorted(maps.Keys(result.Violations)), " "); actual != testCase.expected {
				t.Errorf("violations=%q, expected %q", actual, testCase.expected)
			}
		})
	}
}

func TestClassifyError(t *testing.T) {
	makeError := func(status int, code string) error {
		return &smithyhttp.ResponseError{
			Response: &smithyhttp.Response{Response: &http.Response{StatusCode: status}}, Err: &smithy.GenericAPIError{Code: code},
		}
	}
	for err, expected := range map[error]outcome{
		makeError(503, "SlowDown"): outcomeRefused, makeError(400, "BadDigest"): outcomeUnexpected, makeError(403, "AccessDenied"): outcomeUnexpected,
		makeError(503, "ServiceUnavailable"):         outcomeUnknown,
		&net.OpError{Op: "dial", Err: net.ErrClosed}: outcomeRefused, &net.OpError{Op: "read", Err: net.ErrClosed}: outcomeUnknown,
		errors.Join(errNotCompleted, makeError(500, "InternalError")): outcomeRefused,
	} {
		if actual := classifyError(kindPut, err); actual != expected {
			t.Errorf("classifyError(%v) = %s, expected %s", err, actual, expected)
		}
	}
}
