package sigv4

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"pgregory.net/rapid"
)

// The credentials and the time of the examples in Amazon's documentation.
const (
	exampleKeyID  = "AKIAIOSFODNN7EXAMPLE"
	exampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
)

var exampleTime = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)

// signWithSDK returns a PUT as the AWS SDK signs it. Nothing is sent.
func signWithSDK(isPresigned bool, key, prefix, metadata string) (*Request, error) {
	target := &url.URL{Scheme: "http", Host: "127.0.0.1:9000", Path: "/bucket/" + key, RawPath: httpbinding.EscapePath("/bucket/"+key, false)}
	query := url.Values{"prefix": {prefix}, "uploads": {""}}
	if isPresigned {
		query.Set("X-Amz-Expires", "60")
	}
	target.RawQuery = query.Encode()
	outgoing := &http.Request{Method: "PUT", URL: target, Header: http.Header{"X-Amz-Meta-Note": {metadata}}}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: exampleKeyID, SecretAccessKey: exampleSecret}
	var signErr error
	if isPresigned {
		var signedURL string
		signedURL, _, signErr = signer.PresignHTTP(outgoing.Context(), credentials, outgoing, UnsignedPayload, "s3", "us-east-1", exampleTime)
		_, target.RawQuery, _ = strings.Cut(signedURL, "?")
	} else {
		outgoing.Header.Set(payloadHashHeader, EmptyPayloadHash)
		signErr = signer.SignHTTP(outgoing.Context(), credentials, outgoing, EmptyPayloadHash, "s3", "us-east-1", exampleTime)
	}
	parameters, queryErr := AppendQuery(nil, target.RawQuery)
	request := &Request{Method: "PUT", RawPath: target.RawPath, Path: target.Path, Query: parameters, Headers: Fields{{"host", target.Host}}}
	for name, values := range outgoing.Header {
		request.Headers = append(request.Headers, Field{strings.ToLower(name), values[0]})
	}
	return request, errors.Join(signErr, queryErr)
}

func verifyRequest(request *Request, now time.Time) (*Signature, error) {
	signature := &Signature{}
	if err := signature.Parse(request, now); err != nil {
		return nil, err
	}
	return signature, new(Verifier).Verify(signature, request, exampleSecret)
}

func getCode(err error) string {
	if refusal, found := errors.AsType[*Error](err); found {
		return refusal.Code
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func setField(fields *Fields, name, value string) {
	*fields = append(slices.DeleteFunc(*fields, func(field Field) bool { return field.Name == name }), Field{name, value})
}

func TestSDKSignaturesVerify(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request, err := signWithSDK(rapid.Bool().Draw(t, "is_presigned"), rapid.String().Draw(t, "key"),
			rapid.String().Draw(t, "prefix"), rapid.StringMatching(`[ a-c,"é]*`).Draw(t, "metadata"))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := verifyRequest(request, exampleTime); err != nil {
			t.Fatalf("request=%+v: %v", request, err)
		}
	})
}

func TestSignerMatchesSDK(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request, err := signWithSDK(false, rapid.String().Draw(t, "key"), rapid.String().Draw(t, "prefix"), "a  b")
		if err != nil {
			t.Fatal(err)
		}
		expected := request.Headers.Get("authorization")
		request.Headers = slices.DeleteFunc(request.Headers, func(field Field) bool { return field.Name == "authorization" })
		if actual := NewSigner(exampleKeyID, exampleSecret, "us-east-1").AppendAuthorization(nil, request); string(actual) != expected {
			t.Fatalf("authorization=%s, expected %s", actual, expected)
		}
	})
}

