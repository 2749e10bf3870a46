package admin

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/controlapi"
)

// A halted leader serves no catalog, so a Client without a connection must produce the report.
func TestHaltedControllersAreCritical(t *testing.T) {
	for code, status := range map[string]*controlapi.Status{
		"catalog_forked":       {Revision: 1, ForkEvidence: "evidence"},
		"catalog_unconfirmed":  {Revision: 1, IsUnconfirmed: true, SilentWitnesses: []string{"a", "b", "c"}, MissingWitnessCount: 1},
		"controllers_disagree": {Revision: 1, IsStateDisputed: true},
	} {
		report, err := new(Client).AssessStatus(t.Context(), status)
		if err != nil || report.Health != HealthCritical || report.Findings[0].Code != code {
			t.Errorf("report=%+v error=%v, expected the critical finding %s", report, err, code)
		}
	}
}

func TestEmptyControllersAreNotAskedForABackup(t *testing.T) {
	report, err := new(Client).AssessStatus(t.Context(), &controlapi.Status{ForkEvidence: "evidence"})
	if err != nil || report.Health != HealthCritical || strings.Contains(report.Findings[0].Action, "controller backup") {
		t.Errorf("report=%+v error=%v, expected a critical finding that advises only the restore", report, err)
	}
}

func TestBlockingWitnessesAreReported(t *testing.T) {
	report := Report{Status: &controlapi.Status{Revision: 1, SilentWitnesses: []string{"a", "b", "c"}}}
	report.assessRaftGroup()
	if len(report.Findings) != 1 || report.Findings[0].Code != "witnesses_down" {
		t.Errorf("findings=%+v, expected witnesses_down", report.Findings)
	}
}
