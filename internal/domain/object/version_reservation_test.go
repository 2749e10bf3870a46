package object

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (f *fixture) makeReservedCopy() CopyInput {
	f.putObject(f.makeData(100))
	return CopyInput{Target: f.target, Source: CopySource{Target: f.target}, ReplacesHeaders: true, Reservation: &VersionReservation{}}
}

func TestCopyHasReservedVersionIDOrFails(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		for _, c := range []struct {
			modify   func()
			expected Code
		}{
			{func() { f.putObject(f.makeData(100)) }, ""},
			{func() { f.updateBucket(setVersioning(VersioningEnabled)) }, CodeSlowDown},
			{func() {}, ""},
			{func() { f.putObject(f.makeData(100)) }, ""},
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
		versions := f.listVersions()
		expectedID := versions[0].VersionID
		if id != expectedID || !isReserved || len(versions) != 3 {
			t.Errorf("reserved_id=%q is_reserved=%t version_count=%d, expected id=%q and 3 versions", id, isReserved, len(versions), expectedID)
		}
	})
}

// copyAfterOtherWrite returns the model of a new key whose current version is a copy that has reserved its ID before the previous one.
func (f *fixture) copyAfterOtherWrite(expected Code) []modelVersion {
	f.updateBucket(setVersioning(VersioningEnabled))
	data := f.makeData(100)
	first := f.putObject(data).VersionID
	input := CopyInput{Target: f.target, Source: CopySource{Target: f.target, VersionID: first}, Reservation: &VersionReservation{}}
	id, _ := f.gateway.ReserveVersionID(&input)
	f.runtime.Sleep(time.Second)
	other := modelVersion{data: f.makeData(100)}
	other.id = f.putObject(other.data).VersionID
	output, err := f.gateway.Copy(input)
	checkCode(f.t, err, expected)
	if err == nil {
		checkEqual(f.t, "version_id", output.VersionID, id)
	}
	return []modelVersion{{id: id, data: data}, other, {id: first, data: data}}
}

func TestLongCopyOntoKeyThatChangesAfterReservation(t *testing.T) {
	t.Parallel()
	for _, newerCount := range []int{0, 40} {
		runWithBothPolicies(t, func(t *testing.T, f *fixture) {
			model := f.copyAfterOtherWrite("")
			copied := model[0]
			for range newerCount {
				model = slices.Insert(model, 0, modelVersion{id: f.putObject(copied.data).VersionID, data: copied.data})
			}
			f.checkModel(model)
			f.checkContents(GetInput{VersionID: copied.id}, copied.data)
			model[newerCount].tags = []Tag{{Key: "reel", Value: "7"}}
			testutil.MustSucceed(f.gateway.PutTags(f.target, copied.id, model[newerCount].tags))

			f.updateBucket(setState(catalog.BucketPurging))
			f.executeRemovals()
			f.updateBucket(setState(catalog.BucketActive))
			f.checkRestore(false, restoreCounts{restored: len(model)})
			f.checkModel(model)

			firstPage := testutil.MustSucceed(f.gateway.ListVersions(f.target, "", newerCount+1))
			deletions := f.makeDeletions(firstPage.Versions)
			f.gateway.DeleteMany(deletions)
			checkEqual(t, "deleted version", deletions[newerCount].Output, DeleteOutput{VersionID: copied.id})
			f.checkHead(copied.id, CodeNoSuchVersion)
			f.checkModel(model[newerCount+1:])
			nextPage := testutil.MustSucceed(f.gateway.ListVersions(f.target, firstPage.FormatMarker(newerCount), 10))
			checkEqual(t, "version_count after the marker of the deleted copy", len(nextPage.Versions), 2)
		})
	}
}
