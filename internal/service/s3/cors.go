package s3

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const (
	corsMethodHeader  = "access-control-request-method"
	corsHeadersHeader = "access-control-request-headers"
)

type corsRule struct {
	// Origins and Headers hold lowercase patterns with at most one "*".
	Origins        []string `xml:"AllowedOrigin"`
	Headers        []string `xml:"AllowedHeader"`
	Methods        []string `xml:"AllowedMethod"`
	ExposedHeaders []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *int32
}

// decodeCORS does not check the shape of document, because a stored one may predate a check.
func decodeCORS(document []byte) ([]corsRule, error) {
	var configuration struct {
		Rules []corsRule `xml:"CORSRule"`
	}
	err := xml.Unmarshal(document, &configuration)
	for _, rule := range configuration.Rules {
		for _, tokens := range [][]string{rule.Origins, rule.Headers, rule.Methods, rule.ExposedHeaders} {
			for index, token := range tokens {
				tokens[index] = strings.TrimSpace(token)
			}
		}
		for _, patterns := range [][]string{rule.Origins, rule.Headers} {
			for index, pattern := range patterns {
				patterns[index] = strings.ToLower(pattern)
			}
		}
	}
	return configuration.Rules, err
}

func validateCORS(document []byte) error {
	if _, err := s3xml.Parse(document, s3xml.CORSShape, "CORSConfiguration"); err != nil {
		return err
	}
	rules, err := decodeCORS(document)
	for index := range rules {
		err = cmp.Or(err, rules[index].validate())
	}
	return err
}

func (r *corsRule) validate() error {
	for _, name := range r.ExposedHeaders {
		if !(sigv4.Field{Value: name}).IsValidHeader() {
			return newError(object.CodeInvalidRequest, "ExposeHeader is %.64q, expected no control characters.", name)
		}
	}
	for _, method := range r.Methods {
		if !slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, method) {
			return newError(object.CodeInvalidRequest, "AllowedMethod is %.16q, expected GET, HEAD, PUT, POST or DELETE.", method)
		}
	}
	for _, pattern := range slices.Concat(r.Origins, r.Headers) {
		if strings.Count(pattern, "*") > 1 {
			return newError(object.CodeInvalidRequest, "The pattern %.128q has more than one wildcard.", pattern)
		}
	}
	return nil
}

// matchesCORSPattern takes a lowercase text. Its time for each pattern is linear in the shorter of the two.
func matchesCORSPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		if len(pattern) > len(text)+1 {
			return false
		}
		prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}

func (r *corsRule) matches(origin, method, headerList string) bool {
	for name := range strings.SplitSeq(headerList, ",") {
		name = strings.TrimSpace(name)
		if name != "" && !matchesCORSPattern(r.Headers, name) {
			return false
		}
	}
	return slices.Contains(r.Methods, method) && matchesCORSPattern(r.Origins, origin)
}

// corsHandler adds the CORS headers to every response, and answers preflight requests.
type corsHandler struct {
	request   *request
	requester *requester
	response  *response
}

// setCORSHeaders applies the first rule that matches a request with an Origin, and reports whether there is one.
func (h corsHandler) setCORSHeaders() (bool, error) {
	bucket := h.requester.catalog.FindBucketByName(h.request.bucketName)
	if bucket == nil || bucket.Configurations[corsDocument] == nil {
		return false, nil
	}
	h.requester.appliedCORS = bucket.Configurations[corsDocument]
	current, err := h.requester.handler.getSharing(bucket)
	if err != nil {
		return false, err
	}
	h.response.setHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	origin, method, headerList := h.request.header("origin"), cmp.Or(h.request.header(corsMethodHeader),
		h.request.Method), h.request.header(corsHeadersHeader)
	index, lowercaseOrigin, lowercaseList := -1, strings.ToLower(origin), strings.ToLower(headerList)
	findRule := func() {
		index = slices.IndexFunc(current.corsRules, func(rule corsRule) bool { return rule.matches(lowercaseOrigin, method, lowercaseList) })
	}
	switch {
	case origin == "":
	case len(bucket.Configurations[corsDocument])*len(headerList) <= maxSharedMatchCost:
		findRule()
	default:
		err = h.requester.computeAnonymously(findRule)
	}
	if index < 0 {
		return false, err
	}
	rule := &current.corsRules[index]
	if slices.Contains(rule.Origins, "*") {
		origin = "*"
	} else {
		h.response.setHeader("Access-Control-Allow-Credentials", "true")
	}
	h.response.setHeader("Access-Control-Allow-Origin", origin)
	h.response.setHeader("Access-Control-Allow-Methods", strings.Join(rule.Methods, ", "))
	h.response.setHeader("Access-Control-Allow-Headers", headerList)
	h.response.setHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposedHeaders, ", "))
	if rule.MaxAgeSeconds != nil {
		h.response.setHeader("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAgeSeconds)))
	}
	return true, nil
}

// hasOutdatedCORS reports whether bucket has other CORS rules than those that have set the headers of the response.
func (r *requester) hasOutdatedCORS(bucket *catalog.Bucket) bool {
	return !bytes.Equal(r.appliedCORS, bucket.Configurations[corsDocument]) && bucket.Name == r.request.bucketName && r.request.header("origin") != ""
}

// answerPreflight needs no signature: a browser sends none.
func (h corsHandler) answerPreflight() error {
	if h.request.header("origin") == "" || h.request.header(corsMethodHeader) == "" {
		return newError("BadRequest", "A preflight request requires the headers Origin and Access-Control-Request-Method.")
	}
	bucket, err := h.requester.findBucket(h.request.bucketName, expectedOwnerHeader)
	if err != nil {
		return err
	}
	if isAllowed, err := h.setCORSHeaders(); !isAllowed {
		h.requester.denyingBucket.Store(bucket)
		return h.requester.confirmDenial(
			cmp.Or(err, newError("AccessForbidden", "No CORS rule of the bucket allows the origin, the method and the headers.")))
	}
	if err := h.requester.confirmEntry(bucket); err != nil {
		return err
	}
	return h.response.sendEmpty(200)
}

func (h configurationHandler) putBucketCORS() error {
	if err := validateCORS(h.request.document); err != nil {
		return err
	}
	return h.storeDocument(200, corsDocument, h.request.document)
}
