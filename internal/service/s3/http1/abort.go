package http1

// Abort closes the connection, so that a Read or Write in progress fails. Another goroutine may call it until the handler returns.
func (e *Exchange) Abort() {
	// Closing fails only for a socket that is already closed.
	_ = e.connection.socket.Close()
}
