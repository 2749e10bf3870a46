package bench

import (
	"bytes"
	"iter"

	"github.com/zeebo/xxh3"
)

// iterateElements yields the raw content of each element <name> without attributes. It replaces
// encoding/xml, whose cost per listing would dominate the generator's CPU time. The generator's keys
// contain no character that XML escapes.
func iterateElements(document []byte, name string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		startTag, endTag := []byte("<"+name+">"), []byte("</"+name+">")
		for {
			_, remainder, _ := bytes.Cut(document, startTag)
			element, remainder, found := bytes.Cut(remainder, endTag)
			if !found || !yield(element) {
				return
			}
			document = remainder
		}
	}
}

// findElement returns the raw content of the first element <name>, or nil.
func findElement(document []byte, name string) []byte {
	for element := range iterateElements(document, name) {
		return element
	}
	return nil
}

// hashETag ignores the quotation marks in any of their encodings. It never returns 0.
func hashETag(etag []byte) uint32 {
	for _, quote := range [...]string{`"`, "&quot;", "&#34;", "&#x22;"} {
		etag = bytes.TrimSuffix(bytes.TrimPrefix(etag, []byte(quote)), []byte(quote))
	}
	return max(1, uint32(xxh3.Hash(etag)))
}

func (c *client) hashResponseETag() uint32 { return hashETag(c.response.Peek("Etag")) }
