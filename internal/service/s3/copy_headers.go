package s3

import (
	"sync"

	"ringstore/internal/domain/object"
)

const sourceVersionHeader = "x-amz-copy-source-version-id"

// copyHeaders supplies the headers of a copy whose response starts before its result is known. It is safe for concurrent use.
type copyHeaders struct {
	objects *object.Service
	target  object.Target
	// uploadID is empty for CopyObject.
	uploadID string

	mutex         sync.Mutex
	sourceVersion object.VersionID
	areSent       bool
}

// setSourceVersion refuses any version but the one that the response has named.
func (c *copyHeaders) setSourceVersion(id object.VersionID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.areSent && id != c.sourceVersion {
		return newError(object.CodeSlowDown, "The source of the copy has changed since the response began.")
	}
	c.sourceVersion = id
	return nil
}

// addTo adds the headers to a response that starts now. It omits the encryption if that cannot be read, which usually fails the copy too.
func (c *copyHeaders) addTo(r *response) {
	if description, err := c.objects.DescribeEncryption(c.target, c.uploadID); err == nil {
		r.setEncryptionHeaders(description)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.areSent = true
	r.setHeader(sourceVersionHeader, string(c.sourceVersion))
}
