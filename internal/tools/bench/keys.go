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
	// The distribution hotspot draws hotspotShare of the keys from hotspotKeyCount Zipf ranks, and the others uniformly.
	hotspotShare    = 0.1
	hotspotKeyCount = 10
)

var (
	policyNames      = [policyCount]string{"hot", "cold"}
	keyDistributions = []string{"zipf", "hotspot", "uniform", "single", "sequential"}
	// prefixPattern admits only characters that need no escaping in a URL or in XML.
	prefixPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(/[A-Za-z0-9_-]+)*$`)
)

// keySet is a sequence of keys named prefix + directory + "/" + index. Directory d belongs to tenant
// d modulo the tenant count.
type keySet struct {
	prefix          string
	policy          int
	directoryLength int
	keyCount        int
	// histories has an element for each key, unless seeded is set.
	histories []history
	seeded    *seededHistories
}

func makeKeySet(prefix string, policy, directoryLength, keyCount int) keySet {
	return keySet{prefix: prefix, policy: policy, directoryLength: directoryLength, keyCount: keyCount, histories: make([]history, keyCount)}
}

func formatObjectPrefix(prefix string, policy int) string {
	return prefix + "/" + policyNames[policy] + "/"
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

// newKeySpace takes a nil seeded if no object exists yet.
func newKeySpace(prefix string, policy, keyCount, tenantCount int, seeded *seededHistories) *keySpace {
	objects := keySet{
		prefix: formatObjectPrefix(prefix, policy), policy: policy, directoryLength: keysPerDirectory, keyCount: keyCount, seeded: seeded,
	}
	if seeded == nil {
		objects.histories = make([]history, keyCount)
	}
	prefix += "/" + policyNames[policy] + "-fixed/"
	fixedCount := min(divideRoundingUp(keyCount, keysPerDirectory), divideRoundingUp(minFixedObjectLimit, tenantCount)*tenantCount)
	return &keySpace{objects: objects, fixed: makeKeySet(prefix, policy, 1, fixedCount), tags: makeKeySet(prefix, policy, 1, fixedCount)}
}

func divideRoundingUp[T int | int64](dividend, divisor T) T {
	return (dividend + divisor - 1) / divisor
}

func (s *keySpace) drawKey(options *Options, random *rand.Rand) key {
	// The multiplier is a prime above maxKeyCount, so it permutes the ranks over directories and tenants.
	const rankMultiplier = 2654435761
	keyCount, index := s.objects.keyCount, 0
	switch options.KeyDistribution {
	case "zipf":
		index = drawZipfRank(random, keyCount, options.ZipfExponent) * rankMultiplier
	case "hotspot":
		index = random.IntN(keyCount)
		if random.Float64() < hotspotShare {
			index = drawZipfRank(random, min(hotspotKeyCount, keyCount), options.ZipfExponent) * rankMultiplier
		}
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
func (s *keySpace) getFixedIndex(object key) int { return object.directory() % s.fixed.keyCount }

type key struct {
	set   *keySet
	index int
}

func (k key) history() *history {
	if k.set.seeded != nil {
		return k.set.seeded.getHistory(k.index, true)
	}
	return &k.set.histories[k.index]
}

// acquireHistory is history for a read, which must then call releaseHistory. It leaves no state for a seeded key.
func (k key) acquireHistory() *history {
	if k.set.seeded != nil {
		return k.set.seeded.getHistory(k.index, false)
	}
	return k.history()
}

func (k key) releaseHistory() {
	if k.set.seeded != nil {
		k.set.seeded.releaseHistory(k.index)
	}
}

func (k key) wasWritten() bool {
	if k.set.seeded != nil {
		return true
	}
	_, writeCount := k.history().getLatest()
	return writeCount > 0
}

func (k key) directory() int { return k.index / k.set.directoryLength }

// getDirectoryBounds returns the first index of the directory of k and the index after its last.
func (k key) getDirectoryBounds() (start, end int) {
	start = k.directory() * k.set.directoryLength
	return start, min(start+k.set.directoryLength, k.set.keyCount)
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

func (s *keySet) hasIndex(index int) bool { return index >= 0 && index < s.keyCount }
