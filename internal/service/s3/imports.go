package s3

import (
	"net/http"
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
	return collectStoredHeaders(fields)
}

// SelectDefaultEncryption returns the encryption of a write to bucket that states none.
func SelectDefaultEncryption(bucket *catalog.Bucket) object.Encryption {
	document := bucket.Configurations[encryptionDocument]
	return object.Encryption{KeyName: readKeyName(document), IsRequired: document != nil}
}
