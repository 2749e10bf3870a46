package console

import (
	"fmt"
	"regexp"
	"testing"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

func TestRemovalReasonsHaveDescriptions(t *testing.T) {
	script := testutil.MustSucceed(embeddedFiles.ReadFile("assets/reasons.js"))
	reasons := []any{
		removal.ReasonSurplus, removal.ReasonGarbage, removal.ReasonAbandoned, removal.ReasonOrphan, removal.ReasonFinishedBucket,
		register.ReasonTombstone, register.ReasonSurplus, removal.JobGarbage, removal.JobSurplusReplicas, removal.JobSurplusFragments,
		removal.JobSweep,
		removal.JobTrash, removal.JobRecords, removal.JobFinishedBuckets, removal.JobParts, removal.JobCleanup, removal.JobExpiry,
		removal.JobPurge, removal.JobAnchors, removal.JobAnchorSweep, removal.JobTransition,
	}
	for kind := object.ExpireVersion; kind <= object.TransitionVersion; kind++ {
		reasons = append(reasons, kind)
	}
	for _, reason := range reasons {
		if !regexp.MustCompile(fmt.Sprintf(`(?m)^  "?%v"?: "`, reason)).Match(script) {
			t.Errorf("reason=%v has no description in reasons.js", reason)
		}
	}
}
