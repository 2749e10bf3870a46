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

func TestReservedVersionKeepsOrderOfCommits(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		data := f.makeData(100)
		model := []modelVersion{{id: f.putObject(data).VersionID, data: data}}
		for len(f.readValue().Pages) < 2 {
			input := CopyInput{Target: f.target, Source: CopySource{Target: f.target}, ReplacesHeaders: true, Reservation: &VersionReservation{}}
			id, _ := f.gateway.ReserveVersionID(&input)
			f.runtime.Sleep(time.Second)
			testutil.MustSucceed(f.gateway.Copy(input))
			model = append([]modelVersion{{id: f.putObject(data).VersionID, data: data}, {id: id, data: data}}, model...)
		}
		f.checkModel(model)
	})
}

func TestLongCopyOntoKeyThatReceivesVersions(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		input := f.makeReservedCopy()
		f.gateway.ReserveVersionID(&input)
		f.runtime.Sleep(time.Second)
		f.putObject(f.makeData(100))
		_, err := f.gateway.Copy(input)
		testutil.ExpectFailure(t, "a long copy is refused whenever its key receives another version", GetCode(err) == CodeSlowDown)
	})
}
