# The revocation of a root key did not name the keys that it had created

A model found this by reading the code of 98c747e1. The holder of a leaked root key kept its access through such keys. The runbook for a stolen host
also omitted the master key and the credentials of targets, imports and links.

## Cause

The command printed only the revoked key.

## Fix

It lists the tenant's keys that a root key has created, which their IDs show. The catalog does not say which root key that was, so they are not
revoked with it. The runbook names each secret of a host.

## Cost

None.

## Test

`checkKeyFiles` in `TestBinary/administration`.
