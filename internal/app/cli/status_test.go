package cli

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func TestStatusShowsRemovalsAsHaltedWithTheControllers(t *testing.T) {
	for _, status := range []*controlapi.Status{{Revision: 1, ForkEvidence: "evidence"}, {Revision: 1, IsStateDisputed: true}} {
		var output strings.Builder
		writeReport(&output, admin.Assess(status, catalog.NewMap()))
		if !strings.Contains(output.String(), "Nodes\tunknown\nObjects\tunknown\nRemovals\thalted") {
			t.Errorf("status=%+v: expected unknown counts and halted removals in:\n%s", status, &output)
		}
	}
}
