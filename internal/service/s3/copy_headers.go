package s3

import (
	"sync"

	"ringstore/internal/base/encryption"
	"ringstore/internal/domain/object"
)

const sourceVersionHeader = "x-amz-copy-source-version-id"

// copyHeaders supplies the headers of a copy whose response starts before its result is known. It is safe for concurrent use.
type copyHeaders struct {
	objects *object.Service
	target  object.Target
	// uploadID is empty for CopyObject.
	uploadID string
	// encryption is nil until describeEncryption has succeeded. Only one goroutine at a time uses it.
	encryption *encryption.Description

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

// describeEncryption reports whether c.encryption is known. The copy reports the cause of a lasting failure.
func (c *copyHeaders) describeEncryption() bool {
	if c.encryption == nil {
		if description, err := c.objects.DescribeEncryption(c.target, c.uploadID); err == nil {
			c.encryption = &description
		}
	}
	return c.encryption != nil
}

// addTo adds the headers to a response that starts now. describeEncryption must have succeeded.
func (c *copyHeaders) addTo(r *response) {
	r.setEncryptionHeaders(*c.encryption)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.areSent = true
	r.setHeader(sourceVersionHeader, string(c.sourceVersion))
}
