package controller

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestOutageNamesEveryControllerByAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.waitForVoters(1, 2, 3)
	c.stopControllers(1, 3)
	testutil.WaitUntil(t, testTimeout, "the error described each controller", func() bool {
		_, err := c.admin.WithTimeout(time.Second).GetStatus()
		return err != nil && strings.Contains(err.Error(), c.addresses[0]+" is unreachable") &&
			strings.Contains(err.Error(), c.addresses[1]+" is running") && strings.Contains(err.Error(), c.addresses[2]+" is unreachable")
	})
}
