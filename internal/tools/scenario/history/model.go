package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

type operationKind string

const (
	kindPut           operationKind = "put"
	kindMultipart     operationKind = "multipart"
	kindCopy          operationKind = "copy"
	kindDelete        operationKind = "delete"
	kindDeleteVersion operationKind = "delete-version"
	kindPutTag        operationKind = "put-tag"
	kindGet           operationKind = "get"
	kindGetVersion    operationKind = "get-version"
	kindGetTag        operationKind = "get-tag"
	// kindCopySource is the read that a successful copy has made of its source.
	kindCopySource operationKind = "copy-source"
)

func (k operationKind) createsObject() bool {
	return k == kindPut || k == kindMultipart || k == kindCopy
}

func (k operationKind) isWrite() bool {
	return k.createsObject() || k == kindDelete || k == kindDeleteVersion || k == kindPutTag
}

type outcome string

const (
	outcomeOK              outcome = "ok"
	outcomeNotFound        outcome = "not-found"
	outcomeConditionFailed outcome = "condition-failed"
	// outcomeRefused means that the request must never take effect.
	outcomeRefused outcome = "refused"
	// outcomeUnknown means that the request may take effect once, at any later time.
	outcomeUnknown outcome = "unknown"
	// outcomeUnexpected is any other 4xx. Every request is valid, and names an acknowledged bucket, upload or part.
	outcomeUnexpected outcome = "unexpected"
)

// operation is one request and its reply. The ID of a write also identifies the version or tag that it creates.
type operation struct {
	ID       int64         `json:"id"`
	Kind     operationKind `json:"kind"`
	Gateway  int           `json:"gateway"`
	CalledAt time.Duration `json:"called_at_ns"`
	// TargetID is the write whose version the request names or, for a new object, whose ETag is in If-Match.
	TargetID int64 `json:"target_id,omitempty"`
	IfAbsent bool  `json:"if_absent,omitempty"`

	ReturnedAt time.Duration `json:"returned_at_ns"`
	Outcome    outcome       `json:"outcome"`
	// ObservedID is the write that a read has returned.
	ObservedID int64 `json:"observed_id,omitempty"`
	// Digest is the MD5 of the bytes that were sent, copied or received.
	Digest    string `json:"digest,omitempty"`
	ETag      string `json:"etag,omitempty"`
	VersionID string `json:"version_id,omitempty"`
	Error     string `json:"error,omitempty"`
}

func (o *operation) isAnswered() bool {
	return o.Outcome == outcomeOK || o.Outcome == outcomeNotFound || o.Outcome == outcomeConditionFailed
}

type modelVersion struct {
	id, tagID      int64
	digest         string
	isDeleteMarker bool
}

// modelState holds the versions of one key, oldest first. It is immutable.
type modelState []modelVersion

// findVersion returns the index of the version that o reads or edits, or -1.
func (s modelState) findVersion(o *operation) int {
	if o.Kind == kindGetVersion || o.Kind == kindDeleteVersion {
		return slices.IndexFunc(s, func(v modelVersion) bool { return v.id == o.TargetID })
	}
	if len(s) > 0 && s[len(s)-1].isDeleteMarker {
		return -1
	}
	return len(s) - 1
}

// applyOperation reports whether the reply of o is possible in s, and returns the next state.
func (s modelState) applyOperation(o *operation, isVersioned bool) (bool, modelState) {
	index := s.findVersion(o)
	hasOutcome := func(expected outcome) bool { return o.Outcome == expected || o.Outcome == outcomeUnknown }
	switch {
	case o.Kind.createsObject() && o.TargetID != 0 && index < 0:
		return hasOutcome(outcomeNotFound) || hasOutcome(outcomeConditionFailed), s
	case o.Kind.createsObject() && index >= 0 && (o.IfAbsent || o.TargetID != 0 && o.TargetID != s[index].id):
		return hasOutcome(outcomeConditionFailed), s
	case o.Kind.createsObject() || o.Kind == kindDelete:
		if !isVersioned {
			s = nil
		}
		return hasOutcome(outcomeOK), append(slices.Clip(s), modelVersion{o.ID, o.ID, o.Digest, o.Kind == kindDelete})
	case o.Kind == kindDeleteVersion:
		if index >= 0 {
			s = slices.Concat(s[:index], s[index+1:])
		}
		return hasOutcome(outcomeOK), s
	case index < 0:
		return hasOutcome(outcomeNotFound), s
	case o.Kind == kindPutTag:
		s = slices.Clone(s)
		s[index].tagID = o.ID
		return hasOutcome(outcomeOK), s
	case o.Kind == kindGetTag:
		return o.Outcome == outcomeOK && o.ObservedID == s[index].tagID, s
	case o.Kind == kindCopySource:
		// The bytes of a copy without a reply are unknown.
		return o.Outcome == outcomeOK && (s[index].digest == "" || o.Digest == s[index].digest), s
	}
	return o.Outcome == outcomeOK && o.ObservedID == s[index].id, s
}

func makeModel(isVersioned bool) porcupine.Model {
	return porcupine.Model{
		Init:  func() any { return modelState(nil) },
		Equal: func(a, b any) bool { return slices.Equal(a.(modelState), b.(modelState)) },
		Step: func(state, input, _ any) (bool, any) {
			return state.(modelState).applyOperation(input.(*operation), isVersioned)
		},
	}
}
