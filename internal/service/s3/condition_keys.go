package s3

import (
	"net"
	"strconv"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/sigv4"
)

func (r *requester) findSourceIP() (string, bool) {
	if r.request.proxyAddress != "" {
		return r.request.exchange.RemoteAddress, true
	}
	host, _, err := net.SplitHostPort(r.request.exchange.RemoteAddress)
	return host, err == nil
}

type conditionReader func(*requester) (value string, found bool)

// conditionReaders holds every condition key that a policy may use, except those of tags.
var conditionReaders = func() map[string]conditionReader {
	readHeader := func(name string) conditionReader {
		// An empty header has no effect, so it must not satisfy a condition that requires the header.
		return func(r *requester) (string, bool) { return r.request.header(name), r.request.header(name) != "" }
	}
	readParameter := func(name string) conditionReader {
		return func(r *requester) (string, bool) { return r.request.Query.Find(name) }
	}
	readers := map[string]conditionReader{
		access.SourceIPKey:    (*requester).findSourceIP,
		access.AccountKey:     func(r *requester) (string, bool) { return r.tenant().String(), r.tenant() != access.Anonymous },
		access.IsServiceKey:   func(r *requester) (string, bool) { return "false", r.tenant() != access.Anonymous },
		"aws:securetransport": func(r *requester) (string, bool) { return strconv.FormatBool(r.request.exchange.IsSecure), true },
		"aws:currenttime":     func(r *requester) (string, bool) { return r.request.startedAt.UTC().Format(time.RFC3339), true },
		"aws:epochtime":       func(r *requester) (string, bool) { return strconv.FormatInt(r.request.startedAt.Unix(), 10), true },
		"aws:referer":         readHeader("referer"),
		"aws:useragent":       readHeader("user-agent"),
		"s3:signatureversion": func(r *requester) (string, bool) {
			if r.request.signature.Scheme == sigv4.HeaderV2 || r.request.signature.Scheme == sigv4.PresignedV2 {
				return "AWS", true
			}
			return "AWS4-HMAC-SHA256", r.request.signature.Scheme != sigv4.Anonymous
		},
		"s3:x-amz-content-sha256": func(r *requester) (string, bool) {
			value, scheme := r.request.header("x-amz-content-sha256"), r.request.signature.Scheme
			if value == "" && (scheme == sigv4.PresignedV4 || scheme == sigv4.PresignedV2) {
				value = sigv4.UnsignedPayload
			}
			// Nothing verifies that header of a form.
			return value, value != "" && r.request.form == nil
		},
		"s3:max-keys": func(r *requester) (string, bool) {
			count, err := parseCount(r.request.Query, "max-keys", -1)
			return strconv.Itoa(count), err == nil && count >= 0
		},
		// The source is decoded, so that no other spelling of it escapes a denial.
		"s3:" + copySourceHeader: func(r *requester) (string, bool) {
			bucketName, key, _, err := parseCopySource(r.request.header(copySourceHeader))
			return bucketName + "/" + key, err == nil
		},
		"s3:objectcreationoperation": func(r *requester) (string, bool) {
			isStepOfUpload := r.request.operation.subresource != "" && r.request.operation.name != completeUploadName
			return strconv.FormatBool(!isStepOfUpload), r.request.operation.action == access.PutObject
		},
		"s3:object-lock-mode": func(r *requester) (string, bool) {
			return retentionModeNames[r.request.lock.Retention.Mode], r.request.lock.Retention.Mode != object.NoRetention
		},
		"s3:object-lock-retain-until-date": func(r *requester) (string, bool) {
			retention := r.request.lock.Retention
			return time.UnixMilli(retention.RetainUntil).UTC().Format(time.RFC3339Nano), retention.Mode != object.NoRetention
		},
		"s3:object-lock-remaining-retention-days": func(r *requester) (string, bool) {
			const millisecondsPerDay = 24 * 60 * 60 * 1000
			retention := r.request.lock.Retention
			dayCount := (retention.RetainUntil - r.request.startedAt.UnixMilli() + millisecondsPerDay - 1) / millisecondsPerDay
			return strconv.FormatInt(dayCount, 10), retention.Mode != object.NoRetention
		},
		"s3:object-lock-legal-hold": func(r *requester) (string, bool) {
			return legalHoldNames[r.request.lock.LegalHold], r.request.lock.LegalHold != object.LegalHoldUnset
		},
	}
	// Only the delivery of a log has a source.
	for _, name := range []string{access.SourceARNKey, access.SourceAccountKey} {
		readers[name] = func(*requester) (string, bool) { return "", false }
	}
	for _, name := range []string{"prefix", "delimiter"} {
		readers["s3:"+name] = readParameter(name)
	}
	for _, name := range append([]string{
		"if-match", "if-none-match", "x-amz-metadata-directive", "x-amz-storage-class",
		encryptionHeader, kmsKeyHeader, targetKeyHeaders.algorithm,
	}, aclHeaders...) {
		readers["s3:"+name] = readHeader(name)
	}
	return readers
}()

func isConditionKey(name string) bool { return conditionReaders[name] != nil }

func (r *requester) findConditionValue(key access.Key, existingTags []object.Tag) (string, bool) {
	switch key.Name {
	case access.ExistingTagKey:
		return findTagValue(existingTags, key.Tag)
	case access.RequestTagKey:
		return findTagValue(r.request.tags, key.Tag)
	}
	return conditionReaders[key.Name](r)
}

func findTagValue(tags []object.Tag, key string) (string, bool) {
	for _, tag := range tags {
		if tag.Key == key {
			return tag.Value, true
		}
	}
	return "", false
}
