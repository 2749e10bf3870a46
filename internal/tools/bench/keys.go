package bench

import (
	"bytes"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync/atomic"
)

const (
	hotPolicy = iota
	coldPolicy
	policyCount
)

const (
	// keysPerDirectory is the number of objects with one common prefix, and so the size of a listing.
	keysPerDirectory    = 100
	directoryDigitCount = 7
	keyDigitCount       = 9
	// minFixedObjectLimit is rounded up to a multiple of the tenant count to limit the fixed objects.
	minFixedObjectLimit = 1024
)

var (
	policyNames      = [policyCount]string{"hot", "cold"}
	keyDistributions = []string{"zipf", "uniform", "single", "sequential"}
	// prefixPattern admits only characters that need no escaping in a URL or in XML.
	prefixPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(/[A-Za-z0-9_-]+)*$`)
)

// keySet is a sequence of keys named prefix + directory + "/" + index. Directory d belongs to tenant
// d modulo the tenant count.
type keySet struct {
	prefix          string
	policy          int
	directoryLength int
	histories       []history
}

// keySpace holds the keys of one policy.
type keySpace struct {
	objects keySet
	// fixed objects are written once. They are the sources of copies and the targets of tagging.
	fixed keySet
	// tags has the keys of fixed, and its histories describe their tag sets.
	tags            keySet
	sequentialCount atomic.Int64
}

func newKeySpace(prefix string, policy, keyCount, tenantCount int) *keySpace {
	prefix += "/" + policyNames[policy]
	fixedCount := min(divideRoundingUp(keyCount, keysPerDirectory), divideRoundingUp(minFixedObjectLimit, tenantCount)*tenantCount)
	return &keySpace{
		objects: keySet{prefix + "/", policy, keysPerDirectory, make([]history, keyCount)},
		fixed:   keySet{prefix + "-fixed/", policy, 1, make([]history, fixedCount)},
		tags:    keySet{prefix + "-fixed/", policy, 1, make([]history, fixedCount)},
	}
}

func divideRoundingUp[T int | int64](dividend, divisor T) T {
	return (dividend + divisor - 1) / divisor
}

func (s *keySpace) drawKey(options *Options, random *rand.Rand) key {
	// The multiplier is a prime above maxKeyCount, so it permutes the ranks over directories and tenants.
	const rankMultiplier = 2654435761
	keyCount, index := len(s.objects.histories), 0
	switch options.KeyDistribution {
	case "zipf":
		index = drawZipfRank(random, keyCount, options.ZipfExponent) * rankMultiplier
	case "uniform":
		index = random.IntN(keyCount)
	case "sequential":
		index = int(s.sequentialCount.Add(1) - 1)
	}
	return key{&s.objects, index % keyCount}
}

// drawZipfRank returns a rank in [0, count) by inverting the integral of x^-exponent over
// [0.5, count+0.5]. Unlike rand.Zipf it accepts exponents of at most 1.
func drawZipfRank(random *rand.Rand, count int, exponent float64) int {
	power := 1 - exponent
	if math.Abs(power) < 1e-6 {
		power = 1e-6
	}
	value := 0.5 * math.Pow(1+random.Float64()*(math.Pow(float64(2*count+1), power)-1), 1/power)
	return min(count-1, int(value-0.5))
}

// getFixedIndex returns the index of a fixed object in the same bucket as object.
func (s *keySpace) getFixedIndex(object key) int { return object.directory() % len(s.fixed.histories) }

type key struct {
	set   *keySet
	index int
}

func (k key) history() *history { return &k.set.histories[k.index] }

func (k key) directory() int { return k.index / k.set.directoryLength }

// getDirectoryBounds returns the first index of the directory of k and the index after its last.
func (k key) getDirectoryBounds() (start, end int) {
	start = k.directory() * k.set.directoryLength
	return start, min(start+k.set.directoryLength, len(k.set.histories))
}

func (k key) appendDirectory(name []byte) []byte {
	return append(appendDigits(append(name, k.set.prefix...), k.directory(), directoryDigitCount), '/')
}

func (k key) appendName(name []byte) []byte {
	return appendDigits(k.appendDirectory(name), k.index, keyDigitCount)
}

func (k key) String() string { return string(k.appendName(nil)) }

func appendDigits(text []byte, value, digitCount int) []byte {
	text = append(text, "000000000"[:digitCount]...)
	for index := len(text) - 1; value > 0; index, value = index-1, value/10 {
		text[index] += byte(value % 10)
	}
	return text
}

// parseKey is the inverse of key.appendName.
func (s *keySet) parseKey(name []byte) (parsed key, isValid bool) {
	index, err := strconv.Atoi(string(name[max(0, len(name)-keyDigitCount):]))
	parsed = key{s, index}
	return parsed, err == nil && s.hasIndex(index) && bytes.Equal(name, parsed.appendName(make([]byte, 0, 128)))
}

// parseDirectory returns the first key of the directory that key.appendDirectory calls name.
func (s *keySet) parseDirectory(name []byte) (first key, isValid bool) {
	if len(name) != len(s.prefix)+directoryDigitCount+1 {
		return first, false
	}
	directory, err := strconv.Atoi(string(name[len(s.prefix) : len(name)-1]))
	first = key{s, directory * s.directoryLength}
	return first, err == nil && s.hasIndex(first.index) && bytes.Equal(name, first.appendDirectory(make([]byte, 0, 128)))
}

func (s *keySet) hasIndex(index int) bool { return index >= 0 && index < len(s.histories) }
