# A cluster that was set up without tokens stored plaintext

A model tester found this on the unchanged binary of 98c747e1. With all controller directories from `credentials controller`, every command succeeded,
and the objects and secret keys were not encrypted.

## Cause

That command copied the authority but not the master key beside it, and an initialization without any key created a cluster without encryption.

## Fix

The command copies the key. `cluster init` also makes the leader refuse if no controller has one, which covers every other way to lose the file.

## Cost

None.

## Test

`TestInitializationNeedsTheMasterKey`.
