package s3

import (
	"cmp"
	"slices"
	"strings"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const storageClassHeader = "x-amz-storage-class"

// acceptedStorageClasses are those of S3 whose objects can be read without a restore.
var acceptedStorageClasses = []string{"STANDARD", "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"}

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

// parseTagsAndLock adds to r.tags and sets r.lock. It precedes authorization, which may depend on them.
func (r *request) parseTagsAndLock() error {
	tags, err := sigv4.AppendQuery(nil, r.header("x-amz-tagging"))
	if err != nil {
		return newArgumentError("x-amz-tagging", r.header("x-amz-tagging"), "URL query parameters")
	}
	for _, tag := range tags {
		if !s3xml.IsValidText(tag.Name) || !s3xml.IsValidText(tag.Value) {
			return newError(object.CodeInvalidTag, "The tag with key=%.64q has a character that XML cannot hold.", tag.Name)
		}
		r.tags = append(r.tags, object.Tag{Key: tag.Name, Value: tag.Value})
	}
	r.lock, err = r.parseLockHeaders()
	return err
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
func (h readHandler) setStoredHeaders(stored []object.Header) error {
	for index := range standardHeaders {
		standard := &standardHeaders[index]
		value := h.request.parameter(standard.overrideParameter)
		if value != "" && h.requester.tenant() == access.Anonymous {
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
		h.response.setHeader(standard.wireName, cmp.Or(value, standard.defaultValue))
	}
	for _, header := range stored {
		if strings.HasPrefix(header.Name, metadataPrefix) {
			h.response.headers = append(h.response.headers, sigv4.Field(header))
		}
	}
	return nil
}

func (r *response) setExpirationHeader(expiration *lifecycle.Expiration) {
	if expiration != nil {
		r.setHeader("x-amz-expiration", `expiry-date="`+formatHTTPTime(expiration.DueAt)+`", rule-id="`+escapeRuleID(expiration.RuleID)+`"`)
	}
}

func escapeRuleID(id string) string { return string(sigv4.AppendEscaped(nil, id)) }
