package admin

import (
	"slices"
	"strconv"
	"testing"

	"ringstore/internal/redundancy"
)

func TestVerifierNamesTheWorstObjectsUpToItsLimit(t *testing.T) {
	v := &verifier{findingLimit: 2}
	v.addImpaired(ImpairedObject{"bucket", "lost", redundancy.Lost})
	for index := 9; index >= 0; index-- {
		v.addImpaired(ImpairedObject{"bucket", strconv.Itoa(index), redundancy.Degraded})
	}
	v.keepWorstObjects()
	expected := []ImpairedObject{{"bucket", "lost", redundancy.Lost}, {"bucket", "0", redundancy.Degraded}}
	if !slices.Equal(v.result.Impaired, expected) {
		t.Errorf("expected %v, got %v", expected, v.result.Impaired)
	}
}
