package architecture_test

import (
	"os"
	"regexp"
	"testing"

	"ringstore/internal/testing/testutil"
)

// The node and the gateway have one user. scripts/test-units checks the effect of these lines under systemd.
func TestUnitsMaskTheCredentialsOfEachOther(t *testing.T) {
	for role, other := range map[string]string{"node": "gateway", "gateway": "node"} {
		directory := "/var/lib/ringstore-" + other
		// systemd masks only a directory that exists when the unit starts.
		patterns := map[string]string{
			"systemd/ringstore-" + role + ".service": "(?m)^InaccessiblePaths=.*-" + directory,
			"debian/postinst":                        "(?m)^for directory in .* " + directory,
		}
		for path, pattern := range patterns {
			if !regexp.MustCompile(pattern).Match(testutil.MustSucceed(os.ReadFile("../../deploy/" + path))) {
				t.Errorf("path=%q has no match of pattern=%q", path, pattern)
			}
		}
	}
}
