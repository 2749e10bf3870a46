# Checking XML against a shape

## Problem

The parser built a tree of any document, and afterwards refused the elements that no accessor had used. That catches unknown and repeated
elements, but not stray text, attributes, or empty and missing elements. `<Filter>logs/</Filter>` expired a whole bucket. Also, 8 MiB of
`a=""` in one tag took 230 MB, because `encoding/xml` builds all attributes before it returns the tag.

## Options

| Option | Result |
|---|---|
| Add checks to each operation | Rejected: 13 documents, and the default stays permissive. |
| `xml.Unmarshal` into structures | Rejected: it ignores unknown elements and keeps the last of repeated ones. |
| A tokenizer of our own | Rejected: entities, CDATA and encodings are already right in `encoding/xml`. |
| A table of shapes, checked while parsing, and a byte limit for each token | Chosen. |

The shape bounds depth and element count, so the separate limits are gone. Eight hostile documents of 8 MiB are each refused within 1 MiB of
allocations. A list of 10,000 minimal parts, 559 KB, retains less than five times its size.

Stored CORS documents are the client's own XML. Reading them with the strict parser would have failed every request to a bucket whose
document had stray text, so they are decoded leniently and only a PUT checks the shape.

## aws-chunked without a streaming mode

With `UNSIGNED-PAYLOAD` the header is refused. With a payload hash, ceph/s3-tests sends it with a plain body and expects 200, so the
gateway refuses only a body that starts with a chunk header.
