# A byte order mark became part of a secret key

A model tester found this on the unchanged binary of 98c747e1. `key create --secret-file` stored a mark, a trailing space or UTF-16 as the secret, and
the ID could never be created again. A recovery key, a CA file and a policy with a mark were refused without naming it.

## Cause

Each reader of a file handled marks itself, or not at all.

## Fix

`textfile.Read` decodes by the mark, and serves the secret files, key files and CA files. A secret key is trimmed, and refused if it has an invisible
character. A policy is stored and returned as it is, so it is refused with the name of the mark.

## Cost

A secret that really begins or ends with a space cannot be given.

## Test

`TestByteOrderMarkSelectsTheEncoding` and `checkKeyFiles` in `TestBinary/administration`.
