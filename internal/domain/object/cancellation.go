package object

// Cancelable is a register.Authorizer of a request that its client can abandon. The client may then have sent later
// requests, which a commit would undo.
type Cancelable interface {
	// CheckCanceled returns the error that ends an abandoned request. It is safe for concurrent use.
	CheckCanceled() error
}

// findCancellationCheck returns the register.Change.CheckCanceled of the request.
func (h *objectRequest) findCancellationCheck() func() error {
	if cancelable, found := h.authorizer.(Cancelable); found {
		return cancelable.CheckCanceled
	}
	return nil
}
