package importer

import (
	"cmp"
	"slices"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
)

// The policy actions that a KeyChanges can need.
const (
	replicateObjectAction = "ReplicateObject"
	replicateDeleteAction = "ReplicateDelete"
	replicateTagsAction   = "ReplicateTags"
)

// ActionCheck returns an error unless the signer of a message may perform action on the key name.
type ActionCheck func(name, action string) error

// dropDeniedVersions removes from c the delete markers and the edits that check refuses, so that they delay no version. It covers all of c
// but c.Deleted. The message does not show which of its versions are new. isPermitted is false if nothing of c may apply.
func (c *KeyChanges) dropDeniedVersions(check ActionCheck) (isPermitted bool, refusal error) {
	isMarker := func(version object.SourceVersion) bool { return version.IsDeleteMarker }
	if slices.ContainsFunc(c.Versions, func(version object.SourceVersion) bool { return !isMarker(version) }) {
		if err := check(c.Name, replicateObjectAction); err != nil {
			return false, err
		}
	}
	if slices.ContainsFunc(c.Versions, isMarker) {
		refusal = check(c.Name, replicateDeleteAction)
		if refusal != nil {
			c.Versions = slices.DeleteFunc(c.Versions, isMarker)
		}
	}
	if len(c.Edited)+len(c.PendingEdits) > 0 {
		if err := check(c.Name, replicateTagsAction); err != nil {
			refusal, c.Edited, c.PendingEdits = cmp.Or(refusal, err), nil, nil
		}
	}
	return refusal == nil || len(c.Versions) > 0, refusal
}

// ApplyPermittedChanges passes message to apply without the changes that check refuses. The reply names those as failed,
// so that the Sender defers them. Only a replica takes a part of a history, because a primary would revive what an omitted marker hides.
func ApplyPermittedChanges(message []byte, isReplica bool, check ActionCheck, apply func(message []byte) ([]byte, error)) ([]byte, error) {
	var changes Changes
	_, err := changes.UnmarshalMsg(message)
	if err != nil {
		return nil, machine.NewError(object.CodeInvalidRequest, "decode the message of the other site: %v", err)
	}
	var refused batchReply
	var permitted []KeyChanges
	var originalIndexes []int
	var refusal error
	for index, key := range changes.Keys {
		isPermitted, versionErr := key.dropDeniedVersions(check)
		err := versionErr
		if err == nil && len(key.Deleted) > 0 {
			err = check(key.Name, replicateDeleteAction)
		}
		if err != nil {
			refused.Report.addReport(makeFindingReport(classifyFailure(err), key.Name, "", err))
			for _, deletion := range key.Deleted {
				refused.FailedDeletions = append(refused.FailedDeletions, change{key.Name, string(deletion.ID)})
			}
			refusal, key.Deleted = err, nil
		}
		if versionErr != nil {
			refused.IncompleteKeys = append(refused.IncompleteKeys, index)
		}
		if isPermitted && (isReplica || versionErr == nil) {
			permitted, originalIndexes = append(permitted, key), append(originalIndexes, index)
		}
	}
	if refusal == nil {
		return apply(message)
	}
	changes.Keys = permitted
	if message, err = changes.MarshalMsg(nil); err != nil {
		return nil, err
	}
	encoded, err := apply(message)
	if err != nil {
		return nil, err
	}
	return addRefusals(encoded, &refused, originalIndexes)
}

// addRefusals turns the encoded reply to a part of a message into that to the whole. originalIndexes maps the keys of the part.
func addRefusals(encoded []byte, refused *batchReply, originalIndexes []int) ([]byte, error) {
	var reply batchReply
	if _, err := reply.UnmarshalMsg(encoded); err != nil {
		return nil, err
	}
	for position, index := range reply.IncompleteKeys {
		reply.IncompleteKeys[position] = originalIndexes[index]
	}
	reply.IncompleteKeys = append(reply.IncompleteKeys, refused.IncompleteKeys...)
	reply.FailedDeletions = append(reply.FailedDeletions, refused.FailedDeletions...)
	reply.Report.addReport(refused.Report)
	return reply.MarshalMsg(nil)
}
