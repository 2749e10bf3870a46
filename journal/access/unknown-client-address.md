# Address conditions failed open behind an unlisted proxy

A model found this by reading the code of 98c747e1. A `Deny` for a client's address never applied, and an `Allow` for the proxy's network applied to
everyone.

## Cause

The forwarded address of an untrusted peer was ignored, and the peer counted as the client.

## Fix

If a host outside `trusted_proxies` has sent a forwarded address, the client's address is unknown: every `Deny` with an address condition applies, and
no such `Allow`. That includes an untrusted host in front of a trusted proxy. A balancer that adds no header cannot be told from a client.

## Cost

This changes the promise that such headers are ignored. A client behind an outbound proxy that adds one is refused by policies with address
conditions.

## Test

`TestGateway/unknown-address`.
