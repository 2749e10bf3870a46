package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

const cursorKeyCount = 16

// bufferCursor reads the keys of a bufferView in ascending order, a few at a time.
type bufferCursor struct {
	view bufferView
	// keys[position:count] are the next keys. If hasMore, others may follow them.
	keys            [cursorKeyCount][]byte
	position, count int
	hasMore         bool
}

// loadKeys positions c at the first key in [lower, upper), or in (lower, upper) if skipsLower.
func (c *bufferCursor) loadKeys(lower, upper []byte, skipsLower bool, maxCount int) {
	c.position, c.count = 0, 0
	c.view.visitKeys(lower, false, func(key []byte) bool {
		if upper != nil && bytes.Compare(key, upper) >= 0 {
			return false
		}
		if !skipsLower || !bytes.Equal(key, lower) {
			c.keys[c.count] = key
			c.count++
		}
		return c.count < maxCount
	})
	c.hasMore = c.count == maxCount
}

// getKey returns nil at the end.
func (c *bufferCursor) getKey() []byte {
	if c.position == c.count {
		return nil
	}
	return c.keys[c.position]
}

// skipKeysBelow reports whether the loaded keys suffice to move forward to key.
func (c *bufferCursor) skipKeysBelow(key []byte) bool {
	for c.position < c.count && bytes.Compare(c.keys[c.position], key) < 0 {
		c.position++
	}
	return c.position < c.count || !c.hasMore
}

func (c *bufferCursor) advance(upper []byte) {
	c.position++
	if c.position == c.count && c.hasMore {
		c.loadKeys(c.keys[c.count-1], upper, true, cursorKeyCount)
	}
}

// indexIterator merges the write buffers and Pebble's tables into one snapshot of [lower, upper). No key is empty.
type indexIterator struct {
	tables       *pebble.Iterator
	views        bufferViews
	cursors      [len(bufferViews{})]bufferCursor
	lower, upper []byte
	isPositioned bool
	// key is nil unless the iterator is at an entry. Every source is then at its first key from key on.
	key, value []byte
	// err is the first error of tables, whose seeks would clear it.
	err     error
	yielder stepYielder
}

// newIterator takes a nil bound as unbounded.
func (i *index) newIterator(lower, upper []byte) (*indexIterator, error) {
	for {
		buffers := i.buffers.Load()
		views := buffers.getViews()
		tables, err := i.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return nil, err
		}
		// The tables can be newer than the views only if the active buffer has been replaced.
		if i.buffers.Load().active == buffers.active {
			iterator := &indexIterator{tables: tables, views: views, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}
			for index, view := range views {
				iterator.cursors[index].view = view
			}
			return iterator, nil
		}
		if err := tables.Close(); err != nil {
			return nil, err
		}
	}
}

func (i *indexIterator) Key() []byte   { return i.key }
func (i *indexIterator) Value() []byte { return i.value }

func (i *indexIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	// A source that is already at or after the target of a forward seek stays where it is.
	isForward := i.key != nil && bytes.Compare(i.key, key) <= 0
	i.isPositioned = true
	for index := range i.cursors {
		if cursor := &i.cursors[index]; !isForward || !cursor.skipKeysBelow(key) {
			// Most seeks are followed by few steps.
			cursor.loadKeys(key, i.upper, false, 2)
		}
	}
	if !isForward || i.tables.Valid() && bytes.Compare(i.tables.Key(), key) < 0 {
		i.tables.SeekGE(key)
	}
	return i.findNextEntry()
}

func (i *indexIterator) Next() bool {
	if !i.isPositioned {
		return i.SeekGE(nil)
	}
	if i.key == nil {
		return false
	}
	i.skipKey()
	return i.findNextEntry()
}

// skipKey moves the tables last, because key may be theirs.
func (i *indexIterator) skipKey() {
	for index := range i.cursors {
		if cursor := &i.cursors[index]; bytes.Equal(cursor.getKey(), i.key) {
			cursor.advance(i.upper)
		}
	}
	if i.tables.Valid() && bytes.Equal(i.tables.Key(), i.key) {
		i.tables.Next()
	}
}

// findNextEntry stops at the lowest key of all sources that is not deleted.
func (i *indexIterator) findNextEntry() bool {
	for ; ; i.skipKey() {
		i.yielder.countStep()
		i.key, i.value = nil, nil
		if i.hasFailed() {
			return false
		}
		if i.tables.Valid() {
			i.key = i.tables.Key()
		}
		isBuffered := false
		for index := range i.cursors {
			if key := i.cursors[index].getKey(); key != nil && (i.key == nil || bytes.Compare(key, i.key) <= 0) {
				i.key, isBuffered = key, true
			}
		}
		if i.key == nil {
			return false
		}
		if !isBuffered {
			i.value, i.err = i.tables.ValueAndErr()
			return i.err == nil
		}
		if entry, _ := i.views.findEntry(i.key, hashKey(i.key)); !entry.isDeleted {
			i.value = entry.value
			return true
		}
	}
}

func (i *indexIterator) hasFailed() bool {
	if i.err == nil {
		i.err = i.tables.Error()
	}
	return i.err != nil
}

func (i *indexIterator) Last() bool {
	i.isPositioned, i.key, i.value = true, nil, nil
	for key := i.findKeyBefore(i.upper); key != nil && !i.hasFailed(); key = i.findKeyBefore(key) {
		if entry, _ := i.views.findEntry(key, hashKey(key)); !entry.isDeleted {
			return i.SeekGE(key)
		}
	}
	return false
}

// findKeyBefore returns the highest key of any source in [lower, bound), which may be deleted, or nil.
func (i *indexIterator) findKeyBefore(bound []byte) (highest []byte) {
	if bound == nil && i.tables.Last() || bound != nil && i.tables.SeekLT(bound) {
		highest = bytes.Clone(i.tables.Key())
	}
	for _, view := range i.views {
		view.visitKeys(bound, true, func(key []byte) bool {
			if bytes.Compare(key, highest) > 0 && bytes.Compare(key, i.lower) >= 0 {
				highest = key
			}
			return false
		})
	}
	return highest
}

// Close returns any error that ended the iteration early.
func (i *indexIterator) Close() error {
	if err := i.tables.Close(); err != nil {
		return err
	}
	return i.err
}
