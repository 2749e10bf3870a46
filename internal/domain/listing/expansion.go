package listing

import "iter"

// chunkItems is slices.Chunk that also ends a chunk once its keys have as many versions as page has room for. So the versions
// that one request reads are at most twice its limit.
func chunkItems(items []item, maxLength int, page *pageBuilder) iter.Seq[[]item] {
	return func(yield func([]item) bool) {
		for len(items) > 0 {
			length := 1
			for rowCount := int64(0); length < min(maxLength, len(items)); length++ {
				// A common prefix has no entry, and expandItem reports a corrupt one.
				if value := items[length-1].Value; len(value) > 0 {
					if parsed, err := parseEntry(value); err == nil {
						rowCount += parsed.decodeHiddenUsage().NoncurrentCount
					}
				}
				if rowCount > int64(page.freeCount) {
					break
				}
			}
			if !yield(items[:length]) {
				return
			}
			items = items[length:]
		}
	}
}
