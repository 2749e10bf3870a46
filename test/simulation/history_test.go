package simulation

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"ringstore/internal/base/encryption"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// expiringPrefix starts the only names to which lifecycle rules apply.
const expiringPrefix = "expiring/"

// history records all operations. The disks tell it which writes took effect, so a write without a reply
// is as constrained as any other.
type history struct {
	*cluster
	// keyring is nil unless the gateways encrypt.
	keyring    encryption.Keyring
	clock      int64
	operations map[catalog.Key][]*operation
	writes     map[blob.ID]*observedWrite
	effects    map[attemptID]object.Effect
	// evaluatedRevisions holds the revision of the Map under which each attempt in effects was evaluated.
	evaluatedRevisions map[attemptID]catalog.Revision
	// contents holds the bytes of every object and part by ETag.
	contents map[string][]byte
	// purgeTimes holds the earliest cluster time at which a purge of each bucket was due.
	purgeTimes map[catalog.BucketID]int64
	// finishTimes holds the logical time at which each bucket was deleted or purged.
	finishTimes map[catalog.BucketID]int64
	// lastExpiredKey is that of the latest version that an expiry has moved to the trash, or "".
	lastExpiredKey catalog.Key
	// undeletedKeys holds the keys for which a restore with undeletes was requested.
	undeletedKeys map[catalog.Key]bool
	// beforeCommit, if set, runs in the task of each write after the upload of its blob.
	beforeCommit func()
	// maxUploadDelay, unless it is 0, bounds a delay between the upload of a client's blob and its commit.
	maxUploadDelay time.Duration
	// hasRequestAges gives each write of a client its age.
	hasRequestAges bool
	// commands holds the operation of each encoded command.
	commands map[string]*operation
}

// observedWrite is one call of register.Client.Commit.
type observedWrite struct {
	isAbandoned bool
	// isRefused means that CommitBatch has reported that the write never takes effect.
	isRefused bool
	operation *operation
	command   string
	appliedAt version.Version
	chosenAt  time.Time
}

// attemptID is unique because a command holds a nonce.
type attemptID struct {
	command string
	ballot  version.Ballot
}

func newHistory(c *cluster) *history {
	return &history{
		cluster: c, operations: map[catalog.Key][]*operation{}, writes: map[blob.ID]*observedWrite{}, effects: map[attemptID]object.Effect{},
		contents: map[string][]byte{}, purgeTimes: map[catalog.BucketID]int64{}, finishTimes: map[catalog.BucketID]int64{},
		undeletedKeys: map[catalog.Key]bool{}, commands: map[string]*operation{}, evaluatedRevisions: map[attemptID]catalog.Revision{},
	}
}

func (h *history) advanceClock() int64 {
	h.clock++
	return h.clock
}

// Authorize implements register.Authorizer with the bucket checks of package s3.
func (o *operation) Authorize(m *catalog.Map) (catalog.Access, error) {
	o.revision = cmp.Or(o.revision, m.Revision)
	switch bucket := m.FindBucket(o.key.Bucket()); {
	case bucket.IsFinished() || bucket.State == catalog.BucketPurging:
		return catalog.Access{}, &object.Error{Code: object.CodeNoSuchBucket}
	case bucket.State == catalog.BucketDeleting && o.kind != kindGet && o.kind != kindListVersions:
		return catalog.Access{}, &object.Error{Code: object.CodeSlowDown}
	}
	return m.MakeAccess(tenantID), nil
}

func (h *history) beginOperation(o *operation) object.Target {
	o.enforcedRevision = h.controllers.enforcedRevision
	o.calledAt, h.operations[o.key] = h.advanceClock(), append(h.operations[o.key], o)
	h.Tracef("call %d %s key=%v", o.calledAt, o.kind, o.key)
	target := object.Target{Bucket: o.key.Bucket(), Name: o.key.Name(), Authorizer: o, Encryption: h.selectEncryption(o.key)}
	if h.hasRequestAges {
		target.Authorizer = timedOperation{operation: o, world: h.world, arrivedAt: h.world.Now()}
	}
	return target
}