func TestChangesAfterSigning(t *testing.T) {
	const mismatch = "SignatureDoesNotMatch"
	for _, testCase := range []struct {
		name, expectedCode string
		change             func(*Request)
	}{
		{"unsigned Content-Type", "", func(r *Request) { setField(&r.Headers, "content-type", "text/plain") }},
		{"unsigned copy source", "AccessDenied", func(r *Request) { setField(&r.Headers, "x-amz-copy-source", "bucket/other") }},
		{"copy source in the query", mismatch, func(r *Request) { setField(&r.Query, "x-amz-copy-source", "bucket/other") }},
		{"method", mismatch, func(r *Request) { r.Method = "DELETE" }},
		{"path", mismatch, func(r *Request) { r.Path, r.RawPath = "/bucket//key", "/bucket//key" }},
		{"parameter", mismatch, func(r *Request) { setField(&r.Query, "prefix", "other") }},
		{"header", mismatch, func(r *Request) { setField(&r.Headers, "x-amz-meta-note", "other") }},
		{"host", mismatch, func(r *Request) { setField(&r.Headers, "host", "127.0.0.1:9001") }},
	} {
		for _, isPresigned := range []bool{false, true} {
			request, err := signWithSDK(isPresigned, "key", "prefix", "note")
			if err != nil {
				t.Fatal(err)
			}
			testCase.change(request)
			if _, err := verifyRequest(request, exampleTime); getCode(err) != testCase.expectedCode {
				t.Errorf("%s, is_presigned=%v: err=%v, expected code %q", testCase.name, isPresigned, err, testCase.expectedCode)
			}
		}
	}
}

func TestRequestTime(t *testing.T) {
	for _, testCase := range []struct {
		isPresigned  bool
		age          time.Duration
		expectedCode string
	}{
		{false, MaxClockSkew, ""}, {false, MaxClockSkew + time.Second, "RequestTimeTooSkewed"},
		{false, -MaxClockSkew - time.Second, "RequestTimeTooSkewed"},
		{true, time.Minute, ""}, {true, time.Minute + time.Second, "AccessDenied"}, {true, -MaxClockSkew - time.Second, "AccessDenied"},
	} {
		request, err := signWithSDK(testCase.isPresigned, "key", "", "note")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := verifyRequest(request, exampleTime.Add(testCase.age)); getCode(err) != testCase.expectedCode {
			t.Errorf("%+v: err=%v", testCase, err)
		}
	}
}

// The signatures are those of the examples in Amazon's documentation.
func TestVersion2Examples(t *testing.T) {
	now := time.Date(2007, 3, 27, 19, 36, 42, 0, time.UTC)
	headers := Fields{{"date", "Tue, 27 Mar 2007 19:36:42 +0000"}, {"authorization", "AWS " + exampleKeyID + ":bWq2s1WEIj+Ydj0vQ697zp+IXMU="}}
	query := Fields{{"AWSAccessKeyId", exampleKeyID}, {"Signature", "NpgCjnDzrM+WFzoENXmpNDUsSn8="}, {"Expires", "1175139620"}}
	const path = "/johnsmith/photos/puppy.jpg"
	for _, testCase := range []struct {
		request      Request
		age          time.Duration
		expectedCode string
	}{
		{Request{RawPath: path, Headers: headers}, 0, ""},
		{Request{RawPath: "/photos/puppy.jpg", HostBucket: "johnsmith", Headers: headers}, 0, ""},
		{Request{RawPath: path, HostBucket: "other", Headers: headers}, 0, "SignatureDoesNotMatch"},
		{Request{RawPath: path, Query: query}, 0, ""},
		{Request{RawPath: path, Query: query}, 72 * time.Hour, "AccessDenied"},
		{Request{RawPath: path, Query: append(Fields{{"acl", ""}}, query...)}, 0, "SignatureDoesNotMatch"},
		{Request{RawPath: path, Query: query, Headers: Fields{{"x-amz-copy-source", "a/b"}}}, 0, "SignatureDoesNotMatch"},
	} {
		testCase.request.Method, testCase.request.Path = "GET", testCase.request.RawPath
		if _, err := verifyRequest(&testCase.request, now.Add(testCase.age)); getCode(err) != testCase.expectedCode {
			t.Errorf("%+v: err=%v", testCase, err)
		}
	}
}

