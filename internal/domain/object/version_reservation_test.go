package object

import (
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func (f *fixture) makeReservedCopy() CopyInput {
	f.putObject(f.makeData(100))
	return CopyInput{Target: f.target, Source: CopySource{Target: f.target}, ReplacesHeaders: true, Reservation: &VersionReservation{}}
}

func TestCopyHasReservedVersionIDOrFails(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		for _, c := range []struct {
			modify   func()
			expected Code
		}{
			{func() { f.putObject(f.makeData(100)) }, ""},
			{func() { f.updateBucket(setVersioning(VersioningEnabled)) }, CodeSlowDown},
			{func() {}, ""},
			{func() { f.putObject(f.makeData(100)) }, CodeSlowDown},
			{func() { f.updateBucket(setVersioning(VersioningSuspended)) }, CodeSlowDown},
		} {
			input := f.makeReservedCopy()
			id, isReserved := f.gateway.ReserveVersionID(&input)
			f.runtime.Sleep(time.Minute)
			c.modify()
			output, err := f.gateway.Copy(input)
			checkCode(t, err, c.expected)
			if !isReserved || err == nil && (output.VersionID != id || !f.checkHead(id, "").LastModified.Equal(output.LastModified)) {
				t.Errorf("is_reserved=%t reserved_id=%q, but output=%+v", isReserved, id, output)
			}
		}
	})
}

func TestNoVersionIDIsReservedAfterTheCommitHasBegun(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		input := f.makeReservedCopy()
		testutil.MustSucceed(f.gateway.Copy(input))
		if id, isReserved := f.gateway.ReserveVersionID(&input); isReserved {
			t.Errorf("reserved_id=%q, expected none", id)
		}
	})
}
