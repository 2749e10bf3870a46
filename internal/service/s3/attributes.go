package s3

import (
	"cmp"
	"slices"
	"strings"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/sigv4"
)

const (
	storageClassHeader = "x-amz-storage-class"
	// storageClass is what every object reports. Its bucket selects the storage policy.
	storageClass = "STANDARD"
)

// acceptedStorageClasses are those of S3 whose objects can be read without a restore.
var acceptedStorageClasses = []string{storageClass, "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"}

// standardHeaders lists the headers besides user metadata that are stored with an object.
var standardHeaders = [...]struct{ name, wireName, overrideParameter, defaultValue string }{
	{"content-type", "Content-Type", "response-content-type", "binary/octet-stream"},
	{"cache-control", "Cache-Control", "response-cache-control", ""},
	{"content-disposition", "Content-Disposition", "response-content-disposition", ""},
	{"content-encoding", "Content-Encoding", "response-content-encoding", ""},
	{"content-language", "Content-Language", "response-content-language", ""},
	{"expires", "Expires", "response-expires", ""},
}

func isStoredHeader(name string) bool {
	for index := range standardHeaders {
		if standardHeaders[index].name == name {
			return true
		}
	}
	return strings.HasPrefix(name, metadataPrefix)
}

// parseTagsAndLock adds to c.requestTags and sets c.requestLock. It precedes authorization, which may depend on them.
func (c *call) parseTagsAndLock() error {
	tags, err := sigv4.AppendQuery(nil, c.header("x-amz-tagging"))
	if err != nil {
		return newArgumentError("x-amz-tagging", c.header("x-amz-tagging"), "URL query parameters")
	}
	for _, tag := range tags {
		c.requestTags = append(c.requestTags, object.Tag{Key: tag.Name, Value: tag.Value})
	}
	c.requestLock, err = c.parseLockHeaders()
	return err
}

// parseAttributes returns what the headers state about a new object, if the requester may set it.
func (c *call) parseAttributes() (attributes object.Attributes, err error) {
	if class := c.header(storageClassHeader); class != "" && !slices.Contains(acceptedStorageClasses, class) {
		return attributes, newError("InvalidStorageClass", "%s is %.64q, expected one of %v. The bucket selects the storage policy.",
			storageClassHeader, class, acceptedStorageClasses)
	}
	attributes.Headers, attributes.Tags, attributes.Lock = collectStoredHeaders(c.request.Headers), c.requestTags, c.requestLock
	if len(attributes.Tags) > 0 {
		err = c.authorizer.requireAction(access.PutObjectTagging)
	}
	if err == nil && attributes.Lock.Retention.Mode != object.NoRetention {
		err = c.authorizer.requireAction(access.PutObjectRetention)
	}
	if err == nil && attributes.Lock.LegalHold != object.LegalHoldUnset {
		err = c.authorizer.requireAction(access.PutObjectLegalHold)
	}
	if err == nil {
		attributes.ACL, err = c.parseUploadACL()
	}
	return attributes, err
}

// collectStoredHeaders joins repeated headers with commas, and sorts the result by name.
func collectStoredHeaders(headers sigv4.Fields) (stored []object.Header) {
	for _, header := range headers {
		if !isStoredHeader(header.Name) {
			continue
		}
		if header.Name == "content-encoding" {
			header.Value = removeChunkedEncoding(header.Value)
			if header.Value == "" {
				continue
			}
		}
		index, found := slices.BinarySearchFunc(stored, header.Name, func(other object.Header, name string) int {
			return cmp.Compare(other.Name, name)
		})
		if found {
			stored[index].Value += "," + header.Value
		} else {
			stored = slices.Insert(stored, index, object.Header(header))
		}
	}
	return stored
}

func isChunkedEncoding(encoding string) bool {
	return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
}

func removeChunkedEncoding(encodings string) string {
	remaining := slices.DeleteFunc(strings.Split(encodings, ","), isChunkedEncoding)
	return strings.TrimSpace(strings.Join(remaining, ","))
}

// setStoredHeaders sets the headers that were stored with an object, or their overrides in the query.
func (c *call) setStoredHeaders(stored []object.Header) error {
	for index := range standardHeaders {
		standard := &standardHeaders[index]
		value := c.parameter(standard.overrideParameter)
		if value != "" && c.tenant() == access.Anonymous {
			return newError(object.CodeInvalidRequest, "%s requires a signed request.", standard.overrideParameter)
		}
		if !(sigv4.Field{Value: value}).IsValidHeader() {
			return newArgumentError(standard.overrideParameter, value, "no control characters")
		}
		for _, header := range stored {
			if value == "" && header.Name == standard.name {
				value = header.Value
			}
		}
		c.setHeader(standard.wireName, cmp.Or(value, standard.defaultValue))
	}
	for _, header := range stored {
		if strings.HasPrefix(header.Name, metadataPrefix) {
			c.responseHeaders = append(c.responseHeaders, sigv4.Field(header))
		}
	}
	return nil
}

func (c *call) setExpirationHeader(expiration *lifecycle.Expiration) {
	if expiration != nil {
		c.setHeader("x-amz-expiration", `expiry-date="`+formatHTTPTime(expiration.DueAt)+`", rule-id="`+escapeRuleID(expiration.RuleID)+`"`)
	}
}

func escapeRuleID(id string) string { return string(sigv4.AppendEscaped(nil, id)) }
