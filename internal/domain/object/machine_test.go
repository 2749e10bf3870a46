package object

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const day = 24 * time.Hour

func setVersioning(state Versioning) func(*catalog.Bucket) {
	return func(bucket *catalog.Bucket) { bucket.Configurations[VersioningDocument] = machine.Encode(state) }
}

func setLock(lock LockConfiguration) func(*catalog.Bucket) {
	return func(bucket *catalog.Bucket) { bucket.Configurations[LockDocument] = machine.Encode(&lock) }
}

func setRule(rule lifecycle.Rule) func(*catalog.Bucket) {
	rule.ID, rule.IsEnabled = "rule", true
	return func(bucket *catalog.Bucket) {
		bucket.Configurations[LifecycleDocument] = machine.Encode(&lifecycle.Configuration{Rules: []lifecycle.Rule{rule}})
	}
}

func setState(state catalog.BucketState) func(*catalog.Bucket) {
	return func(bucket *catalog.Bucket) { bucket.State = state }
}

// machineFixture applies commands to one key.
type machineFixture struct {
	t       testing.TB
	machine Machine
	input   register.Input
	retired []blob.ID
}

func newMachineFixture(t testing.TB, updates ...func(*catalog.Bucket)) *machineFixture {
	now := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	f := &machineFixture{t: t, input: register.Input{
		Key: catalog.MakeObjectKey(catalogtest.HotBucket, "key"), Current: register.State{IsTombstone: true},
		Map: catalogtest.NewMap(catalogtest.Options{}), ClusterTime: now, ReferenceTime: now, Caller: rpc.RoleNode,
	}}
	for _, update := range updates {
		f.updateBucket(update)
	}
	return f
}

func (f *machineFixture) updateBucket(update func(*catalog.Bucket)) {
	f.input.Map = catalogtest.UpdateBucket(f.input.Map, catalogtest.HotBucket, update)
}

func (f *machineFixture) advanceTime(duration time.Duration) {
	f.input.ClusterTime, f.input.ReferenceTime = f.input.ClusterTime.Add(duration), f.input.ReferenceTime.Add(duration)
}

// applyCommand checks that c is refused with expected, or is applied if expected is "".
func (f *machineFixture) applyCommand(c machine.Command, expected Code) machine.Result {
	f.t.Helper()
	c.LocalTime = cmp.Or(c.LocalTime, f.input.ReferenceTime.UnixMicro())
	f.input.Command = machine.Encode(&c)
	outcome, err := f.machine.Apply(f.input)
	if err != nil {
		f.t.Fatalf("Apply: %v", err)
	}
	applied, err := decodeResult(outcome.Result, nil)
	if GetCode(err) != expected || (outcome.Next == nil) != (err != nil) {
		f.t.Fatalf("refusal=%v has_next_state=%t, expected code=%q", err, outcome.Next != nil, expected)
	}
	if outcome.Next != nil {
		f.input.Current = *outcome.Next
	}
	f.retired = outcome.Retired
	return applied
}

func makePut(id byte) *machine.PutCommand {
	return &machine.PutCommand{Version: machine.Descriptor{Size: 10, MD5: [16]byte{id}, Blob: blob.Ref{ID: blob.ID{id}, Size: 10}}}
}

func (f *machineFixture) putVersion(id byte) machine.Selector {
	f.t.Helper()
	return machine.Selector{Timestamp: f.applyCommand(machine.Command{Put: makePut(id)}, "").Timestamp}
}

func makePermit(m *catalog.Map, now time.Time) Permit {
	return Permit{Epoch: m.Epoch, Revision: m.Revision, ExpiresAt: now.Add(5 * time.Second).UnixMilli()}
}

func (f *machineFixture) makeRemoval(kind RemovalKind, s machine.Selector) machine.Command {
	return machine.Command{Remove: &machine.RemoveCommand{Kind: kind, Selector: s, Size: 10, Permit: makePermit(f.input.Map, f.input.ReferenceTime)}}
}

func (f *machineFixture) decodeValue() (value machine.Value) {
	f.t.Helper()
	checkCode(f.t, value.DecodeState(&f.input.Current), "")
	return value
}

