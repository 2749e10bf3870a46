package http1

import (
	"bufio"
	"errors"

	"github.com/pires/go-proxyproto"
	"github.com/pires/go-proxyproto/tlvparse"
)

// ProxiedClient is what a TCP proxy, which cannot add HTTP headers, states about its client.
type ProxiedClient struct {
	// Address is "IP:PORT".
	Address string
	// IsSecure is nil if the proxy has not stated whether its client uses TLS.
	IsSecure *bool
}

// openReader consumes the header of the PROXY protocol if the connection has one. That precedes the TLS handshake.
func (c *connection) openReader() error {
	c.reader = bufio.NewReaderSize(c.socket, readBufferSize)
	c.socket.limitReads(c.server.StallTimeout, false)
	header, err := proxyproto.Read(c.reader)
	if err == nil {
		c.proxiedClient, err = describeProxiedClient(header)
	}
	if err != nil && !errors.Is(err, proxyproto.ErrNoProxyProtocol) {
		return err
	}
	if c.server.TLSConfig != nil {
		// Peeking at buffered bytes cannot fail.
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		c.socket.unreadInput.addChunk(buffered, c.socket.timestamp)
		c.reader.Reset(c.stream)
	}
	return nil
}

// describeProxiedClient returns nil for a connection of the proxy itself, such as a health check.
func describeProxiedClient(header *proxyproto.Header) (client *ProxiedClient, err error) {
	source, _, isTCP := header.TCPAddrs()
	switch {
	case header.Command.IsLocal():
		return client, nil
	case !isTCP:
		return nil, errors.New("the PROXY header names no TCP client")
	}
	client = &ProxiedClient{Address: source.String()}
	values, err := header.TLVs()
	if ssl, found := tlvparse.FindSSL(values); found {
		client.IsSecure = new(ssl.ClientSSL())
	}
	return client, err
}
