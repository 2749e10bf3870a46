package listing

import (
	"bytes"
	"strings"
)

const (
	// summaryDelimiter is the delimiter for which a directory holds common prefixes.
	summaryDelimiter = "/"
	// maxBlockPrefixCount bounds blockReference.Prefixes.
	maxBlockPrefixCount = 4
)

// summarizePrefixes returns the shortest prefixes that end with summaryDelimiter and distinguish the first
// name of block from lastName. It returns nil unless a few of them cover all names, and each entry has all of views.
func summarizePrefixes(block, lastName []byte, views byte) (prefixes []string) {
	var reader blockReader
	err := reader.reset(block)
	sharedLength := countSharedBytes(reader.name, lastName)
	for ; reader.value != nil; err = reader.advance() {
		index := bytes.Index(reader.name[sharedLength:], []byte(summaryDelimiter))
		if index < 0 || reader.value.getViews() != views {
			return nil
		}
		prefix := reader.name[:sharedLength+index+len(summaryDelimiter)]
		if len(prefixes) == 0 || prefixes[len(prefixes)-1] != string(prefix) {
			if len(prefixes) == maxBlockPrefixCount {
				return nil
			}
			prefixes = append(prefixes, string(prefix))
		}
	}
	if err != nil {
		return nil
	}
	return prefixes
}

// visitPrefixes is the blockVisitor of a scan. It succeeds if all names of block roll up.
func (c *scanner) visitPrefixes(block *blockReference, from string) (skipTo string, isVisited bool) {
	if c.request.Delimiter != summaryDelimiter || len(block.Prefixes) == 0 {
		return "", false
	}
	for _, prefix := range block.Prefixes {
		isPartial := prefix < from && from < prefix+endOfNames
		if isPartial || prefix == c.request.Prefix || !strings.HasPrefix(prefix, c.request.Prefix) {
			return "", false
		}
	}
	for _, prefix := range block.Prefixes {
		if prefix >= from {
			from = c.visitEntry([]byte(prefix), nil)
		}
	}
	return from, true
}
