package object

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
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
		input := CopyInput{Target: f.target, Source: CopySource{Target: f.target}, Reservation: &VersionReservation{}}
		input.Source.Name = "source"
		testutil.MustSucceed(f.gateway.Put(PutInput{Target: input.Source.Target, Payload: makePayload(f.makeData(100))}))
		client := f.cluster.NewClient(rpc.RoleGateway)
		var finished sched.Event
		client.Process.Go(func() {
			defer finished.Set()
			client.Process.Pause()
			_, err := NewService(client.Environment, client.Records, client.Blobs).Copy(input)
			if err != nil {
				t.Errorf("the copy has failed: %v", err)
			}
		})
		f.runtime.Sleep(time.Second)
		f.putObject(f.makeData(100))
		id, isReserved := f.gateway.ReserveVersionID(&input)
		f.runtime.Sleep(time.Second)
		f.putObject(f.makeData(100))
		client.Process.Resume()
		finished.Wait(f.runtime, time.Time{})
		if versionCount := len(f.readValue().Versions); id != "" || !isReserved || versionCount != 3 {
			t.Errorf("reserved_id=%q is_reserved=%t version_count=%d, expected no ID and 3 versions", id, isReserved, versionCount)
		}
	})
}

func TestLongCopyOntoKeyThatChangesAfterReservation(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		input := f.makeReservedCopy()
		f.gateway.ReserveVersionID(&input)
		f.runtime.Sleep(time.Second)
		f.putObject(f.makeData(100))
		_, err := f.gateway.Copy(input)
		testutil.ExpectFailure(t, "a long copy is refused if its key receives a version after the headers", GetCode(err) == CodeSlowDown)
	})
}
