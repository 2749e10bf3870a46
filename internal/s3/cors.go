package s3

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"ringstore/internal/object"
)

const (
	maxCORSRules      = 100
	corsMethodHeader  = "access-control-request-method"
	corsHeadersHeader = "access-control-request-headers"
)

type corsRule struct {
	// origins and headers hold patterns with at most one "*".
	origins, headers, methods, exposedHeaders []string
	maxAgeSeconds                             *int32
}

func parseCORS(document []byte) (rules []corsRule, err error) {
	root, err := parseXML(document, "CORSConfiguration")
	if err != nil {
		return nil, err
	}
	for _, entry := range root.findChildren("CORSRule") {
		entry.findChild("ID")
		rule := corsRule{
			origins: entry.listTokens("AllowedOrigin"), headers: entry.listTokens("AllowedHeader"), methods: entry.listTokens("AllowedMethod"),
			exposedHeaders: entry.listTokens("ExposeHeader"), maxAgeSeconds: entry.findInteger32("MaxAgeSeconds"),
		}
		if err := rule.validate(); err != nil {
			return nil, err
		}
		rules = append(rules, rule)
	}
	if len(rules) == 0 || len(rules) > maxCORSRules {
		return nil, newMalformedXMLError("The configuration has %d rules, expected 1 to %d.", len(rules), maxCORSRules)
	}
	return rules, root.checkUsed()
}

func (r *corsRule) validate() error {
	if len(r.origins) == 0 || len(r.methods) == 0 {
		return newMalformedXMLError("A CORS rule requires AllowedOrigin and AllowedMethod.")
	}
	for _, method := range r.methods {
		if !slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, method) {
			return newError(object.CodeInvalidRequest, "AllowedMethod is %.16q, expected GET, HEAD, PUT, POST or DELETE.", method)
		}
	}
	for _, pattern := range slices.Concat(r.origins, r.headers) {
		if strings.Count(pattern, "*") > 1 {
			return newError(object.CodeInvalidRequest, "The pattern %.128q has more than one wildcard.", pattern)
		}
	}
	return nil
}

func matchesCORSPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}

func (r *corsRule) matches(origin, method, headerList string) bool {
	for name := range strings.SplitSeq(headerList, ",") {
		if name = strings.TrimSpace(name); name != "" && !matchesCORSPattern(r.headers, name) {
			return false
		}
	}
	return slices.Contains(r.methods, method) && matchesCORSPattern(r.origins, origin)
}

// setCORSHeaders applies the first rule that matches a request with an Origin, and reports whether there is one.
func (c *call) setCORSHeaders() (bool, error) {
	bucket := c.catalog.FindBucketByName(c.bucketName)
	if bucket == nil || bucket.Configurations[corsDocument] == nil {
		return false, nil
	}
	current, err := c.handler.getSharing(bucket)
	if err != nil {
		return false, err
	}
	c.setHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	origin, method, headerList := c.header("origin"), cmp.Or(c.header(corsMethodHeader), c.request.Method), c.header(corsHeadersHeader)
	index := slices.IndexFunc(current.corsRules, func(rule corsRule) bool { return rule.matches(origin, method, headerList) })
	if origin == "" || index < 0 {
		return false, nil
	}
	rule := &current.corsRules[index]
	if slices.Contains(rule.origins, "*") {
		origin = "*"
	} else {
		c.setHeader("Access-Control-Allow-Credentials", "true")
	}
	c.setHeader("Access-Control-Allow-Origin", origin)
	c.setHeader("Access-Control-Allow-Methods", strings.Join(rule.methods, ", "))
	c.setHeader("Access-Control-Allow-Headers", headerList)
	c.setHeader("Access-Control-Expose-Headers", strings.Join(rule.exposedHeaders, ", "))
	if rule.maxAgeSeconds != nil {
		c.setHeader("Access-Control-Max-Age", strconv.Itoa(int(*rule.maxAgeSeconds)))
	}
	return true, nil
}

// answerPreflight needs no signature: a browser sends none.
func (c *call) answerPreflight() error {
	if c.header("origin") == "" || c.header(corsMethodHeader) == "" {
		return newError("BadRequest", "A preflight request requires the headers Origin and Access-Control-Request-Method.")
	}
	if _, err := c.findBucket(c.bucketName, expectedOwnerHeader); err != nil {
		return err
	}
	if isAllowed, err := c.setCORSHeaders(); !isAllowed {
		return cmp.Or(err, newError("AccessForbidden", "No CORS rule of the bucket allows the origin, the method and the headers."))
	}
	return c.sendEmpty(200)
}

func (c *call) putBucketCORS() error {
	if _, err := parseCORS(c.document); err != nil {
		return err
	}
	return c.storeDocument(200, corsDocument, c.document)
}
