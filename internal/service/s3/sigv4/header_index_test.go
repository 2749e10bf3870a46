package sigv4

import (
	"bytes"
	"strconv"
	"testing"
)

func TestHeaderIndexVisitsEachHeaderOnce(t *testing.T) {
	var headers Fields
	for index := range 2 * maxSignedHeaders {
		headers = append(headers, Field{strconv.Itoa(index % maxSignedHeaders), strconv.Itoa(index)})
	}
	indexed, visitedCount := makeHeaderIndex(headers), 0
	for index := range maxSignedHeaders + 1 {
		name := strconv.Itoa(index)
		candidates := indexed.findCandidates(name)
		visitedCount += len(candidates)
		actual, expected := appendHeaderValues(nil, candidates, name, true), appendHeaderValues(nil, headers, name, true)
		if !bytes.Equal(actual, expected) {
			t.Errorf("name=%s has values=%q, expected %q", name, actual, expected)
		}
	}
	if visitedCount != len(headers) {
		t.Errorf("visited_count=%d, expected %d", visitedCount, len(headers))
	}
}
