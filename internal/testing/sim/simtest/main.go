package simtest

import (
	"flag"
	"runtime/debug"
	"testing"
)

// softMemoryLimitBytes bounds the garbage of many parallel tests, with which test/simulation reached 17 GiB.
const softMemoryLimitBytes = 6 << 30

// RunDeterministicTests is the TestMain of a package whose tests depend on no real clock. They can occupy every processor,
// and `go test` runs them beside packages that have real timeouts, so they run at a low priority. Benchmarks are not affected.
func RunDeterministicTests(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.bench").Value.String() == "" {
		if err := lowerPriority(); err != nil {
			panic(err)
		}
		// The live heap of a simulation is a few MiB, so the default would collect several times per seed.
		// The race detector multiplies the memory of the heap, and its own work dominates.
		if getSlowdown() == 1 {
			debug.SetGCPercent(600)
			debug.SetMemoryLimit(softMemoryLimitBytes)
		}
	}
	m.Run()
}
