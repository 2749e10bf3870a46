package simulation

import (
	"fmt"
	"strings"
	"testing"

	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
)

func TestSeedsThatBreakTheWriteRule(t *testing.T) {
	simtest.RedirectLog()
	for _, seed := range []uint64{1800023865, 1800040317} {
		_, err := runSimulation(seed)
		if err != nil && !strings.Contains(err.Error(), "lacks_data=true on running devices") {
			t.Fatalf("seed=%d: %v", seed, err)
		}
		testutil.ExpectFailure(t, fmt.Sprintf("with seed=%d, a cold write succeeds without a holder of one data fragment", seed), err != nil)
	}
}
