package storage

import (
	"bytes"
	"errors"
)

const (
	// maxMigrationScanCount bounds the index entries that one step of the migration reads.
	maxMigrationScanCount = 4096
	// copySuffixBytes is the part of a key in which the blobs of one object differ.
	copySuffixBytes = 21
)

// blobMigration moves blob files to containers while the device serves, in one pass over the keys. The commit of each step
// frees its files, so it needs the space of one step.
type blobMigration struct {
	*Device
	// cursor is the index key at which the pass continues, or nil after its end.
	cursor []byte
	// hasFiles means that the pass has begun with blob files, and has not logged its end.
	hasFiles bool
}

func (d *Device) runBlobMigration() {
	migration := blobMigration{Device: d, cursor: []byte(blobKeyPrefix)}
	d.runMaintenance("move blob files to containers", d.blobFiles.commitSignal, migration.runStep)
}

// runStep returns ErrOverloaded while it must wait for format 5 or for space.
func (m *blobMigration) runStep() (hasWorked bool, err error) {
	if !m.hasFormat5() {
		return false, ErrOverloaded
	}
	// A file that was prepared in format 4 can be committed behind the cursor.
	if m.blobFiles.hasNewFiles.Swap(false) {
		m.cursor = []byte(blobKeyPrefix)
	}
	if remainingBytes := m.space.blobFileBytes.Load(); m.cursor == nil || remainingBytes == 0 {
		if m.hasFiles {
			m.options.Logger.Info("moved the blob files to containers", "remaining_bytes", remainingBytes)
		}
		m.hasFiles = false
		return false, nil
	}
	m.hasFiles = true
	if m.space.measure().getFreeBytes() <= 0 {
		return false, ErrOverloaded
	}
	var entries []loggedOperation
	var nextCursor []byte
	var stepBytes, scanCount int64
	err = m.index.scan(m.cursor, []byte(blobKeyLimit), func(key, entry []byte) bool {
		if stepBytes >= m.segments.limitToDevice(maxRunBytes) || scanCount == maxMigrationScanCount {
			nextCursor = bytes.Clone(key)
			return false
		}
		scanCount++
		if address, _, header := splitBlobEntry(entry); address.isBlobFile {
			entries = append(entries, loggedOperation{key: bytes.Clone(key[len(blobKeyPrefix):]), value: bytes.Clone(header), location: address})
			stepBytes += int64(address.size)
		}
		return true
	})
	if err != nil {
		return false, m.index.handleError(err)
	}
	switch err := m.relocateBlobFiles(entries); {
	case errors.Is(err, ErrNoSpace) || errors.Is(err, ErrBlobExpired) || isResourceExhausted(err):
		return false, ErrOverloaded
	case err != nil:
		return false, err
	}
	m.cursor = nextCursor
	return true, nil
}

// relocateBlobFiles skips a file that cannot be read, which stays until its blob is replaced.
func (m *blobMigration) relocateBlobFiles(entries []loggedOperation) error {
	var puts []*Operation
	var sources []location
	for _, entry := range entries {
		data, err := m.readBlobFile(entry.location)
		if isResourceExhausted(err) {
			return err
		}
		if err != nil {
			m.suspects.addKey(entry.key)
			continue
		}
		blob := PreparedBlob{Data: data, RunKeyLength: uint16(max(len(entry.key)-copySuffixBytes, 0))}
		puts = append(puts, &Operation{Kind: OperationPutBlob, Key: entry.key, Value: entry.value, Blob: blob})
		sources = append(sources, entry.location)
	}
	if len(puts) == 0 {
		return nil
	}
	for i, put := range puts {
		if i+1 == len(puts) || !bytes.Equal(put.getRunKey(), puts[i+1].getRunKey()) {
			put.Blob.Successor = SuccessorNone
		}
	}
	if err := m.writeLargeBlobs(puts, PriorityMaintenance); err != nil {
		return err
	}
	relocations := make([]Operation, len(puts))
	for i, put := range puts {
		relocations[i] = Operation{Kind: operationRelocateBlob, Key: put.Key, Value: appendLocation(nil, sources[i]), Blob: put.Blob}
	}
	return m.committer.commitInternal(relocations, PriorityMaintenance)
}

func (m *blobMigration) readBlobFile(address location) ([]byte, error) {
	file, err := m.openUncached(m.paths.getFilePath(address.fileName), PriorityMaintenance)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, address.size)
	_, err = file.ReadAt(data, 0)
	return data, err
}