// checkCode checks that err has the expected code, or is nil if expected is "".
func checkCode(t testing.TB, err error, expected Code) {
	t.Helper()
	if GetCode(err) != expected || (err == nil) != (expected == "") {
		t.Fatalf("error=%v, expected code=%q", err, expected)
	}
}

func checkEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func TestMachineOverwriteAndDelete(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t)
	f.putVersion(1)
	f.putVersion(2)
	checkEqual(t, "retires_first_blob", slices.Equal(f.retired, []blob.ID{{1}}), true)
	checkEqual(t, "probe_blob", *f.input.Current.ProbeBlob, blob.ID{2})
	summary, err := Summarize(f.input.Current)
	checkCode(t, err, "")
	checkEqual(t, "etag", summary.Current.ETag, makePut(2).Version.FormatETag())
	checkEqual(t, "has_other_versions", summary.HasOtherVersions, false)
	for range 2 {
		f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "")
		checkEqual(t, "is_tombstone", f.input.Current.IsTombstone, true)
	}
}

func TestMachineConditions(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t)
	etag := makePut(1).Version.FormatETag()
	for _, step := range []struct {
		conditions WriteConditions
		expected   Code
	}{
		{WriteConditions{IfMatch: "*"}, CodeNoSuchKey},
		{WriteConditions{IfNoneMatch: "*"}, ""},
		{WriteConditions{IfNoneMatch: "*"}, CodePreconditionFailed},
		{WriteConditions{IfMatch: `"other"`}, CodePreconditionFailed},
		{WriteConditions{IfMatch: `"other", "` + etag + `"`}, ""},
	} {
		put := makePut(1)
		put.Conditions = step.conditions
		f.applyCommand(machine.Command{Put: put}, step.expected)
	}
	for _, conditions := range []DeleteConditions{{IfMatch: "other"}, {IfMatchSize: new(int64(11))}, {IfMatchLastModified: new(int64(1))}} {
		f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{Conditions: conditions}}, CodePreconditionFailed)
	}
	f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{Conditions: DeleteConditions{IfMatch: etag, IfMatchSize: new(int64(10))}}}, "")
}

func TestMachineBoundsIssuerClock(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t)
	limit := f.input.ReferenceTime.Add(machine.MaxClockOffset).UnixMicro()
	checkEqual(t, "timestamp", f.applyCommand(machine.Command{Put: makePut(1), LocalTime: limit + day.Microseconds()}, "").Timestamp, limit)
	checkEqual(t, "timestamp", f.applyCommand(machine.Command{Put: makePut(2), LocalTime: 1}, "").Timestamp, limit+1)
}

func TestMachineChecksCallerAndCommand(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t)
	objectKey, partKey := f.input.Key, catalog.MakePartKey(f.input.Key, catalog.UploadID{1}, 1)
	checkRejected := func(role rpc.Role, key catalog.Key, c machine.Command, expected rpc.Code) {
		t.Helper()
		f.input.Caller, f.input.Key, f.input.Command = role, key, machine.Encode(&c)
		if outcome, err := f.machine.Apply(f.input); err == nil || rpc.GetCode(err) != expected || outcome.Next != nil {
			t.Errorf("role=%v command=%+v: error=%v, expected code=%v", role, c, err, expected)
		}
	}
	for _, role := range []rpc.Role{rpc.RoleGateway, rpc.RoleDaemon, rpc.RoleAdmin, rpc.RoleController} {
		for _, kind := range []RemovalKind{ExpireVersion, PurgeVersion, ExpireUpload, PurgeUpload, EmptyTrash} {
			checkRejected(role, objectKey, f.makeRemoval(kind, machine.Selector{Timestamp: 1}), rpc.CodeForbidden)
		}
		checkRejected(role, partKey, f.makeRemoval(ClearPart, machine.Selector{}), rpc.CodeForbidden)
		checkRejected(role, objectKey, machine.Command{RepageTrash: &machine.RepageCommand{}}, rpc.CodeForbidden)
		checkRejected(role, objectKey, machine.Command{Restore: &machine.RestoreCommand{}}, rpc.CodeForbidden)
	}
	checkRejected(rpc.RoleDaemon, objectKey, machine.Command{Delete: &machine.DeleteCommand{}}, rpc.CodeForbidden)
	checkRejected(rpc.RoleNode, objectKey, machine.Command{}, rpc.CodeInvalid)
	checkRejected(rpc.RoleNode, objectKey, machine.Command{Put: makePut(1), Delete: &machine.DeleteCommand{}}, rpc.CodeInvalid)
	checkRejected(rpc.RoleNode, objectKey, f.makeRemoval(ClearPart, machine.Selector{}), rpc.CodeInvalid)
	checkRejected(rpc.RoleNode, objectKey, f.makeRemoval(ExpireVersion, machine.Selector{}), rpc.CodeInvalid)
	checkRejected(rpc.RoleNode, objectKey, machine.Command{Repage: &machine.RepageCommand{Spilled: []machine.Descriptor{{}}}}, rpc.CodeInvalid)
	checkRejected(rpc.RoleNode, partKey, machine.Command{PutPart: &machine.Part{Number: 2}}, rpc.CodeInvalid)
	checkRejected(rpc.RoleNode, catalog.MakeIndexKey(catalogtest.HotBucket, 0, "a"), machine.Command{Delete: &machine.DeleteCommand{}}, rpc.CodeInvalid)
}

