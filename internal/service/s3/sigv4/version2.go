package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"
)

const prefixV2 = "AWS "

// signedParametersV2 lists, in ascending order, the query parameters that Version 2 signs. It must
// hold every parameter that selects an operation: the holder of a presigned URL can add any other.
var signedParametersV2 = []string{
	"accelerate", "acl", "analytics", "attributes", "cors", "delete", "encryption", "inventory", "legal-hold", "lifecycle",
	"location", "logging", "metrics", "notification", "object-lock", "ownershipControls", "partNumber", "policy", "policyStatus",
	"publicAccessBlock", "replication", "requestPayment", "response-cache-control", "response-content-disposition",
	"response-content-encoding", "response-content-language", "response-content-type", "response-expires", "restore",
	"retention", "select", "select-type", "tagging", "torrent", "uploadId", "uploads", "usage", "versionId", "versioning",
	"versions", "website",
}

func (s *Signature) parseHeaderV2(credential string, headers Fields, now time.Time) error {
	s.Scheme = HeaderV2
	s.AccessKeyID, s.encodedValue, _ = strings.Cut(credential, ":")
	if s.AccessKeyID == "" || s.encodedValue == "" {
		return newError("InvalidArgument", "The Authorization header is malformed, expected AWS ACCESS_KEY:SIGNATURE.")
	}
	if !headers.Has(dateHeader) {
		s.scope.timestamp = headers.Get("date")
	}
	_, err := getRequestTime(headers, now)
	return err
}

func (s *Signature) parsePresignedV2(query Fields, now time.Time) error {
	s.Scheme, s.AccessKeyID, s.encodedValue = PresignedV2, query.Get("AWSAccessKeyId"), query.Get("Signature")
	s.scope.timestamp = query.Get("Expires")
	expiresAt, err := strconv.ParseInt(s.scope.timestamp, 10, 64)
	if err != nil || s.AccessKeyID == "" || s.encodedValue == "" {
		return newError("AccessDenied", "A presigned URL requires the parameters AWSAccessKeyId, Signature and a numeric Expires.")
	}
	if now.Unix() > expiresAt {
		return errExpired
	}
	return nil
}

// isAmbiguousV2 reports whether the value of a signed parameter contains a later one. The string to sign holds decoded values, so the
// holder of a presigned URL could remove that later parameter, such as versionId, by moving it there.
func isAmbiguousV2(parameter Field) bool {
	index, isSigned := slices.BinarySearch(signedParametersV2, parameter.Name)
	return isSigned && slices.ContainsFunc(strings.Split(parameter.Value, "&")[1:], func(part string) bool {
		name, _, _ := strings.Cut(part, "=")
		return slices.Contains(signedParametersV2[index+1:], name)
	})
}

func (s *Signature) matchesV2(request *Request, secret string) bool {
	if request.HostBucket != "" {
		return s.matchesTextV2(s.buildStringToSignV2(request, "/"+request.HostBucket+request.RawPath), secret)
	}
	if s.matchesTextV2(s.buildStringToSignV2(request, request.RawPath), secret) {
		return true
	}
	// Clients sign a bucket as "/bucket/" even where they request "/bucket".
	return strings.Count(request.Path, "/") == 1 && s.matchesTextV2(s.buildStringToSignV2(request, request.RawPath+"/"), secret)
}

func (s *Signature) matchesTextV2(text []byte, secret string) bool {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write(text)
	return hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(s.encodedValue))
}

func (s *Signature) buildStringToSignV2(request *Request, path string) []byte {
	text := make([]byte, 0, 512)
	for _, line := range [...]string{
		request.Method, request.Headers.Get("content-md5"), request.Headers.Get("content-type"), s.scope.timestamp,
	} {
		text = append(append(text, line...), '\n')
	}
	headers := makeHeaderIndex(request.Headers)
	for _, name := range appendSortedNames(nil, request.Headers, amazonPrefix) {
		text = append(append(text, name...), ':')
		text = append(appendHeaderValues(text, headers.findCandidates(name), name, false), '\n')
	}
	text = append(text, path...)
	separator := byte('?')
	for _, name := range signedParametersV2 {
		if value, found := request.Query.Find(name); found {
			text, separator = append(append(text, separator), name...), '&'
			if value != "" {
				text = append(append(text, '='), value...)
			}
		}
	}
	return text
}
