package state

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"math"
	"reflect"
	"sync"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/ring"
)

// Digest is equal for the snapshots of replicas that have applied the same commands.
func (s Snapshot) Digest() uint64 {
	var decoded persistentState
	if err := gob.NewDecoder(bytes.NewReader(s.persistent)).Decode(&decoded); err != nil {
		panic(fmt.Sprintf("state: decode the persistent state: %v", err))
	}
	return computeDigest(&decoded, s.catalog.Snapshot())
}

// computeDigest hashes the exported fields of values. Unlike an encoding, it does not depend on the order of a
// map, on whether an empty value is nil, or on fields that are zero. So a release may add fields that
// stay zero until its cluster version is active.
func computeDigest(values ...any) uint64 { return digestValue(reflect.ValueOf(values)) }

func combineDigests(first, second uint64) uint64 {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], first)
	binary.LittleEndian.PutUint64(encoded[8:], second)
	return xxh3.Hash(encoded[:])
}

// digestValue returns 0 for a value that is empty or zero.
func digestValue(value reflect.Value) (digest uint64) {
	switch kind := value.Kind(); {
	case value.IsZero() || (kind == reflect.Slice || kind == reflect.Map) && value.Len() == 0:
	case kind == reflect.Bool:
		return 1
	case value.CanInt():
		return uint64(value.Int())
	case value.CanUint():
		return value.Uint()
	case value.CanFloat():
		return math.Float64bits(value.Float())
	case kind == reflect.String:
		return xxh3.HashString(value.String())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return xxh3.Hash(value.Bytes())
	case value.Type() == reflect.TypeFor[*ring.Ring]():
		// The encoding of a ring is canonical and cannot fail.
		encoded, _ := value.Interface().(*ring.Ring).MarshalMsg(nil)
		return xxh3.Hash(encoded)
	case kind == reflect.Pointer || kind == reflect.Interface:
		return combineDigests(1, digestValue(value.Elem()))
	case kind == reflect.Slice || kind == reflect.Array:
		for index := range value.Len() {
			digest = combineDigests(digest, digestValue(value.Index(index)))
		}
	case kind == reflect.Map:
		for key, element := range value.Seq2() {
			digest += combineDigests(digestValue(key), digestValue(element))
		}
	case kind == reflect.Struct:
		return digestFields(value)
	default:
		panic(fmt.Sprintf("state: type=%v has no digest", value.Type()))
	}
	return digest
}

// fieldNameDigests maps a struct type to the digests of its field names, which reflection is slow to return.
var fieldNameDigests sync.Map

func digestFields(structure reflect.Value) (digest uint64) {
	names, found := fieldNameDigests.Load(structure.Type())
	if !found {
		var computed []uint64
		for field := range structure.Type().Fields() {
			computed = append(computed, xxh3.HashString(field.Name))
		}
		names, _ = fieldNameDigests.LoadOrStore(structure.Type(), computed)
	}
	for index, name := range names.([]uint64) {
		if field := structure.Field(index); field.CanInterface() {
			if fieldDigest := digestValue(field); fieldDigest != 0 {
				digest += combineDigests(name, fieldDigest)
			}
		}
	}
	return digest
}
