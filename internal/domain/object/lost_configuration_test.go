package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

// loseConfiguration is the effect of a restore whose backup predates all documents and the import of bucket.
func loseConfiguration(bucket *catalog.Bucket) {
	bucket.Import = nil
	clear(bucket.Configurations)
}

func TestVersionIDsOverrideLostVersioning(t *testing.T) {
	t.Parallel()
	for name, makeCommand := range map[string]func(*machineFixture, machine.Selector) machine.Command{
		"put": func(*machineFixture, machine.Selector) machine.Command { return machine.Command{Put: makePut(3)} },
		"delete": func(*machineFixture, machine.Selector) machine.Command {
			return machine.Command{Delete: &machine.DeleteCommand{}}
		},
		"expiry": func(f *machineFixture, current machine.Selector) machine.Command {
			f.updateBucket(setRule(lifecycle.Rule{ExpirationDays: 1}))
			f.advanceTime(2 * day)
			removal := f.makeRemoval(ExpireVersion, current)
			removal.Remove.Stage = StageAddMarker
			return removal
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMachineFixture(t)
			f.putVersion(1)
			f.updateBucket(setVersioning(VersioningEnabled))
			current := f.putVersion(2)
			f.updateBucket(loseConfiguration)
			f.applyCommand(makeCommand(f, current), "")
			versions := f.decodeValue().Versions
			checkEqual(t, "version_count", len(versions), 3)
			checkEqual(t, "is_delete_marker", versions[0].IsDeleteMarker, name != "put")
			checkEqual(t, "keeps_null_version", versions[2].IsNull, true)
		})
	}
}

func TestEarlierCatalogOverridesLostVersioning(t *testing.T) {
	t.Parallel()
	for _, command := range []machine.Command{{Put: makePut(2)}, {Delete: &machine.DeleteCommand{}}} {
		for _, hadVersioning := range []bool{false, true} {
			f := newMachineFixture(t)
			f.putVersion(1)
			f.updateBucket(func(bucket *catalog.Bucket) { bucket.Unconfirmed = new(catalog.UnconfirmedOrders) })
			f.machine.HadVersioning = func(catalog.BucketID) bool { return hadVersioning }
			f.applyCommand(command, "")
			checkEqual(t, "keeps the null version", len(f.decodeValue().Versions) == 2, hadVersioning)
		}
	}
}

func TestVersionIDsOverrideUnconfirmedSuspension(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]machine.Command{"put": {Put: makePut(3)}, "delete": {Delete: &machine.DeleteCommand{}}} {
		for isUnconfirmed, expectedCount := range map[bool]int{true: 3, false: 2} {
			f := newMachineFixture(t)
			f.putVersion(1)
			f.updateBucket(setVersioning(VersioningEnabled))
			f.putVersion(2)
			f.updateBucket(setVersioning(VersioningSuspended))
			f.updateBucket(func(bucket *catalog.Bucket) {
				bucket.Unconfirmed = &catalog.UnconfirmedOrders{HasVersioning: isUnconfirmed}
			})
			f.applyCommand(command, "")
			checkEqual(t, name+" version_count", len(f.decodeValue().Versions), expectedCount)
		}
	}
}

func TestCopyReservesVersionIDDespiteLostVersioning(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		input := f.makeReservedCopy()
		f.updateBucket(loseConfiguration)
		id, _ := f.gateway.ReserveVersionID(&input)
		output, err := f.gateway.Copy(input)
		checkCode(t, err, "")
		checkEqual(t, "version_id", output.VersionID, id)
	})
}

func TestLockedVersionOverridesLostObjectLock(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setLock(LockConfiguration{}))
	unlocked, put := f.putVersion(1), makePut(2)
	put.Version.Attributes = f.makeRetention()
	f.applyCommand(machine.Command{Put: put}, "")
	f.updateBucket(loseConfiguration)
	f.advanceTime(day)
	hold := Attributes{Lock: Lock{LegalHold: LegalHoldOn}}
	f.applyCommand(machine.Command{Edit: &machine.EditCommand{Selector: unlocked, Attributes: hold}}, CodeInvalidRequest)
	f.applyCommand(machine.Command{Edit: &machine.EditCommand{Attributes: hold}}, "")
	f.applyCommand(machine.Command{Edit: &machine.EditCommand{SetsRetention: true, Attributes: f.makeRetention()}}, "")
	checkEqual(t, "lock", f.decodeValue().Versions[0].Attributes.Lock, Lock{Retention: f.makeRetention().Lock.Retention, LegalHold: LegalHoldOn})
}

func TestImportedVersionIDsOutlastLostImport(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(2)
		f.importHistory("", history...)
		f.updateBucket(loseConfiguration)
		f.checkHead(history[0].ID, "")
		f.checkHead("unknown", CodeInvalidArgument)
		f.deleteVersion(history[0].ID)
		f.checkHistory(history[1])
	})
}

func TestUnconfirmedBucketExpiresNothingAndKeepsItsTrash(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1}))
	setUnconfirmed := func(orders *catalog.UnconfirmedOrders) {
		f.updateBucket(func(bucket *catalog.Bucket) { bucket.Unconfirmed = orders })
	}
	selected := f.putVersion(1)
	f.advanceTime(2 * day)
	setUnconfirmed(&catalog.UnconfirmedOrders{HasLifecycle: true})
	f.applyCommand(f.makeRemoval(ExpireVersion, selected), CodePreconditionFailed)
	setUnconfirmed(&catalog.UnconfirmedOrders{})
	f.applyCommand(f.makeRemoval(ExpireVersion, selected), "")
	f.advanceTime(f.input.Map.Settings.TrashRetention)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), CodePreconditionFailed)
	setUnconfirmed(nil)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), "")
}

func TestRepetitionOfLostImportRevivesNothing(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(2)
		f.importHistory("", history...)
		f.deleteVersion(history[0].ID)
		f.updateBucket(func(bucket *catalog.Bucket) { bucket.Import, bucket.Unconfirmed = nil, new(catalog.UnconfirmedOrders) })
		f.deleteVersion(history[1].ID)
		value := f.readValue()
		checkEqual(t, "has_only_obsolete_mark", value.HasOnlyObsoleteMark(f.cluster.Map().FindBucket(f.target.Bucket)), false)
		f.setImport(catalog.Import{Run: importRun})
		f.importHistory(CodeImportDeleted, history...)
	})
}
