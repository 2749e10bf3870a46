package sigv4

import (
	"slices"
	"sort"
	"strings"
)

// maxScannedHeaderCount is the number of headers up to which a scan for each signed name is cheaper than sorting them.
const maxScannedHeaderCount = 32

// headerIndex holds the headers of a request. Above maxScannedHeaderCount they are sorted by name, and equal names keep their order.
type headerIndex Fields

func makeHeaderIndex(headers Fields) headerIndex {
	if len(headers) > maxScannedHeaderCount {
		headers = slices.Clone(headers)
		slices.SortStableFunc(headers, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	}
	return headerIndex(headers)
}

// findCandidates returns a list that includes every header called name.
func (h headerIndex) findCandidates(name string) Fields {
	if len(h) <= maxScannedHeaderCount {
		return Fields(h)
	}
	start := sort.Search(len(h), func(index int) bool { return h[index].Name >= name })
	end := sort.Search(len(h), func(index int) bool { return h[index].Name > name })
	return Fields(h[start:end])
}
