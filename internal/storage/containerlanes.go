package storage

import (
	"bytes"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

// A run is a sequence of adjacent records whose blobs are usually read together. ReadAhead reads it with one seek.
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
	runKey         []byte
	runOffset      int64
	lastAppendTime time.Time
}

type laneSet []lane

func (o *Operation) getRunKey() []byte { return o.Key[:min(int(o.Blob.RunKeyLength), len(o.Key))] }

func (l *lane) continuesRun(operation *Operation) bool {
	return len(l.runKey) > 0 && bytes.Equal(l.runKey, operation.getRunKey())
}

// selectLane returns the lane of the blob's run, or else the first that no run keeps, or else the least recently used one.
func (s laneSet) selectLane(operation *Operation) *lane {
	for i := range s {
		if s[i].continuesRun(operation) {
			return &s[i]
		}
	}
	oldest := &s[0]
	for i := range s {
		if len(s[i].runKey) == 0 || s[i].end-s[i].runOffset >= minRunBytes {
			return &s[i]
		}
		if s[i].lastAppendTime.Before(oldest.lastAppendTime) {
			oldest = &s[i]
		}
	}
	return oldest
}

// addRecord adds the record of operation to l.pieces, and returns the location of its blob.
func (l *lane) addRecord(operation *Operation, salt uint64) location {
	if !l.continuesRun(operation) {
		l.runKey, l.runOffset = bytes.Clone(operation.getRunKey()), l.end
	}
	label, data := encodeRecordLabel(operation, salt, l.containerID, l.end), operation.Blob.Data
	address := location{
		fileName: makeContainerName(l.containerID), offset: uint32(l.end) + uint32(len(label)), size: uint32(len(data)),
		runOffset: uint32(l.runOffset),
	}
	l.end, l.lastAppendTime = address.getRecordRange().end, time.Now()
	l.pieces = append(l.pieces, label, data, zeroBlock[:l.end-address.getEnd()])
	if operation.Blob.EndsRun || len(data) >= minRunBytes || l.end-l.runOffset >= maxRunBytes {
		l.runKey = nil
	}
	return address
}