func TestVersion2ParameterCannotMoveIntoValue(t *testing.T) {
	const disposition = "response-content-disposition"
	for _, testCase := range []struct {
		signedText   string
		query        Fields
		expectedCode string
	}{
		{disposition + "=inline&versionId=1", Fields{{disposition, "inline"}, {"versionId", "1"}}, ""},
		{disposition + "=inline&versionId=1", Fields{{disposition, "inline&versionId=1"}}, "SignatureDoesNotMatch"},
		{disposition + "=inline&tagging", Fields{{disposition, "inline&tagging"}}, "SignatureDoesNotMatch"},
		{"partNumber=1&uploadId=2", Fields{{"partNumber", "1&uploadId=2"}}, "SignatureDoesNotMatch"},
		{disposition + "=R&D&acl", Fields{{disposition, "R&D&acl"}, {"prefix", "a&versionId=1"}}, ""},
	} {
		signature := hmac.New(sha1.New, []byte(exampleSecret))
		signature.Write([]byte("GET\n\n\n1\n/bucket/key?" + testCase.signedText))
		credentials := Fields{{"AWSAccessKeyId", exampleKeyID}, {"Signature", base64.StdEncoding.EncodeToString(signature.Sum(nil))}, {"Expires", "1"}}
		request := &Request{Method: "GET", Path: "/bucket/key", RawPath: "/bucket/key", Query: append(credentials, testCase.query...)}
		if _, err := verifyRequest(request, time.Unix(0, 0)); getCode(err) != testCase.expectedCode {
			t.Errorf("query=%v: error=%v, expected code=%q", testCase.query, err, testCase.expectedCode)
		}
	}
}

func FuzzHMAC(f *testing.F) {
	f.Add([]byte("key"), []byte("message"))
	f.Add(bytes.Repeat([]byte("k"), 65), make([]byte, 1000))
	f.Fuzz(func(t *testing.T, key, message []byte) {
		expected := hmac.New(sha256.New, key)
		expected.Write(message)
		if actual := computeHMAC(key, message); actual != digest(expected.Sum(nil)) {
			t.Fatalf("hmac=%x, expected %x", actual, expected.Sum(nil))
		}
	})
}

// FuzzVerify checks that every failure is an *Error, and that nothing verifies for a path that was never signed.
func FuzzVerify(f *testing.F) {
	for _, isPresigned := range []bool{false, true} {
		request, err := signWithSDK(isPresigned, "key", "prefix", "note")
		if err != nil {
			f.Fatal(err)
		}
		query := url.Values{}
		for _, parameter := range request.Query {
			query.Add(parameter.Name, parameter.Value)
		}
		f.Add(request.RawPath, query.Encode(), request.Headers.Get("authorization"), request.Headers.Get(dateHeader),
			request.Headers.Get(payloadHashHeader))
	}
	f.Add("/bucket", "AWSAccessKeyId=a&Signature=b&Expires=9999999999", "", "", "")
	f.Add("/", "", "AWS a:b", "Fri, 24 May 2013 00:00:00 GMT", "")
	f.Fuzz(func(t *testing.T, path, rawQuery, authorization, date, payloadHash string) {
		request := &Request{Method: "PUT", RawPath: path, Path: path, Headers: slices.DeleteFunc(Fields{
			{"host", "127.0.0.1:9000"}, {"x-amz-meta-note", "note"}, {"authorization", authorization}, {dateHeader, date},
			{payloadHashHeader, payloadHash},
		}, func(field Field) bool { return field.Value == "" })}
		var err error
		if request.Query, err = AppendQuery(nil, rawQuery); err == nil {
			_, err = verifyRequest(request, exampleTime)
		}
		if _, isRefusal := errors.AsType[*Error](err); !isRefusal &&
			(err != nil || path != "/bucket/key" || request.Query.Get("prefix") != "prefix") {
			t.Fatalf("request=%+v: err=%v, expected an *Error", request, err)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	request, err := signWithSDK(false, "directory/key", "", "note")
	var signature Signature
	var verifier Verifier
	b.ReportAllocs()
	for b.Loop() {
		if err = errors.Join(err, signature.Parse(request, exampleTime), verifier.Verify(&signature, request, exampleSecret)); err != nil {
			b.Fatal(err)
		}
	}
}
