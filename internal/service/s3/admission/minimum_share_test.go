package admission

import (
	"testing"
	"testing/synctest"
)

func TestSignedAndUnsignedRequestsLeaveCapacityForOtherUnsignedAccounts(t *testing.T) {
	for _, limits := range []Limits{{MaxRequests: 1600}, {MaxBufferedBytes: 1600 * mebibyte}} {
		synctest.Test(t, func(t *testing.T) {
			c := NewController(limits)
			checkEqual(t, "unsigned count", len(startRequestsUntilRefused(c, MakeUnsignedID(1))), 1200)
			checkEqual(t, "signed count", len(startRequestsUntilRefused(c, 1)), 300)
			checkEqual(t, "unsigned count of another tenant", len(startRequestsUntilRefused(c, MakeUnsignedID(2))), 3)
		})
	}
}
