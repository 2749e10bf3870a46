package s3

import (
	"net/http"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/sigv4"
)

// SelectStoredHeaders returns those of headers that a PUT would store.
func SelectStoredHeaders(headers http.Header) []object.Header {
	var fields sigv4.Fields
	for name, values := range headers {
		for _, value := range values {
			fields = append(fields, sigv4.Field{Name: strings.ToLower(name), Value: value})
		}
	}
	stored := collectStoredHeaders(fields)
	if (&object.Attributes{Headers: stored}).Validate() == nil {
		return stored
	}
	// A response adds the default Content-Type, which can exceed the limit. The copy returns that default too.
	contentType := object.Header{Name: standardHeaders[0].name, Value: standardHeaders[0].defaultValue}
	return slices.DeleteFunc(stored, func(header object.Header) bool { return header == contentType })
}

// SelectDefaultEncryption returns the encryption of a write to bucket that states none.
func SelectDefaultEncryption(bucket *catalog.Bucket) object.Encryption {
	document := bucket.Configurations[encryptionDocument]
	return object.Encryption{KeyName: readKeyName(document), IsRequired: document != nil}
}
