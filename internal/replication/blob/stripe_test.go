package blob

import (
	"bytes"
	"fmt"
	"testing"

	"ringstore/internal/cluster/ring"
)

func encodeStripe(t testing.TB, contents []byte) (encoded stripe) {
	if err := encoded.readData(CopyID{}, layout{ring.Cold, len(contents), FormatPlain}, bytes.NewReader(contents)); err != nil {
		t.Fatal(err)
	}
	if err := encoded.encodeParity(FormatPlain, CopyID{}); err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestEveryEightFragmentsRebuildTheOthers(t *testing.T) {
	complete := encodeStripe(t, bytes.Repeat([]byte("ringstore"), 111))
	for present := range allFragments {
		if present.count() != ring.DataFragmentCount {
			continue
		}
		for missing := allFragments &^ present; missing != 0; missing &= missing - 1 {
			var partial stripe
			for fragment := range complete {
				if present.contains(fragment) {
					partial[fragment].Data = complete[fragment].Data
				}
			}
			fragment := missing.findLowest()
			if err := partial.rebuildFragments(FormatPlain, CopyID{}, 1<<fragment, 0); err != nil ||
				!bytes.Equal(partial[fragment].Data, complete[fragment].Data) {
				t.Fatalf("present=%012b: fragment=%d is wrong, error=%v", present, fragment, err)
			}
			partial.release()
		}
	}
}

// The digest covers the layout, the checksums and the matrix of the code.
func TestStoredFormatIsStable(t *testing.T) {
	const expectedDigest = 0x274a2ded97be4d5c
	encoded := encodeStripe(t, bytes.Repeat([]byte("ringstore"), 100_001))
	if digest := extendBlobDigest(0, encoded.computeDigests(FormatPlain, ring.Cold)); digest != expectedDigest {
		t.Errorf("digest=%#x, expected %#x", digest, uint64(expectedDigest))
	}
}

func BenchmarkEncodeColdExtent(b *testing.B) {
	for _, size := range []int{4 << 10, coldExtentSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			contents := bytes.Repeat([]byte{1}, size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				encoded := encodeStripe(b, contents)
				encoded.computeDigests(FormatPlain, ring.Cold)
				encoded.release()
			}
		})
	}
}
