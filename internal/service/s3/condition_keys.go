package s3

import (
	"net"
	"strconv"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/sigv4"
)

type conditionReader func(*call) (value string, found bool)

// conditionReaders holds every condition key that a policy may use, except those of tags.
var conditionReaders = func() map[string]conditionReader {
	readHeader := func(name string) conditionReader {
		// An empty header has no effect, so it must not satisfy a condition that requires the header.
		return func(c *call) (string, bool) { return c.header(name), c.header(name) != "" }
	}
	readParameter := func(name string) conditionReader {
		return func(c *call) (string, bool) { return c.request.Query.Find(name) }
	}
	readers := map[string]conditionReader{
		access.SourceIPKey: func(c *call) (string, bool) {
			host, _, err := net.SplitHostPort(c.remoteAddress)
			return host, err == nil
		},
		access.AccountKey:     func(c *call) (string, bool) { return c.tenant().String(), c.tenant() != access.Anonymous },
		"aws:securetransport": func(c *call) (string, bool) { return strconv.FormatBool(c.isSecure), true },
		"aws:currenttime":     func(c *call) (string, bool) { return c.startedAt.UTC().Format(time.RFC3339), true },
		"aws:epochtime":       func(c *call) (string, bool) { return strconv.FormatInt(c.startedAt.Unix(), 10), true },
		"aws:referer":         readHeader("referer"),
		"aws:useragent":       readHeader("user-agent"),
		"s3:signatureversion": func(c *call) (string, bool) {
			if c.signature.Scheme == sigv4.HeaderV2 || c.signature.Scheme == sigv4.PresignedV2 {
				return "AWS", true
			}
			return "AWS4-HMAC-SHA256", c.signature.Scheme != sigv4.Anonymous
		},
		// The source is decoded, so that no other spelling of it escapes a denial.
		"s3:" + copySourceHeader: func(c *call) (string, bool) {
			bucketName, key, _, err := parseCopySource(c.header(copySourceHeader))
			return bucketName + "/" + key, err == nil
		},
		"s3:objectcreationoperation": func(c *call) (string, bool) {
			isStepOfUpload := c.operation.subresource != "" && c.operation.name != completeUploadName
			return strconv.FormatBool(!isStepOfUpload), c.operation.action == access.PutObject
		},
		"s3:object-lock-mode": func(c *call) (string, bool) {
			return retentionModeNames[c.requestLock.Retention.Mode], c.requestLock.Retention.Mode != object.NoRetention
		},
		"s3:object-lock-retain-until-date": func(c *call) (string, bool) {
			retention := c.requestLock.Retention
			return time.UnixMilli(retention.RetainUntil).UTC().Format(time.RFC3339Nano), retention.Mode != object.NoRetention
		},
		"s3:object-lock-remaining-retention-days": func(c *call) (string, bool) {
			const millisecondsPerDay = 24 * 60 * 60 * 1000
			retention := c.requestLock.Retention
			dayCount := (retention.RetainUntil - c.startedAt.UnixMilli() + millisecondsPerDay - 1) / millisecondsPerDay
			return strconv.FormatInt(dayCount, 10), retention.Mode != object.NoRetention
		},
		"s3:object-lock-legal-hold": func(c *call) (string, bool) {
			return legalHoldNames[c.requestLock.LegalHold], c.requestLock.LegalHold != object.LegalHoldUnset
		},
	}
	for _, name := range []string{"prefix", "delimiter", "max-keys"} {
		readers["s3:"+name] = readParameter(name)
	}
	for _, name := range append([]string{
		"if-match", "if-none-match", "x-amz-content-sha256", "x-amz-metadata-directive", "x-amz-storage-class",
	}, aclHeaders...) {
		readers["s3:"+name] = readHeader(name)
	}
	return readers
}()

func isConditionKey(name string) bool { return conditionReaders[name] != nil }

func (c *call) findConditionValue(key access.Key, existingTags []object.Tag) (string, bool) {
	switch key.Name {
	case access.ExistingTagKey:
		return findTagValue(existingTags, key.Tag)
	case access.RequestTagKey:
		return findTagValue(c.requestTags, key.Tag)
	}
	return conditionReaders[key.Name](c)
}

func findTagValue(tags []object.Tag, key string) (string, bool) {
	for _, tag := range tags {
		if tag.Key == key {
			return tag.Value, true
		}
	}
	return "", false
}