func (h *history) finishOperation(o *operation, err error) *operation {
	o.returnedAt, o.code = h.advanceClock(), object.GetCode(err)
	h.Tracef("return %v error=%v", o, err)
	outcome := string(cmp.Or(o.code, "ok"))
	h.Counts["outcome."+outcome]++
	if err != nil && strings.Contains(err.Error(), "a later request") {
		h.Counts["write.overtaken"]++
	}
	if err == nil {
		h.Counts["operation."+string(o.kind)]++
	}
	isRead := o.kind == kindGet || o.kind == kindListVersions
	switch {
	case err != nil && (o.code == "" || o.code == object.CodeInternalError || strings.Contains(err.Error(), object.ForbiddenPrefix)):
		h.reportViolation("unexpected error: %w: %v", err, o)
	case !h.hasRefusalCause(o):
		h.reportViolation("refused without a cause: %w: %v", err, o)
	case err == nil && !isRead && o.kind != kindComplete && o.chosenAt == 0:
		h.reportViolation("acknowledged before a quorum of disks held it: %v", o)
	}
	return o
}

// observedRecords links each write to its operation.
type observedRecords struct {
	*register.Client
	history *history
	runtime sched.Runtime
}

// observeWrite precedes the commit of write, whose key is no anchor key.
func (r observedRecords) observeWrite(write register.Write, change *register.Change) (observed *observedWrite, isFromClient bool) {
	if timed, isTimed := change.Authorizer.(timedOperation); isTimed {
		change.Authorizer = timed.operation
	}
	o, isFromClient := change.Authorizer.(*operation)
	if !isFromClient {
		o = &operation{kind: kindInternal, key: write.Key.Owner()}
		r.history.beginOperation(o)
	}
	if isFromClient && r.history.keyring != nil {
		r.history.observeEncryptedCommand(o, change.Command)
	}
	observed = &observedWrite{operation: o, command: string(change.Command)}
	r.history.writes[write.ID], r.history.commands[observed.command] = observed, o
	if r.history.beforeCommit != nil {
		r.history.beforeCommit()
	}
	return observed, isFromClient
}

// CommitBatch requires that a write which has failed with a known outcome is never chosen.
func (r observedRecords) CommitBatch(writes []register.BatchedWrite) {
	keys := map[catalog.Key]bool{}
	for index := range writes {
		if write := &writes[index]; write.Write.Key.Kind() != catalog.KindAnchor {
			r.observeWrite(write.Write, &write.Change)
			keys[write.Write.Key] = true
		}
	}
	r.Client.CommitBatch(writes)
	if len(keys) == 0 {
		return
	}
	issuer := "batch.client."
	if writes[0].Change.Authorizer == nil {
		issuer = "batch.node."
	}
	r.history.Counts[issuer+"shared_keys"] += len(keys) - 1
	r.history.Counts[issuer+"shared_versions"] += len(writes) - len(keys)
	for _, write := range writes {
		switch observed := r.history.writes[write.Write.ID]; {
		case rpc.GetCode(write.Err) == rpc.CodeUnavailable:
			r.history.Counts[issuer+"unknown_outcome"] += min(len(writes)-1, 1)
		case write.Err != nil && !observed.appliedAt.IsZero():
			r.history.reportViolation("a write of a batch is chosen, and has failed with %w: %v", write.Err, observed.operation)
		case write.Err != nil:
			observed.isRefused = true
		}
	}
}

func (r observedRecords) Commit(write register.Write, change register.Change) ([]byte, error) {
	if write.Key.Kind() == catalog.KindAnchor {
		// No client sees an anchor. diskOracle.checkAnchors covers it.
		return r.Client.Commit(write, change)
	}
	observed, isFromClient := r.observeWrite(write, &change)
	if r.history.maxUploadDelay > 0 && isFromClient && change.Upload != nil && change.Upload.Inline == nil {
		r.runtime.Sleep(r.history.world.DrawDuration(r.history.maxUploadDelay))
	}
	startedAt := r.history.world.Now()
	result, err := r.Client.Commit(write, change)
	if err == nil && !observed.appliedAt.IsZero() {
		r.history.disks.checkWriteRule(change, startedAt, observed.chosenAt)
	}
	return result, err
}

// observedMachine records the effect that each attempt has if it is chosen.
type observedMachine struct {
	object.Machine
	history *history
}

