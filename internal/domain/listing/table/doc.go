// Package table defines the sorted contents of a listing shard: the order of names, the formats of entries and blocks,
// and the memtable. It performs no I/O.
package table
