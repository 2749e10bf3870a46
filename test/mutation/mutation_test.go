// Package mutation_test removes each safety rule from the source in turn, and requires a test to fail.
// TestMutantsAreCaught needs the build tag `mutation`.
package mutation_test

import (
	"slices"
	"testing"
)

const moduleDirectory = "../.."

// mutation replaces the only occurrence of oldText in function, which is the name of a function, method, variable or
// constant in any file of packagePath. packagePath is relative to internal/.
type mutation struct{ name, packagePath, function, oldText, newText string }

// mutationGroup holds mutations that one of packages must catch. The packages are tested in order.
type mutationGroup struct {
	packages  []string
	mutations []mutation
}

var groups = slices.Concat(downloadGroups, confirmationGroups, siteGroups,
	reconfigurationGroups, lossRuleGroups,
	versionTableGroups,
	proposalGroups, barrierGroups, registerGroups, startGroups, removalGroups, requestGroups, accessGroups,
	controllerGroups, controlPlaneGroups, breakerGroups, verdictGroups, storageGroups, gatewayGroups, healthGroups, hangGroups,
	overloadGroups, writeGroups, restoreGroups, witnessGroups, continuityGroups, keyringGroups, eventGroups, importGroups,
	storageClassGroups, credentialGroups, encryptionGroups)

func runForMutations(t *testing.T, test func(t *testing.T, m mutation, packages []string)) {
	for _, group := range groups {
		for _, m := range group.mutations {
			t.Run(m.name, func(t *testing.T) { test(t, m, group.packages) })
		}
	}
}

func TestMutationsMatchSource(t *testing.T) {
	isUsed := map[string]bool{}
	runForMutations(t, func(t *testing.T, m mutation, _ []string) {
		m.mutateSource(t)
		if isUsed[m.name] || m.oldText == m.newText {
			t.Errorf("name=%q is used twice, or its mutation changes nothing", m.name)
		}
		isUsed[m.name] = true
	})
}
