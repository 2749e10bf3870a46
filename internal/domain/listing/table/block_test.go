package table

import (
	"bytes"
	"testing"

	"ringstore/internal/replication/version"
)

func FuzzBlockReader(f *testing.F) {
	value := MakeTombstone(version.Version{})
	var seed BlockWriter
	seed.AppendEntry([]byte("ab"), value)
	seed.AppendEntry([]byte("ac"), value)
	valid := seed.Encoded
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		recodeBlock := func(encoded []byte) ([]byte, error) {
			var reader BlockReader
			var writer BlockWriter
			err := reader.Reset(encoded)
			for ; reader.Value != nil; err = reader.Advance() {
				writer.AppendEntry(reader.Name, reader.Value)
			}
			return writer.Encoded, err
		}
		first, err := recodeBlock(encoded)
		if bytes.HasPrefix(valid, encoded) && (err == nil) != bytes.Equal(first, encoded) {
			t.Errorf("block=%x decodes to %x with error=%v", encoded, first, err)
		}
		if second, err := recodeBlock(first); err != nil || !bytes.Equal(first, second) {
			t.Errorf("block=%x decodes to %x with error=%v", first, second, err)
		}
	})
}