func (m *observedMachine) Apply(input register.Input) (register.Outcome, error) {
	outcome, err := m.Machine.Apply(m.history.sites.shiftClock(input))
	if isImported(input.Map, input.Key.Bucket()) {
		m.history.sites.adaptOutcome(outcome)
		return outcome, err
	}
	if input.Key.Kind() != catalog.KindAnchor {
		m.history.observeEvaluation(m.history.commands[string(input.Command)], input)
	}
	if outcome.Next != nil && input.Key.Kind() == catalog.KindObject {
		effect := testutil.MustSucceed(object.DescribeEffect(input, outcome.Next, m.history.disks.readPage))
		attempt := attemptID{string(input.Command), input.Version.Ballot}
		m.history.effects[attempt], m.history.evaluatedRevisions[attempt] = effect, input.Map.Revision
	}
	return outcome, err
}

func (h *history) observeChosenRecord(record *register.Record) {
	for _, applied := range record.History.Writes {
		switch write := h.writes[applied.ID]; {
		case record.IsAbandoned(applied.ID) && write == nil:
			// The write failed before its Commit.
		case record.IsAbandoned(applied.ID) && write.appliedAt.IsZero():
			write.isAbandoned = true
		case record.IsAbandoned(applied.ID) || write.isAbandoned:
			h.reportViolation("both applied and abandoned, at version %v: %v", applied.Version, write.operation)
		case write.isRefused:
			h.reportViolation("a refused write of a batch took effect at version %v: %v", applied.Version, write.operation)
		case write.appliedAt.IsZero():
			write.appliedAt, write.chosenAt = applied.Version, h.world.Now()
			attempt := attemptID{write.command, applied.Version.Ballot}
			h.checkBarrier(write.operation, attempt)
			h.recordEffect(write.operation, h.effects[attempt])
		case write.appliedAt != applied.Version:
			h.reportViolation("applied twice, at versions %v and %v: %v", write.appliedAt, applied.Version, write.operation)
		}
	}
}

// checkBarrier requires that attempt, which has just become chosen, precedes no change of its bucket that has returned.
func (h *history) checkBarrier(o *operation, attempt attemptID) {
	evaluated, hasEffect := h.evaluatedRevisions[attempt]
	if settled := h.controllers.settledRevisions[o.key.Bucket()]; hasEffect && evaluated < settled {
		h.reportViolation("a proposal of revision=%d became chosen after the change of revision=%d had returned: %v", evaluated, settled, o)
	}
}

func (h *history) recordEffect(o *operation, effect object.Effect) {
	if effect.IsPaging {
		h.Counts["object.paging"]++
		return
	}
	if effect.IsTransition {
		h.Counts["object.transition"]++
		return
	}
	if effect.IsUsageUpdate {
		return
	}
	requested, added := o.added, makeModelVersion(effect.Added)
	requested.id = added.id
	if o.chosenAt != 0 || requested.etag != "" && requested != added {
		h.reportViolation("a second or wrong effect with added=%v: %v", added, o)
	}
	o.chosenAt, o.clusterTime, o.added, o.trashed = h.advanceClock(), h.getClusterTime(), added, makeModelVersion(effect.Trashed)
	if o.kind == kindInternal {
		o.uploadID, o.isRestore, o.mayUndelete = effect.ClosedUpload, effect.IsRestore, h.undeletedKeys[o.key]
		for index := range effect.Versions {
			o.found = append(o.found, makeModelVersion(&effect.Versions[index]))
		}
		h.Tracef("effect %v", o)
		h.checkInternalEffect(o, effect)
	} else if added.id != "" {
		h.checkVersioning(o)
	}
}

// checkVersioning requires that a write follows a versioning state no older than the one that its gateway knew,
// or than a change that returned before its call.
func (h *history) checkVersioning(o *operation) {
	if !slices.ContainsFunc(h.controllers.listRevisions(max(o.revision, o.enforcedRevision)), func(m *catalog.Map) bool {
		isEnabled := testutil.MustSucceed(object.DecodeConfiguration(m.FindBucket(o.key.Bucket()))).Versioning == object.VersioningEnabled
		return isEnabled == (o.added.id != object.NullVersion)
	}) {
		h.reportViolation("stale versioning state below revision=%d: %v", max(o.revision, o.enforcedRevision), o)
	}
}

