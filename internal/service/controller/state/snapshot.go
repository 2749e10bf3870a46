package state

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"hash/crc32"
	"slices"

	"ringstore/internal/cluster/catalog"
)

// An encoded State is version(1) persistent(gob) catalog_snapshot crc32(4). The checksum covers all before it.
const snapshotFormatVersion = 2

// Snapshot is an immutable copy of a State.
type Snapshot struct {
	persistent []byte
	catalog    *catalog.Map
}

// Snapshot copies the persistent state of s, and shares its immutable catalog.
func (s *State) Snapshot() Snapshot {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(&s.persistent); err != nil {
		panic(fmt.Sprintf("state: encode the persistent state: %v", err))
	}
	return Snapshot{encoded.Bytes(), s.current}
}

// Encode returns the form in which Raft snapshots and backups hold the state.
func (s Snapshot) Encode() []byte {
	encoded := s.catalog.Snapshot().Append(append([]byte{snapshotFormatVersion}, s.persistent...))
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// Decode is the inverse of Snapshot.Encode. It migrates a state of format 1.
func Decode(encoded []byte) (*State, error) {
	bodySize := len(encoded) - crc32.Size
	if bodySize < 1 || crc32.ChecksumIEEE(encoded[:bodySize]) != binary.LittleEndian.Uint32(encoded[bodySize:]) {
		return nil, fmt.Errorf("decode controller state: checksum mismatch with size=%d", len(encoded))
	}
	if encoded[0] != snapshotFormatVersion && encoded[0] != format1Version {
		return nil, fmt.Errorf("decode controller state: unknown format_version=%d", encoded[0])
	}
	s, body := New(), bytes.NewBuffer(encoded[1:bodySize])
	// gob does not read ahead from an io.ByteReader, so the catalog remains in body.
	err := gob.NewDecoder(body).Decode(&s.persistent)
	if err == nil {
		s.current, err = catalog.DecodeSnapshot(body.Bytes())
	}
	if err != nil {
		return nil, fmt.Errorf("decode controller state: %w", err)
	}
	s.countPlacements(catalog.NewMap())
	for bucket := range s.current.AllBucketsByName() {
		s.indexBuckets(bucket)
	}
	s.countCatalogUsage(catalog.NewMap(), slices.Collect(s.current.AllBuckets()))
	for _, cached := range s.persistent.CachedResults {
		s.results[cached.ID] = cached.Result
	}
	for _, counts := range s.persistent.ObjectCounts {
		s.addObjectCounts(counts, 1)
	}
	s.indexBucketVolumes()
	if encoded[0] == format1Version && s.IsInitialized() {
		t := transaction{State: s, command: new(Command)}
		t.migrateFormat1()
		t.extendChain()
		err = s.commit(t.delta)
	}
	return s, err
}
