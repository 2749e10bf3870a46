package object

import (
	"bytes"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestReadWithoutAPrimaryAfterDeletesHaveUsedTheReserve(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putObject(f.makeData(100))
		expected := testutil.MustSucceed(f.readAsClient())
		for _, voter := range f.listVoters() {
			f.cluster.Node(voter).Store.ExhaustReserve()
		}
		f.pauseNodes(f.listVoters()[0])
		for range 2 {
			f.restrictTenant()
			checkEqual(t, "has_returned", f.waitForBarrier(), true)
			if actual, err := f.readAsClient(); !bytes.Equal(actual, expected) {
				t.Fatalf("the value has changed, or error=%v", err)
			}
		}
	})
}
