package object

import (
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestPartNeedsIndexSpace(t *testing.T) {
	countPart := command{CountPart: &countPartCommand{}}
	testutil.ExpectFailure(t, "a full listing shard admits parts, which use up its reserve", !countPart.needsIndexSpace())
}
