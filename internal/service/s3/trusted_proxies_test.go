package s3

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/sigv4"
)

func TestForwardedHeaders(t *testing.T) {
	trustedProxies := addressRanges{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("fe80::/64")}
	// headers holds the suffixes of X-Forwarded-* with their values. expected holds RemoteAddress and IsSecure, or an error code.
	for _, testCase := range []struct {
		peer              string
		hasTLS            bool
		headers, expected string
	}{
		{"192.0.2.1:9", false, "for=10.0.0.2;proto=https", "192.0.2.1:9 false"},
		{"192.0.2.1:9", true, "for=unknown;proto=http", "192.0.2.1:9 true"},
		{"10.0.0.1:9", true, "", "10.0.0.1:9 true"},
		{"10.0.0.1:9", false, "for=192.0.2.1;proto=HTTPS", "192.0.2.1 true"},
		{"10.0.0.1:9", true, "for=192.0.2.1:80;proto=http", "192.0.2.1 false"},
		{"10.0.0.1:9", false, "for=invalid, 192.0.2.9, 192.0.2.1, 10.0.0.2;proto=http, https", "192.0.2.1 false"},
		{"10.0.0.1:9", false, "for=192.0.2.9;for=::ffff:192.0.2.1;proto=https;proto=http", "192.0.2.1 false"},
		{"10.0.0.1:9", false, "for=10.0.0.3,10.0.0.2", "10.0.0.3 false"},
		{"[fe80::1%eth0]:9", false, "for=[2001:db8::1]:80", "2001:db8::1 false"},
		{"10.0.0.1:9", false, "for=192.0.2.1, unknown", "InvalidArgument"},
		{"10.0.0.1:9", false, "for=", "InvalidArgument"},
	} {
		r := request{exchange: &http1.Exchange{RemoteAddress: testCase.peer, IsSecure: testCase.hasTLS}}
		for header := range strings.SplitSeq(testCase.headers, ";") {
			suffix, value, _ := strings.Cut(header, "=")
			r.Headers = append(r.Headers, sigv4.Field{Name: "x-forwarded-" + suffix, Value: value})
		}
		err := r.applyForwardedHeaders(trustedProxies)
		actual := fmt.Sprintf("%s %t", r.exchange.RemoteAddress, r.exchange.IsSecure)
		if err != nil {
			actual = string(convertError(err).Code)
		}
		checkEqual(t, fmt.Sprintf("result for peer=%s headers=%q", testCase.peer, testCase.headers), actual, testCase.expected)
	}
}

func TestOnlyTrustedPeerNamesItsProxiedClient(t *testing.T) {
	trustedProxies := addressRanges{netip.MustParsePrefix("10.0.0.0/8")}
	// expected holds RemoteAddress, IsSecure and whether the address is unknown.
	for _, testCase := range []struct {
		peer     string
		headers  sigv4.Fields
		expected string
	}{
		{"10.0.0.1:9", nil, "192.0.2.1:80 true false"},
		{"10.0.0.1:9", sigv4.Fields{{Name: forwardedForHeader, Value: "192.0.2.9"}}, "192.0.2.1:80 true true"},
		{"192.0.2.2:9", nil, "192.0.2.2:9 false true"},
	} {
		client := &http1.ProxiedClient{Address: "192.0.2.1:80", IsSecure: new(true)}
		r := request{exchange: &http1.Exchange{RemoteAddress: testCase.peer, ProxiedClient: client}}
		r.Headers = testCase.headers
		checkEqual(t, "error", r.applyForwardedHeaders(trustedProxies), nil)
		actual := fmt.Sprintf("%s %t %t", r.exchange.RemoteAddress, r.exchange.IsSecure, r.isAddressUnknown(trustedProxies))
		checkEqual(t, fmt.Sprintf("result for peer=%s headers=%v", testCase.peer, testCase.headers), actual, testCase.expected)
	}
}

func testTrustedProxies(f *fixture) {
	forwarded := []string{forwardedForHeader + ": 192.0.2.1", forwardedProtoHeader + ": https"}
	withCustomerKey := slices.Concat(forwarded, targetKeyHeaders.formatKey(strings.Repeat("a", 32)))
	f.putPolicy(`"Effect":"Deny","Action":"s3:PutObject","Resource":"BUCKET/secure","Condition":{"Bool":{"aws:SecureTransport":false}}`,
		`"Effect":"Deny","Action":"s3:PutObject","Resource":"BUCKET/address","Condition":{"NotIpAddress":{"aws:SourceIp":"192.0.2.1/32"}}`)
	f.send("PUT", "/secure", "", forwarded...).expect(denied)
	f.send("PUT", "/address", "", forwarded...).expect(denied)
	f.send("PUT", "/encrypted", "content", withCustomerKey...).expect("400 InvalidArgument", "HTTPS")

	f.dependencies.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	checkLine := f.startServerWithAccessLog()
	f.send("PUT", "/secure", "", forwarded...).expect("200")
	checkLine(f.send("PUT", "/address", "", forwarded...).expect("200"), `"remote_address":"192.0.2.1","proxy_address":"127.0.0.1:`)
	f.send("PUT", "/encrypted", "content", withCustomerKey...).expect("200")
	// A proxy reuses its connection for other clients.
	f.send("PUT", "/secure", "").expect(denied)
	f.send("PUT", "/address", "").expect(denied)
}

func testUnknownAddress(f *fixture) {
	other := f.withNewTenant("other")
	f.putPolicy(`"Effect":"Deny","Action":"s3:PutObject","Resource":"BUCKET/denied","Condition":{"IpAddress":{"aws:SourceIp":"192.0.2.1/32"}}`,
		`"Effect":"Allow","Action":"s3:PutObject","Resource":"BUCKET/allowed","Condition":{"IpAddress":{"aws:SourceIp":"127.0.0.0/8"}}`)
	f.send("PUT", "/denied", "").expect("200")
	other.send("PUT", "/allowed", "").expect("200")
	for _, header := range []string{forwardedForHeader + ": 127.0.0.1", "forwarded: for=127.0.0.1", "x-real-ip: 127.0.0.1"} {
		f.send("PUT", "/denied", "", header).expect(denied)
		other.send("PUT", "/allowed", "", header).expect(denied)
		f.send("PUT", "/unconditional", "", header).expect("200")
	}
	f.dependencies.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	f.startServer(ServerOptions{})
	f.send("PUT", "/denied", "", forwardedForHeader+": 192.0.2.2, 127.0.0.1").expect("200")
	f.send("PUT", "/denied", "", forwardedForHeader+": 192.0.2.2, 192.0.2.1, 192.0.2.2").expect(denied)
}
