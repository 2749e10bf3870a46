package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

// A run is a sequence of adjacent records whose blobs are usually read together. A Request with IsSequential reads it with one seek.
const (
	// A run keeps its lane until it has minRunBytes, whose transfer takes three times as long as a seek.
	minRunBytes = 4 << 20
	// maxRunBytes ends a run, as does a blob that has minRunBytes by itself.
	maxRunBytes = 8 << 20
)

var zeroBlock [directio.BlockBytes]byte

// lane is a container that is open for appending. With several lanes, concurrent uploads do not interleave their records.
type lane struct {
	containerID uint64
	file        vfs.File
	// pieces holds the bytes from syncedEnd to end.
	pieces                       [][]byte
	syncedEnd, end, allocatedEnd int64
	// runKey is empty unless the run from runOffset may continue.
	runKey    []byte
	runOffset int64
}

// laneSet is ordered from the most to the least recently used.
type laneSet []lane

func (o *Operation) getRunKey() []byte { return o.Key[:min(int(o.Blob.RunKeyLength), len(o.Key))] }

func (l *lane) continuesRun(operation *Operation) bool {
	return len(l.runKey) > 0 && bytes.Equal(l.runKey, operation.getRunKey())
}

// sortByRun makes the blobs of each run adjacent, and keeps the runs in the order of their arrival. So a run that the
// previous group has begun comes first, and one that the next group will end comes last, and one lane often takes them all.
func sortByRun(operations []*Operation) {
	ranks := map[string]int{}
	for index, operation := range slices.Backward(operations) {
		ranks[string(operation.getRunKey())] = index
	}
	slices.SortFunc(operations, func(a, b *Operation) int {
		return cmp.Or(ranks[string(a.getRunKey())]-ranks[string(b.getRunKey())], bytes.Compare(a.Key, b.Key))
	})
}

// selectLane returns the lane of the blob's run, or else the most recently used one that no run keeps, or else the least
// recently used one. It moves that lane to the start of s.
func (s laneSet) selectLane(operation *Operation) *lane {
	index := slices.IndexFunc(s, func(l lane) bool { return l.continuesRun(operation) })
	if index < 0 {
		index = slices.IndexFunc(s, func(l lane) bool { return len(l.runKey) == 0 || l.end-l.runOffset >= minRunBytes })
	}
	if index < 0 {
		index = len(s) - 1
	}
	selected := s[index]
	copy(s[1:], s[:index])
	s[0] = selected
	return &s[0]
}

// addRecord adds the record of operation to l.pieces, and returns the location of its blob.
func (l *lane) addRecord(operation *Operation, salt uint64) location {
	label, data := encodeRecordLabel(operation, salt, l.containerID, l.end), operation.Blob.Data
	address := location{fileName: makeContainerName(l.containerID), offset: uint32(l.end) + uint32(len(label)), size: uint32(len(data))}
	l.assignRun(operation, &address)
	l.pieces = append(l.pieces, label, data, zeroBlock[:l.end-address.getEnd()])
	return address
}

// assignRun sets address.runOffset for the record of operation, and moves l.end past that record.
func (l *lane) assignRun(operation *Operation, address *location) {
	record := address.getRecordRange()
	if !l.continuesRun(operation) || record.start != l.end {
		l.runKey, l.runOffset = bytes.Clone(operation.getRunKey()), record.start
	}
	address.runOffset, l.end = uint32(l.runOffset), record.end
	if operation.Blob.Successor == SuccessorNone || address.size >= minRunBytes || l.end-l.runOffset >= maxRunBytes {
		l.runKey = nil
	}
}
