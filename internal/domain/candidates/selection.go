package candidates

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

// selection is the copies of one partition that a pass plans. With names, the cost of the pass does not grow with the stored blobs.
type selection struct {
	// names is nil for all blobs. In a mark they are distinct and ascending, and have the size nameSize.
	names    []blob.Name
	nameSize int
	// includesOwnCopies is false if only misplaced copies are planned. That spares a primary that holds a few fragments of other
	// positions the evidence for all of its own.
	includesOwnCopies bool
}

var allCopies = selection{includesOwnCopies: true}

// addSelection widens s to all blobs if its names would exceed maxSize or one query.
func (s *selection) addSelection(added selection, maxSize int) {
	s.includesOwnCopies = s.includesOwnCopies || added.includesOwnCopies
	for _, name := range added.names {
		if index, found := slices.BinarySearchFunc(s.names, name, blob.CompareNames); !found && s.names != nil && len(s.names) <= blob.MaxQueryLength {
			// The owner may alias a request.
			name.Owner = catalog.Key(strings.Clone(string(name.Owner)))
			s.names, s.nameSize = slices.Insert(s.names, index, name), s.nameSize+measureNames(name)
		}
	}
	if added.names == nil || len(s.names) > blob.MaxQueryLength || s.nameSize > maxSize {
		s.names, s.nameSize = nil, 0
	}
}

// passScopes holds the selection of each partition in a pass.
type passScopes map[ring.PartitionID]selection

func (p passScopes) getSelection(partition ring.PartitionID) selection {
	if selected, found := p[partition]; found {
		return selected
	}
	return allCopies
}