// checkInternalEffect requires a cause for each removal. The model checks the locks and the restores.
func (h *history) checkInternalEffect(o *operation, effect object.Effect) {
	isPermitted := true
	switch {
	case effect.Trashed != nil && effect.TrashedBy == object.PurgeVersion:
		dueAt, isOrdered := h.purgeTimes[o.key.Bucket()]
		isPermitted = isOrdered && dueAt <= o.clusterTime
		h.Counts["removal.purged_version"]++
	case effect.Trashed != nil:
		dueAt := effect.Trashed.LastModified.Add(h.getMap().Settings.LifecycleDay).UnixMilli()
		isPermitted = strings.HasPrefix(o.key.Name(), expiringPrefix) && dueAt <= o.clusterTime
		h.lastExpiredKey = o.key
		h.Counts["removal.expired_version"]++
	case o.added.etag != "":
		isPermitted = false
	case o.isRestore:
		h.Counts["object.restored_version"]++
	}
	if !isPermitted {
		h.reportViolation("no rule or order permits the effect at cluster_time=%d: %v", o.clusterTime, o)
	}
}

// hasAdded reports whether a write that took effect gave key a version with the contents of etag.
func (h *history) hasAdded(key catalog.Key, etag string) bool {
	return slices.ContainsFunc(h.operations[key], func(o *operation) bool {
		return o.chosenAt != 0 && o.added.etag != "" && bytes.Equal(h.contents[o.added.etag], h.contents[etag])
	})
}

// statelessCodes holds the refusals that say nothing about the state of the model.
var statelessCodes = []object.Code{object.CodeSlowDown, object.CodeNoSuchBucket, object.CodeInvalidPart, object.CodeInvalidArgument}

func (h *history) listEntries(key catalog.Key) (entries []porcupine.Operation) {
	finishedAt := h.finishTimes[key.Bucket()]
	if finishedAt != 0 {
		finish := &operation{kind: kindFinishBucket, key: key, calledAt: finishedAt, returnedAt: finishedAt}
		entries = append(entries, porcupine.Operation{Input: finish, Call: finishedAt, Return: finishedAt})
	}
	for _, o := range h.operations[key] {
		entry := porcupine.Operation{Input: o, Call: o.calledAt, Return: o.returnedAt}
		switch isUnknown := o.hasUnknownOutcome(); {
		case isUnknown && o.chosenAt != 0:
			entry.Return = o.chosenAt
			if finishedAt != 0 && o.kind != kindInternal {
				// A write that no client has seen may vanish with its bucket.
				entry.Return = math.MaxInt64
			}
			if o.returnedAt != 0 && o.returnedAt < o.chosenAt {
				h.Counts["outcome.chosen_after_reply"]++
			}
		case isUnknown && o.calledAt < finishedAt && (o.kind == kindDelete || o.kind == kindDeleteVersion):
			// DeleteBucket may rely on a tombstone that is not chosen. The delete then takes effect with it, and no earlier.
			entry.Call, entry.Return = finishedAt, math.MaxInt64
		case !isUnknown && o.code != "" && o.chosenAt != 0:
			h.reportViolation("a refused write took effect: %v", o)
		case isUnknown || slices.Contains(statelessCodes, o.code) || o.kind == kindCopy && o.code != "":
			// hasRefusalCause and recordCopySource cover these refusals.
			continue
		}
		entries = append(entries, entry)
	}
	return entries
}

func (h *history) observeBucket(bucket *catalog.Bucket) {
	if bucket.IsFinished() {
		h.finishTimes[bucket.ID] = h.advanceClock()
	} else if bucket.State == catalog.BucketPurging {
		h.purgeTimes[bucket.ID] = cmp.Or(h.purgeTimes[bucket.ID], bucket.PurgeAfter)
	}
}

func (h *history) checkLinearizability() {
	for _, key := range slices.Sorted(maps.Keys(h.operations)) {
		entries := h.listEntries(key)
		// Narrower intervals admit fewer orders, and spare the search among the orders of concurrent versions.
		narrowed := slices.Clone(entries)
		for index, entry := range entries {
			// A part has its own register, and takes effect on the key when it finds its upload open.
			if o := entry.Input.(*operation); o.kind != kindUploadPart && entry.Call < o.chosenAt && o.chosenAt <= entry.Return &&
				entry.Return != math.MaxInt64 {
				narrowed[index].Call, narrowed[index].Return = o.chosenAt, o.chosenAt
			}
		}
		if porcupine.CheckOperations(keyModel, narrowed) {
			continue
		}
		if result := porcupine.CheckOperationsTimeout(keyModel, entries, 10*time.Second); result != porcupine.Ok {
			for _, entry := range entries {
				h.Tracef("history %v", entry.Input)
			}
			h.reportViolation("not linearizable: key=%v operation_count=%d result=%s", key, len(entries), result)
		}
	}
}
