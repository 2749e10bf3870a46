// Package storage is the durable state of one device: an ordered key-value space and an ordered
// space of blobs, changed together by atomic batches.
package storage

import "ringstore/internal/base/storageerr"

// Errors of a Store, which package storageerr describes.
var (
	ErrNoSpace        = storageerr.ErrNoSpace
	ErrCompacting     = storageerr.ErrCompacting
	ErrOverloaded     = storageerr.ErrOverloaded
	ErrOffline        = storageerr.ErrOffline
	ErrBlobNotFound   = storageerr.ErrBlobNotFound
	ErrBlobUnreadable = storageerr.ErrBlobUnreadable
	ErrBlobExpired    = storageerr.ErrBlobExpired
	ErrInvalid        = storageerr.ErrInvalid
	ErrReadOnly       = storageerr.ErrReadOnly
)

// The first byte of a key in the key-value space names its owner.
const (
	PrefixPartitionState = 'p'
	PrefixRecord         = 'r'
	PrefixChange         = 'c'
	PrefixPredecessor    = 'q'
	PrefixJobs           = 'f'
	PrefixNode           = 'n'
)

// Store is one device. Reads see only durable state. All methods are safe for concurrent use.
type Store interface {
	// Get returns a copy of the value of key, or nil if there is none.
	Get(key []byte) ([]byte, error)
	// Peek is Get without the copy. The caller must not change the value, and should not keep it, because it pins a larger allocation.
	Peek(key []byte) ([]byte, error)
	// PeekCached is Peek if that needs no disk read. Otherwise isCached is false.
	PeekCached(key []byte) (value []byte, isCached bool, err error)
	// NewIterator returns an unpositioned iterator over a snapshot of the keys in [lower, upper).
	NewIterator(lower, upper []byte) (Iterator, error)

	// ScanBlobs visits the blobs of ranges, which are disjoint and ascending, in key order until visit
	// returns false. The slices are valid only during the call, and visit must not block.
	ScanBlobs(ranges []KeyRange, visit func(key, header []byte, size int) bool) error
	// ReadBlob returns the header and size of a blob, and reads its bytes from offset into the
	// slice that allocate returns, which must not extend past size. A nil allocate reads no bytes.
	// The caller must neither change the header nor keep it.
	ReadBlob(key []byte, offset int, allocate func(size int) []byte) (header []byte, size int, err error)
	// EvictBlob is a hint that the blob under key is no longer worth caching. It changes no result, and does not block.
	EvictBlob(key []byte)
	// PrepareBlobs precedes the Commit of a batch that may put large blobs. It blocks while it writes and syncs those, so that
	// they do not pass through the log. The bytes of the others must not change until the batch has committed.
	PrepareBlobs(batch *Batch) error

	// Commit queues batch and never blocks. If it returns an error, nothing was written and done
	// is not called. Otherwise batches become durable and then visible, atomically and in the order
	// of their Commit calls, and their callbacks run in that order on another task. done must not
	// block. It receives an error only if the device has gone offline; the batch may be durable.
	// An empty batch writes nothing and completes after all earlier batches.
	Commit(batch *Batch, done func(error)) error

	// IsOnline is false once reads fail with ErrOffline. Unlike Status, it is cheap enough for every request.
	IsOnline() bool
	// Status returns the current counters.
	Status() Status
}

// KeyRange is the keys in [Lower, Upper). A nil Upper is unbounded.
type KeyRange struct {
	Lower, Upper []byte
	// FillsCache is a hint to ScanBlobs that a commit will soon change these blobs. With their index entries cached, that commit
	// reads no table, for which all later commits would wait.
	FillsCache bool
}

// Iterator reads keys in ascending order. Its slices are valid until it moves.
type Iterator interface {
	SeekGE(key []byte) bool
	Last() bool
	Next() bool
	Key() []byte
	Value() []byte
	// Close returns any error that ended the iteration early.
	Close() error
}

// Status describes a device.
type Status struct {
	// Sequence counts the durable non-empty batches since the device was formatted.
	Sequence            uint64
	UsedBytes           uint64
	FreeBytes           uint64
	IsFull, IsOffline   bool
	IsUnderDiskPressure bool
	// HasLostData means that the device lacks, or may lack, something that it has acknowledged, whatever its Sequence.
	// It stays set, also across restarts, until Device.AcknowledgeLoss.
	HasLostData bool
	// HasLostOnlyBlobs means that HasLostData is set, but the key-value space has every acknowledged batch.
	HasLostOnlyBlobs bool
	// HasDelayedReads means that reads wait for the disk and have made no progress for a thirtieth of Options.StallTimeout.
	HasDelayedReads bool
	// HasReadBacklog means that a read has recently waited long behind others, because the disk or the processors are too slow.
	HasReadBacklog bool
}
