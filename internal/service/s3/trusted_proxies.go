package s3

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
)

const forwardedForHeader, forwardedProtoHeader = "x-forwarded-for", "x-forwarded-proto"

type addressRanges []netip.Prefix

func (ranges addressRanges) containsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// applyForwardedHeaders makes RemoteAddress and IsSecure of r.exchange describe the client if the peer is in trustedProxies.
// Policy conditions, Location, the TLS requirement of SSE-C and the access log all read those two fields.
func (r *request) applyForwardedHeaders(trustedProxies addressRanges) error {
	if len(trustedProxies) == 0 {
		return nil
	}
	if e := r.exchange; e.ProxiedClient != nil && trustedProxies.containsAddress(parseIPAddress(e.RemoteAddress)) {
		e.RemoteAddress, e.IsSecure, e.ProxiedClient = e.ProxiedClient.Address, *cmp.Or(e.ProxiedClient.IsSecure, &e.IsSecure), nil
	}
	client := parseIPAddress(r.exchange.RemoteAddress)
	if !trustedProxies.containsAddress(client) {
		return nil
	}
	// Each proxy appends its peer, so the client controls every element before the last untrusted one.
	hops := r.splitListHeader(forwardedForHeader)
	for index := len(hops) - 1; index >= 0 && trustedProxies.containsAddress(client); index-- {
		client = parseIPAddress(hops[index])
		if !client.IsValid() {
			// The proxy's own address could satisfy a condition that the client's does not.
			return newArgumentError(forwardedForHeader, hops[index], "an IP address")
		}
	}
	if len(hops) > 0 {
		r.proxyAddress, r.exchange.RemoteAddress = r.exchange.RemoteAddress, client.String()
	}
	// Every element must be https, so a client gains nothing by sending one to a proxy that appends its own.
	if schemes := r.splitListHeader(forwardedProtoHeader); len(schemes) > 0 {
		r.exchange.IsSecure = !slices.ContainsFunc(schemes, func(scheme string) bool { return !strings.EqualFold(scheme, "https") })
	}
	return nil
}

// isAddressUnknown reports whether a host outside trustedProxies has forwarded the request. The address of that host is then not the
// client's, and the one that it names may be forged.
func (r *request) isAddressUnknown(trustedProxies addressRanges) bool {
	if r.proxyAddress != "" {
		hops := r.splitListHeader(forwardedForHeader)
		return slices.ContainsFunc(hops[1:], func(hop string) bool { return !trustedProxies.containsAddress(parseIPAddress(hop)) })
	}
	// applyForwardedHeaders clears the ProxiedClient of a trusted peer.
	return r.exchange.ProxiedClient != nil || r.Headers.Has(forwardedForHeader) || r.Headers.Has("forwarded") || r.Headers.Has("x-real-ip")
}

// splitListHeader returns the comma-separated elements of all headers called name, in order.
func (r *request) splitListHeader(name string) (elements []string) {
	for _, header := range r.Headers {
		if header.Name == name {
			for element := range strings.SplitSeq(header.Value, ",") {
				elements = append(elements, strings.TrimSpace(element))
			}
		}
	}
	return elements
}

// parseIPAddress parses "IP" or "IP:PORT". It returns the zero Addr for any other text.
func parseIPAddress(text string) netip.Addr {
	address, err := netip.ParseAddr(text)
	if err != nil {
		addressWithPort, _ := netip.ParseAddrPort(text)
		address = addressWithPort.Addr()
	}
	return address.Unmap().WithZone("")
}
