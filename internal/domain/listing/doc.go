// Package listing is the index that lists the keys of a bucket in order.
//
// The index is derived from the records of the objects. A Feeder sends each chosen record to the
// shard that owns its name, a Server stores and scans the shards that its node coordinates, and a
// Client assembles pages. docs/listing.md describes the protocol.
package listing
