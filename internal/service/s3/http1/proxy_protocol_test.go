package http1

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/pires/go-proxyproto"
	"github.com/pires/go-proxyproto/tlvparse"

	"ringstore/internal/testing/testutil"
)

// prefixedConnection sends prefix in one packet with its first write.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Write(data []byte) (int, error) {
	_, err := c.Conn.Write(append(c.prefix, data...))
	c.prefix = nil
	return len(data), err
}

func TestProxyProtocolNamesTheClientOfEachRequest(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	defer template.Close()
	clientConfig := template.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "127.0.0.1"
	source := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 80}
	binaryHeader := proxyproto.HeaderProxyFromAddrs(2, source, source)
	ssl := tlvparse.PP2SSL{Client: tlvparse.PP2_BITFIELD_CLIENT_SSL, TLV: []proxyproto.TLV{
		{Type: proxyproto.PP2_SUBTYPE_SSL_VERSION, Value: []byte("TLSv1.3")},
	}}
	testutil.RequireNoError(t, binaryHeader.SetTLVs([]proxyproto.TLV{testutil.MustSucceed(ssl.Marshal())}))
	for _, serverConfig := range []*tls.Config{nil, template.TLS} {
		dial, startServing := prepareServer(t, &Server{TLSConfig: serverConfig, Handle: func(e *Exchange) {
			client := cmp.Or(e.ProxiedClient, &ProxiedClient{Address: "none"})
			sendText(e, 200, fmt.Sprint(client.Address, " ", *cmp.Or(client.IsSecure, new(false))))
		}})
		startServing()
		for header, expected := range map[string]string{
			"": "200 none false", "PROXY TCP4 192.0.2.1 192.0.2.2 80 80\r\n": "200 192.0.2.1:80 false",
			string(testutil.MustSucceed(binaryHeader.Format())): "200 192.0.2.1:80 true",
		} {
			var client net.Conn = &prefixedConnection{dial(), []byte(header)}
			if serverConfig != nil {
				client = tls.Client(client, clientConfig)
			}
			reader := bufio.NewReader(client)
			for range 2 {
				testutil.MustSucceed(io.WriteString(client, putHead+"\r\n"))
				if response := readResponse(t, reader); response != expected {
					t.Errorf("has_tls=%t header=%q response=%q, expected %q", serverConfig != nil, header, response, expected)
				}
			}
		}
	}
}

func TestMalformedProxyHeaderEndsTheConnection(t *testing.T) {
	dial, startServing := prepareServer(t, &Server{})
	startServing()
	client := dial()
	testutil.MustSucceed(io.WriteString(client, "PROXY TCP4 unknown\r\n"+putHead+"\r\n"))
	if response, err := io.ReadAll(client); len(response) > 0 || err != nil {
		t.Errorf("response=%q error=%v, expected neither", response, err)
	}
}