func TestMachineRefusesClientsOfInactiveBucket(t *testing.T) {
	t.Parallel()
	for state, expected := range map[catalog.BucketState]Code{
		catalog.BucketDeleting: CodeSlowDown, catalog.BucketDeleted: CodeNoSuchBucket, catalog.BucketPurging: CodeNoSuchBucket,
	} {
		newMachineFixture(t, setState(state)).applyCommand(machine.Command{Put: makePut(1)}, expected)
	}
}

func TestMachineReevaluatesExpiry(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name     string
		change   func(*machineFixture, *Permit)
		expected Code
	}{
		{"unchanged", func(*machineFixture, *Permit) {}, ""},
		{"overwritten", func(f *machineFixture, _ *Permit) { f.putVersion(2) }, CodeNoSuchVersion},
		{"rule extended", func(f *machineFixture, permit *Permit) {
			f.updateBucket(setRule(lifecycle.Rule{ExpirationDays: 30}))
			permit.Revision = f.input.Map.Revision
		}, CodePreconditionFailed},
		{
			"cluster time behind", func(f *machineFixture, _ *Permit) {
				f.input.ClusterTime = f.input.ClusterTime.Add(-day)
			}, CodePreconditionFailed,
		},
		{"bucket changed", func(f *machineFixture, _ *Permit) { f.updateBucket(func(*catalog.Bucket) {}) }, CodePreconditionFailed},
		{"coordinator behind", func(_ *machineFixture, permit *Permit) { permit.Revision++ }, CodePreconditionFailed},
		{"removals paused", func(f *machineFixture, _ *Permit) { f.input.Map.AreRemovalsPaused = true }, CodePreconditionFailed},
		{"stale epoch", func(_ *machineFixture, permit *Permit) { permit.Epoch-- }, CodePreconditionFailed},
		{"lapsed permit", func(f *machineFixture, _ *Permit) { f.advanceTime(time.Minute) }, CodePreconditionFailed},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1}))
			selected := f.putVersion(1)
			f.advanceTime(2 * day)
			removal := f.makeRemoval(ExpireVersion, selected)
			testCase.change(f, &removal.Remove.Permit)
			f.applyCommand(removal, testCase.expected)
		})
	}
}

func TestMachineKeepsTrashForRetention(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1}))
	selected := f.putVersion(1)
	f.advanceTime(2 * day)
	f.applyCommand(f.makeRemoval(ExpireVersion, selected), "")
	checkEqual(t, "retired_count", len(f.retired), 0)
	f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "")
	summary, err := Summarize(f.input.Current)
	checkCode(t, err, "")
	checkEqual(t, "is_listed", summary.Current != nil || summary.HasOtherVersions, false)
	f.advanceTime(f.input.Map.Settings.TrashRetention - time.Second)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), CodePreconditionFailed)
	checkEqual(t, "is_tombstone", f.input.Current.IsTombstone, false)
	f.advanceTime(time.Second)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), "")
	checkEqual(t, "is_tombstone", f.input.Current.IsTombstone, true)
}

