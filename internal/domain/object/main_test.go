package object

import (
	"testing"

	"ringstore/internal/testing/sim/simtest"
)

func TestMain(m *testing.M) { simtest.RunDeterministicTests(m) }
