package object

import (
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

// VersionAuthorizer is a register.Authorizer whose decision may depend on the tags and the ACL of the
// version that a request reads, copies or edits. A read returns only the version that was
// authorized, and an edit commits only while its tags and ACL are unchanged.
type VersionAuthorizer interface {
	// NeedsVersion reports whether AuthorizeVersion must be called.
	NeedsVersion() bool
	// AuthorizeVersion gets nil if the version is absent or is a delete marker.
	AuthorizeVersion(attributes *Attributes) error
}

// UploadAuthorizer is a register.Authorizer whose decisions on parts and on CompleteUpload depend on the attributes of the upload.
type UploadAuthorizer interface {
	// AuthorizeUpload precedes the commit.
	AuthorizeUpload(attributes *Attributes) error
	// AuthorizePart precedes the transfer of a part, and the answer to a repeated completion.
	AuthorizePart(attributes *Attributes) error
}

// findVersionAuthorizer returns nil unless the decision of authorizer depends on the version.
func findVersionAuthorizer(authorizer register.Authorizer) VersionAuthorizer {
	if dependent, found := authorizer.(VersionAuthorizer); found && dependent.NeedsVersion() {
		return dependent
	}
	return nil
}

// Cancelable is a register.Authorizer of a request that its client can abandon. The client may then have sent later
// requests, which a commit would undo.
type Cancelable interface {
	// CheckCanceled returns the error that ends an abandoned request. It is safe for concurrent use.
	CheckCanceled() error
}

// Expirable is a Cancelable whose refusal can be anticipated, so that the timeouts of the steps before a commit do not add up.
type Expirable interface {
	// CheckExpired returns an error if CheckCanceled would. It may precede the body of the request.
	CheckExpired() error
}

// checkExpired precedes each step of a write that waits for nodes.
func (h *objectRequest) checkExpired() error {
	if expirable, found := h.getRequestAuthorizer().(Expirable); found {
		return expirable.CheckExpired()
	}
	return nil
}

// getRequestAuthorizer returns the Authorizer that represents the client's request.
func (h *objectRequest) getRequestAuthorizer() register.Authorizer {
	if joint, isJoint := h.authorizer.(jointAuthorizer); isJoint {
		return joint[0].Input.Authorizer
	}
	return h.authorizer
}

// guardAgainstAbandonment keeps change, which holds command, from undoing what a client has written after it abandoned the request.
func (h *objectRequest) guardAgainstAbandonment(change *register.Change, command *machine.Command) {
	authorizer := h.getRequestAuthorizer()
	if cancelable, found := authorizer.(Cancelable); found {
		change.CheckCanceled = cancelable.CheckCanceled
	}
	// No later write creates the version that a deletion selects by its timestamp.
	deletesLatest := command.Delete != nil && command.Delete.Selector.Timestamp == 0
	change.MayUndoWrites = command.Put != nil || command.PutPart != nil || command.Edit != nil || deletesLatest
	change.ReplacesValue = command.Put != nil || deletesLatest
	// With versioning, an overtaken write would become current once the version above it is deleted.
	change.IsOverwrite = isOverwrite(command) && h.configuration.Versioning == Unversioned
	// Paging and the bookkeeping of uploads change no version, so their order does not matter.
	if change.MayUndoWrites || command.Delete != nil || len(command.DeletePaged) > 0 {
		change.Request, _ = authorizer.(register.TimedRequest)
	}
}

// isOverwrite reports whether command replaces the current version, whatever that is.
func isOverwrite(command *machine.Command) bool {
	if put := command.Put; put != nil {
		return put.Conditions == WriteConditions{} && put.Source == nil && put.Reserved == nil && put.Import == nil
	}
	deletion := command.Delete
	return deletion != nil && deletion.Selector == machine.Selector{} && deletion.Conditions == machine.DeleteConditions{}
}

// AppendOnlyAuthorizer is a register.Authorizer whose requester may be limited to adding data.
type AppendOnlyAuthorizer interface {
	// IsAppendOnly reports whether a part must neither replace another nor belong to a key with a current object.
	IsAppendOnly() bool
}

func (h *objectRequest) isAppendOnly() bool {
	authorizer, found := h.authorizer.(AppendOnlyAuthorizer)
	return found && authorizer.IsAppendOnly()
}

// checkAppendedPart refuses a part with which the upload of another requester would overwrite an object.
func (h *objectRequest) checkAppendedPart() error {
	if !h.isAppendOnly() {
		return nil
	}
	value, err := h.readValue()
	if current := value.FindCurrent(); err == nil && current != nil && !current.IsDeleteMarker {
		return machine.NewError(CodeAccessDenied, "the access key is append-only, and the object exists")
	}
	return err
}

// precheckKeptPart anticipates the Machine's checkKeptPart, so that a refused part adds no usage.
func (h *objectRequest) precheckKeptPart(m *mutation) error {
	if !m.command.KeepsPart {
		return nil
	}
	read, err := h.records.Read(m.key, register.ReadOptions{Authorizer: h.authorizer})
	if err != nil || read.Record == nil {
		return convertError(err, CodeSlowDown)
	}
	return m.command.CheckKeptPart(&read.Record.State)
}