func TestMachinePurgeNeedsOrderAndGracePeriod(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setVersioning(VersioningEnabled))
	older, current := f.putVersion(1), f.putVersion(2)
	f.applyCommand(f.makeRemoval(PurgeVersion, older), CodePreconditionFailed)
	f.updateBucket(func(bucket *catalog.Bucket) {
		bucket.State, bucket.PurgeAfter = catalog.BucketPurging, f.input.ClusterTime.Add(day).UnixMilli()
	})
	f.applyCommand(f.makeRemoval(PurgeVersion, older), CodePreconditionFailed)
	f.advanceTime(day)
	f.applyCommand(f.makeRemoval(PurgeVersion, current), CodePreconditionFailed)
	f.applyCommand(f.makeRemoval(PurgeVersion, older), "")
	f.applyCommand(f.makeRemoval(PurgeVersion, current), "")
	checkEqual(t, "trash_count", len(f.decodeValue().Trash), 2)
}

func TestMachineLockStopsEveryRemoval(t *testing.T) {
	t.Parallel()
	for name, mode := range map[string]RetentionMode{"governance": Governance, "compliance": Compliance, "legal hold": NoRetention} {
		t.Run(name, func(t *testing.T) {
			f := newMachineFixture(t, setLock(LockConfiguration{DefaultMode: mode, DefaultDays: 10}), setRule(lifecycle.Rule{NoncurrentDays: 1}))
			locked := f.putVersion(1)
			f.putVersion(2)
			setLegalHold := func(status LegalHold) {
				f.applyCommand(machine.Command{Edit: &machine.EditCommand{Selector: locked, Attributes: Attributes{Lock: Lock{LegalHold: status}}}}, "")
			}
			if mode == NoRetention {
				setLegalHold(LegalHoldOn)
			}
			f.advanceTime(5 * day)
			f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{Selector: locked, BypassGovernance: mode != Governance}}, CodeAccessDenied)
			f.applyCommand(f.makeRemoval(ExpireVersion, locked), CodeAccessDenied)
			f.updateBucket(setState(catalog.BucketPurging))
			f.applyCommand(f.makeRemoval(PurgeVersion, locked), CodeAccessDenied)
			f.updateBucket(setState(catalog.BucketActive))
			setLegalHold(LegalHoldOff)
			if mode == Compliance {
				f.applyCommand(machine.Command{Edit: &machine.EditCommand{Selector: locked, SetsRetention: true, BypassGovernance: true}}, CodeAccessDenied)
				f.advanceTime(5 * day)
			}
			f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{Selector: locked, BypassGovernance: mode == Governance}}, "")
		})
	}
}

func TestMachineRefusesSpillOfChangedVersion(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setLock(LockConfiguration{}))
	oldest := f.putVersion(1)
	f.putVersion(2)
	spill := machine.Command{Repage: &machine.RepageCommand{
		Spilled: f.decodeValue().Versions[1:], Added: &machine.PageRef{Newest: oldest.Timestamp, Oldest: oldest.Timestamp, VersionCount: 1},
	}}
	f.applyCommand(machine.Command{Edit: &machine.EditCommand{Selector: oldest, Attributes: Attributes{Lock: Lock{LegalHold: LegalHoldOn}}}}, "")
	f.applyCommand(spill, machine.CodeNeedsPage)
	spill.Repage.Spilled = f.decodeValue().Versions[1:]
	f.applyCommand(spill, "")
}

func FuzzMachine(fuzz *testing.F) {
	f := newMachineFixture(fuzz, setVersioning(VersioningEnabled))
	selected := f.putVersion(1)
	for _, c := range []machine.Command{
		{Put: makePut(2)}, {Delete: &machine.DeleteCommand{Selector: selected}}, {Edit: &machine.EditCommand{ReplacesTags: true}},
		{CreateUpload: &machine.OpenUpload{}}, {Repage: &machine.RepageCommand{Added: &machine.PageRef{}}}, f.makeRemoval(ExpireVersion, selected),
	} {
		fuzz.Add(machine.Encode(&c))
	}
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		input := f.input
		input.Command = encoded
		if outcome, err := f.machine.Apply(input); err == nil && outcome.Next != nil {
			_, err := Summarize(*outcome.Next)
			checkCode(t, err, "")
		}
	})
}
