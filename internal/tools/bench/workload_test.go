package bench

import (
	"bytes"
	"compress/flate"
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"ringstore/internal/testing/testutil"
)

func TestDistributionsHaveTheirExpectedShares(t *testing.T) {
	const drawCount, keyCount = 100_000, 1000
	random := rand.New(rand.NewPCG(1, 2))
	workload, err := parseWorkload("archive")
	testutil.RequireNoError(t, err)
	sizes, err := parseWeightedChoice("4KiB-64KiB=3,1MB=1,7=0", parseSizeRange)
	testutil.RequireNoError(t, err)
	space := newKeySpace("prefix", hotPolicy, keyCount, 1, nil)
	isFirstKey := func(distribution string, exponent float64) func() bool {
		options := &Options{KeyDistribution: distribution, ZipfExponent: exponent}
		return func() bool { return space.drawKey(options, random).index == 0 }
	}
	for _, testCase := range []struct {
		name                     string
		isMatch                  func() bool
		expectedShare, tolerance float64
	}{
		{"archive get", func() bool { return workload.drawValue(random) == operationGet }, 90.0 / 126, 0.01},
		{"archive put", func() bool { return workload.drawValue(random) == operationPut }, 25.0 / 126, 0.01},
		{"sizes below 16 KiB", func() bool { return sizes.drawValue(random).drawSize(random) < 16<<10 }, 0.375, 0.01},
		{"sizes of 1 MB", func() bool { return sizes.drawValue(random).drawSize(random) == 1e6 }, 0.25, 0.01},
		{"zipf 0.99", isFirstKey("zipf", 0.99), 0.129, 0.015},
		{"zipf 1", isFirstKey("zipf", 1), 0.134, 0.015},
		{"zipf tail", func() bool { return drawZipfRank(random, keyCount, 1) >= 100 }, 0.307, 0.01},
		{"uniform", isFirstKey("uniform", 0), 0.001, 0.0005},
		{"sequential", isFirstKey("sequential", 0), 0.001, 0},
		{"single", isFirstKey("single", 0), 1, 0},
	} {
		matchCount := 0
		for range drawCount {
			if testCase.isMatch() {
				matchCount++
			}
		}
		if share := float64(matchCount) / drawCount; math.Abs(share-testCase.expectedShare) > testCase.tolerance {
			t.Errorf("%s: share=%v, expected %v", testCase.name, share, testCase.expectedShare)
		}
	}
}

func TestContentRangeEqualsSliceOfTheWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		part := content{
			rapid.Uint64().Draw(t, "seed"), rapid.Int64Range(0, 20000).Draw(t, "offset"), rapid.Int64Range(0, 20000).Draw(t, "length"),
		}
		whole := content{part.seed, 0, part.offset + part.length}
		err := part.consumePrefix(whole.takeBytes(make([]byte, 50000))[part.offset:], make([]byte, 1000))
		if err != nil || part.length != 0 {
			t.Fatalf("err=%v remaining_length=%d", err, part.length)
		}
	})
}

func TestContentIsIncompressible(t *testing.T) {
	body := content{length: 1 << 20}
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	testutil.RequireNoError(t, err)
	byteCount, err := writer.Write(body.takeBytes(make([]byte, body.length)))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.Close())
	if compressed.Len() < byteCount {
		t.Errorf("%d bytes compress to %d", byteCount, compressed.Len())
	}
}

func BenchmarkVerifyContent(b *testing.B) {
	body := content{length: 4096}
	actual, scratch := body.takeBytes(make([]byte, 4096)), make([]byte, contentBlockBytes)
	b.SetBytes(4096)
	for b.Loop() {
		expected := content{length: 4096}
		if err := expected.consumePrefix(actual, scratch); err != nil {
			b.Fatal(err)
		}
	}
}
