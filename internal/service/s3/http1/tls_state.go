package http1

import (
	"crypto/tls"
	"strings"
)

// DescribeTLS returns a version such as "TLSv1.3" and the IANA name of the cipher suite. Both are empty without TLS.
func (e *Exchange) DescribeTLS() (version, cipherSuite string) {
	stream, isTLS := e.connection.stream.(*tls.Conn)
	if !isTLS {
		return "", ""
	}
	state := stream.ConnectionState()
	return strings.Replace(tls.VersionName(state.Version), " ", "v", 1), tls.CipherSuiteName(state.CipherSuite)
}
