# Refusing what is not implemented

## Problem

A server that ignores an unknown header or sub-resource stores plaintext for an encryption request, or treats `PUT ?restore` as an overwrite.

## Options

A list of known unsupported names fails open for each name that Amazon adds. An allowlist for each operation (`routes.go`) fails closed. The
allowlist was chosen. The XML parser does the same by marking the elements that a handler has read, and the policy parser refuses unknown
and repeated members.

The AWS CLI's current API model has 17 request headers on our operations, apart from encryption, that the front end did not know. Among them are
three for Object Lock event holds, and `x-amz-write-offset-bytes`: ignoring that one would turn an append into an overwrite.

## Cost and wrong guesses

- Passing 562 cases of ceph/s3-tests was taken as evidence that the clients work. `aws s3 sync` between two prefixes still failed, because the CLI sends
  `x-amz-object-annotation-directive` by default. A new default header in a client gets 501 until it is listed, so real clients must be run too.
- The redirect after a POST upload appends `bucket`, `key` and `etag` to its target, which may be an object in the store. GET now allows them.
- `x-amz-copy-source` was decoded as a path. s5cmd encodes a space as `+`, so its copies of such keys got `NoSuchKey`.
- One case of the suite sends `x-amz-foo` and fails.
