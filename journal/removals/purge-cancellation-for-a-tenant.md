# `purge cancel --tenant` left the orders of single buckets running

A model tester found this on the unchanged binary of 98c747e1. The command said that the tenant is already active, and the buckets were purged.

## Cause

The refusal looked only at the tenant.

## Fix

From cluster version 5, the command is refused only if no bucket of the tenant is purging either.

## Cost

None.

## Test

`TestCancellationForATenantEndsTheOrdersOfItsBuckets`.
