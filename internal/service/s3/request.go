package s3

import (
	"cmp"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"ringstore/internal/cluster/ratelimit"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/sigv4"
)

const maxKeyLength = 1024

// request is what the client sent. Its methods parse it, and need neither the catalog nor the requester.
type request struct {
	sigv4.Request
	exchange        *http1.Exchange
	permit          *admission.Permit
	id              string
	startedAt       time.Time
	bucketName, key string
	signature       sigv4.Signature
	operation       *operation
	// unawaitedKey is set while the request holds its lock.
	unawaitedKey *unawaitedKey
	// predecessor is nil unless the gateway has ordered the request after that unawaited write, which may have been received later.
	predecessor *http1.Arrival
	pacer       ratelimit.Pacer
	// proxyAddress is the peer of the connection if applyForwardedHeaders has replaced exchange.RemoteAddress.
	proxyAddress string
	// document is the verified body of an operation that does not stream it.
	document []byte
	// form is nil unless the request is a POST upload.
	form *form
	// tags and lock are what the request sets, in its headers or in its document.
	tags []object.Tag
	lock object.Lock
	// sourceEncryption belongs to the source of a copy.
	encryption, sourceEncryption object.Encryption
	// deletions holds the entries of DeleteObjects once they have results.
	deletions []object.Deletion
}

func (r *request) header(name string) string { return r.Headers.Get(name) }

func (r *request) parameter(name string) string { return r.Query.Get(name) }

// parseTarget decodes the path and the query. It is the only place that does, and it never normalizes a key.
func (r *request) parseTarget(domains []string) (err error) {
	r.HostBucket = findHostBucket(r.header("host"), domains)
	if r.Path, err = url.PathUnescape(r.RawPath); err != nil || !strings.HasPrefix(r.Path, "/") {
		// The log of the bucket gets the refusal.
		firstSegment, _, _ := strings.Cut(strings.TrimPrefix(r.RawPath, "/"), "/")
		r.bucketName = cmp.Or(r.HostBucket, firstSegment)
		return newError("InvalidURI", "The path %.128q is not a valid absolute path.", r.RawPath)
	}
	resource := r.Path[1:]
	if r.HostBucket != "" {
		resource = r.HostBucket + r.Path
	}
	if resource != "" {
		if r.bucketName, r.key, err = splitResource(resource); err != nil {
			return err
		}
	}
	r.Query, err = sigv4.AppendQuery(nil, r.exchange.RawQuery)
	return err
}

// findHostBucket returns BUCKET if host is BUCKET.DOMAIN for one of the domains, and otherwise "".
func findHostBucket(host string, domains []string) string {
	name, _, _ := strings.Cut(host, ":")
	for _, domain := range domains {
		if rest, found := strings.CutSuffix(strings.ToLower(name), domain); found && (rest == "" || strings.HasSuffix(rest, ".")) {
			return strings.TrimSuffix(rest, ".")
		}
	}
	return ""
}

func (r *request) formatObjectURL() string {
	scheme, path := "http://", "/"+r.key
	if r.exchange.IsSecure {
		scheme = "https://"
	}
	if r.HostBucket == "" {
		path = "/" + r.bucketName + path
	}
	return string(sigv4.AppendEscapedPath([]byte(scheme+r.header("host")), path))
}

// splitResource splits the decoded text "BUCKET" or "BUCKET/KEY".
func splitResource(resource string) (bucketName, key string, err error) {
	bucketName, key, _ = strings.Cut(resource, "/")
	if bucketName == "" {
		return "", "", validateBucketName(bucketName)
	}
	return bucketName, key, validateKey(key)
}

func validateKey(key string) error {
	if len(key) > maxKeyLength {
		return newError(object.CodeKeyTooLong, "The key has %d bytes, and the limit is %d.", len(key), maxKeyLength)
	}
	if !utf8.ValidString(key) {
		return newError("InvalidURI", "The key %.128q is not valid UTF-8.", key)
	}
	return nil
}
