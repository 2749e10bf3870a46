package s3

var errClientLeft = newError("RequestTimeout", "The client closed its side of the connection while the request was waiting.")

// checkConnection ends the wait of a request whose client has left, unless that client expects no response.
func (r *request) checkConnection() error {
	if !r.exchange.IsResponseOptional && r.exchange.IsClientClosed() {
		return errClientLeft
	}
	return nil
}
