// Package machine defines the record of an object key, and decides each update of it without I/O.
//
// A gateway sends a Command, and the coordinator runs Machine.Apply on the Value in the key's record. Older versions
// and uploads lie in immutable pages, which package object reads and writes. docs/objects.md describes the formats.
package machine

import (
	"cmp"
	"errors"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// MaxClockOffset bounds the distance between the time of a new version and reference time.
const MaxClockOffset = 2 * time.Second

// Machine implements register.Machine for object and part keys. The zero Machine is ready, and it
// is safe for concurrent use. Its only state is a cache of decoded bucket configurations.
type Machine struct {
	// ProjectClusterTime, unless it is nil, is the catalog.Source.ProjectedClusterTime of the node.
	ProjectClusterTime func() time.Time
	// HadVersioning, unless it is nil, reports whether a catalog of the node has had versioning enabled for a bucket.
	HadVersioning  func(catalog.BucketID) bool
	configurations ConfigurationCache
}

// update is the application of one command.
type update struct {
	input register.Input
	// projectedTime is at least input.ClusterTime, and keeps running while that does not.
	projectedTime time.Time
	command       Command
	bucket        *catalog.Bucket
	configuration *Configuration
	value         Value
	result        Result
	retired       []blob.ID
	// retiresUnlisted is register.Outcome.RetiresUnlisted.
	retiresUnlisted bool
	// freesSpace is register.Outcome.FreesSpace.
	freesSpace bool
	// releasesLock means that an edit ends a legal hold or removes a retention.
	releasesLock bool
	// affected holds the removed or edited versions, if the bucket has notification rules.
	affected       []event.Version
	hasAddedMarker bool
	// absentVersions holds the versions that a client deletes by ID and that the key lacks, if the bucket is replicated.
	absentVersions []event.Version
}

// permission states who may issue an operation, and in which bucket states.
type permission uint8

const (
	// permitClient is a request of an S3 client to an active bucket.
	permitClient permission = iota
	// permitPaging is permitClient, or a node in any bucket state.
	permitPaging
	// permitNode is a node. The operation checks the bucket state itself.
	permitNode
)

// Apply implements register.Machine. A refusal with an S3 error is a result that changes nothing.
func (m *Machine) Apply(input register.Input) (register.Outcome, error) {
	u := &update{input: input, projectedTime: input.ClusterTime}
	if m.ProjectClusterTime != nil {
		u.projectedTime = m.ProjectClusterTime()
	}
	if err := Decode(input.Command, &u.command); err != nil {
		return register.Outcome{}, rpc.Errorf(rpc.CodeInvalid, "command for key=%v: %v", input.Key, err)
	}
	operation, keyKind, permission := u.command.selectOperation()
	if operation == nil || input.Key.Kind() != keyKind {
		return register.Outcome{}, rpc.Errorf(rpc.CodeInvalid, "command for key=%v is malformed, or is for another kind of key", input.Key)
	}
	isNode := input.Caller == rpc.RoleNode
	if !isNode && (permission == permitNode || input.Caller != rpc.RoleGateway) {
		return register.Outcome{}, rpc.Errorf(rpc.CodeForbidden, "role=%v may not issue this command for key=%v", input.Caller, input.Key)
	}
	u.bucket = input.Map.FindBucket(input.Key.Bucket())
	if u.bucket == nil {
		return register.Outcome{}, rpc.Errorf(rpc.CodeInvalid, "bucket_id=%d does not exist", input.Key.Bucket())
	}
	next, err := m.runOperation(u, operation, permission == permitClient || !isNode)
	if err == nil && next != nil {
		err = u.attachOutbox(next)
	}
	if refusal, found := errors.AsType[*Error](err); found {
		return register.Outcome{Result: Encode(&Result{Refusal: refusal})}, nil
	} else if err != nil {
		return register.Outcome{}, err
	}
	return register.Outcome{
		Next: next, Result: Encode(&u.result), Retired: u.retired, RetiresUnlisted: u.retiresUnlisted, FreesSpace: u.freesSpace,
		NeedsIndexSpace: u.needsIndexSpace(),
		KeepsHistory:    u.configuration.Versioning != Unversioned, IsConditional: u.command.HasClientConditions(),
	}, nil
}

// needsIndexSpace is false only for deletions and for the steps on which they may depend, whose number is bounded.
func (u *update) needsIndexSpace() bool {
	return !u.freesSpace && !u.releasesLock && u.command.Repage == nil && u.command.RepageUploads == nil
}

func (m *Machine) runOperation(u *update, operation operation, requiresActiveBucket bool) (*register.State, error) {
	if requiresActiveBucket {
		if err := CheckBucketActive(u.bucket); err != nil {
			return nil, err
		}
	}
	var err error
	if u.configuration, err = m.configurations.GetConfiguration(u.bucket); err != nil {
		return nil, err
	}
	// A running node adopts a restored catalog before it has reported its evidence.
	if u.configuration.Versioning == Unversioned && u.bucket.Unconfirmed != nil && m.HadVersioning != nil && m.HadVersioning(u.bucket.ID) {
		u.configuration = new(*u.configuration)
		u.configuration.Versioning = VersioningEnabled
	}
	return operation(u)
}

// operation returns the next state. After an error, the update is discarded.
type operation func(u *update) (*register.State, error)

// selectOperation returns a nil operation unless c has exactly one, and that is well formed.
func (c *Command) selectOperation() (selected operation, keyKind catalog.KeyKind, required permission) {
	count := 0
	consider := func(isPresent bool, candidate operation, candidateKind catalog.KeyKind, candidatePermission permission) {
		if isPresent {
			selected, keyKind, required = candidate, candidateKind, candidatePermission
			count++
		}
	}
	consider(c.Put != nil, applyPut, catalog.KindObject, permitClient)
	consider(c.Restore != nil, applyRestore, catalog.KindObject, permitNode)
	consider(c.DropLost != nil, applyDropLost, catalog.KindObject, permitNode)
	consider(c.Delete != nil, applyDelete, catalog.KindObject, permitClient)
	consider(len(c.DeletePaged) > 0, applyDeletePaged, catalog.KindObject, permitClient)
	consider(c.Edit != nil, applyEdit, catalog.KindObject, permitClient)
	consider(c.CreateUpload != nil, applyCreateUpload, catalog.KindObject, permitClient)
	consider(c.AbortUpload != nil, applyAbortUpload, catalog.KindObject, permitClient)
	consider(c.PutPart != nil, (*update).putPart, catalog.KindPart, permitClient)
	consider(c.CountPart != nil, applyCountPart, catalog.KindObject, permitClient)
	consider(c.Repage != nil, applyRepage, catalog.KindObject, permitPaging)
	consider(c.RepageUploads != nil, applyRepageUploads, catalog.KindObject, permitPaging)
	consider(c.RepageTrash != nil, applyRepageTrash, catalog.KindObject, permitNode)
	consider(c.Remove != nil && c.Remove.Kind != ClearPart && c.Remove.Kind != ReleaseAnchor, applyRemove, catalog.KindObject, permitNode)
	consider(c.Remove != nil && c.Remove.Kind == ClearPart, (*update).clearPart, catalog.KindPart, permitNode)
	consider(c.PutAnchor != nil, (*update).putAnchor, catalog.KindAnchor, permitClient)
	consider(c.Remove != nil && c.Remove.Kind == ReleaseAnchor, (*update).releaseAnchor, catalog.KindAnchor, permitNode)
	consider(c.Acknowledge != nil, applyAcknowledge, catalog.KindObject, permitNode)
	if count != 1 ||
		c.Put != nil && !c.Put.Version.Checksum.Algorithm.IsValid() ||
		c.PutPart != nil && !c.PutPart.Checksum.Algorithm.IsValid() ||
		c.CountPart != nil && (c.CountPart.Size < 0 || c.CountPart.Size > MaxPutSize) ||
		c.CreateUpload != nil && !c.CreateUpload.ChecksumAlgorithm.SupportsType(c.CreateUpload.ChecksumType) {
		selected = nil
	}
	return selected, keyKind, required
}

var (
	applyPut           = modifyObject((*update).putVersion)
	applyDelete        = modifyObject((*update).deleteVersion)
	applyDeletePaged   = modifyObject((*update).deletePagedVersions)
	applyEdit          = modifyObject((*update).editVersion)
	applyCreateUpload  = modifyObject((*update).createUpload)
	applyAbortUpload   = modifyObject((*update).abortUpload)
	applyCountPart     = modifyObject((*update).countPart)
	applyRepage        = modifyObject((*update).movePagedVersions)
	applyRepageUploads = modifyObject((*update).movePagedUploads)
	applyRepageTrash   = modifyObject((*update).movePagedTrash)
	applyRemove        = modifyObject((*update).executeRemoval)
	applyDropLost      = modifyObject((*update).dropLostPages)
	applyAcknowledge   = modifyObject((*update).acknowledgeVersions)
	applyRestore       = modifyObject((*update).restoreVersions)
)

// modifyObject returns the operation that runs modify on update.value.
func modifyObject(modify func(u *update) error) operation {
	return func(u *update) (*register.State, error) {
		if err := u.value.DecodeRecord(&register.Record{State: u.input.Current, WrittenAt: u.input.WrittenAt}); err != nil {
			return nil, err
		}
		if inferred := u.value.InferVersioning(u.configuration); inferred != u.configuration.Versioning {
			u.configuration = new(*u.configuration)
			u.configuration.Versioning = inferred
		}
		canSpillUploads := u.value.CanSpillUploads()
		u.value.DropVoidMark(u.configuration.Link)
		if err := cmp.Or(u.checkSiteRole(), u.checkResolution()); err != nil {
			return nil, err
		}
		if err := modify(u); err != nil {
			return nil, err
		}
		u.recordClusterTimeAge()
		u.recordMarkerOrigin()
		if !u.bucket.KeepsImportMarks() {
			u.value.closeImportMark()
		}
		switch next := u.value.EncodeState(); {
		case len(next.Value) <= register.MaxValueSize:
			return next, nil
		case len(u.value.Versions) > KeptVersionCount+2 || canSpillUploads:
			// The record can spill even without a version that this command has added.
			return nil, &Error{Code: CodeNeedsSpill}
		default:
			return nil, NewError(CodeInvalidRequest, "the metadata of the key would have size=%d, above the limit of %d bytes",
				len(next.Value), register.MaxValueSize)
		}
	}
}

func CheckBucketActive(bucket *catalog.Bucket) error {
	switch bucket.State {
	case catalog.BucketActive:
		return nil
	case catalog.BucketDeleting:
		// The bucket becomes active again if it is not empty, so the client should retry.
		return NewError(CodeSlowDown, "bucket=%q is being deleted", bucket.Name)
	default:
		return NewError(CodeNoSuchBucket, "bucket=%q does not exist", bucket.Name)
	}
}

// issueTimestamp returns the issuer's clock, clamped around reference time and above every earlier
// timestamp of the key. It is not below projected cluster time, because a node without controllers cannot learn
// that their clocks were behind.
func (u *update) issueTimestamp() int64 {
	reference, offset := u.input.ReferenceTime.UnixMicro(), MaxClockOffset.Microseconds()
	clamped := max(min(u.command.LocalTime, reference+offset), reference-offset)
	u.value.LastTimestamp = max(clamped, u.projectedTime.UnixMicro(), u.value.LastTimestamp+1)
	if link := u.configuration.Link; link != nil && u.value.LastTimestamp%2 != link.TimestampParity {
		u.value.LastTimestamp++
	}
	u.result.Timestamp = u.value.LastTimestamp
	return u.value.LastTimestamp
}

func (u *update) retireBlob(ref blob.Ref) {
	if ref.Size > 0 {
		u.retired = append(u.retired, ref.ID)
	}
}
