package machine

import (
	"crypto/md5"

	"ringstore/internal/base/checksum"
)

// Digests describes the bytes of a body.
type Digests struct {
	Size     int64
	MD5      [md5.Size]byte
	Checksum checksum.Value
}

// SetDigests completes a Put or PutPart command.
func (c *Command) SetDigests(computed *Digests) {
	if c.Put != nil {
		c.Put.Version.Size, c.Put.Version.MD5, c.Put.Version.Checksum = computed.Size, computed.MD5, computed.Checksum
	} else {
		c.PutPart.MD5, c.PutPart.Checksum = computed.MD5, computed.Checksum
	}
}
