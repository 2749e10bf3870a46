package object

import "ringstore/internal/replication/register"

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
	if current := value.findCurrent(); err == nil && current != nil && !current.IsDeleteMarker {
		return newError(CodeAccessDenied, "the access key is append-only, and the object exists")
	}
	return err
}

// checkKeptPart lets a command with KeepsPart repeat the part in state, but not change it.
func (c *command) checkKeptPart(state *register.State) error {
	if !c.KeepsPart || state.IsTombstone {
		return nil
	}
	var current part
	if err := decode(state.Value, &current); err != nil {
		return err
	}
	if current.MD5 != c.PutPart.MD5 {
		return newError(CodeAccessDenied, "the access key is append-only, and part_number=%d exists", current.Number)
	}
	return nil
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
	return m.command.checkKeptPart(&read.Record.State)
}
