package listing

// maxShardBacklogBytes bounds the changes of all nodes whose clients were answered while one shard had failed. They fit into
// its memtable, so the shard accepts them without waiting for a compaction or a split.
const maxShardBacklogBytes = maxMemtableBytes / 2

// releaseUnlistedLocked answers the client of a change that the shard of s has not acknowledged, and adds it to the backlog of s.
func (f *Feeder) releaseUnlistedLocked(s *stream, unlisted *change) {
	if unlisted.done != nil {
		unlisted.backlogStream, unlisted.backlogBytes = s, itemOverhead+len(unlisted.name)+len(unlisted.value)
		s.backlogBytes += unlisted.backlogBytes
		f.releaseClientLocked(unlisted)
	}
}

// isBacklogFullLocked reports whether the shard of s has failed, and this node has used its share of maxShardBacklogBytes.
func (f *Feeder) isBacklogFullLocked(s *stream) bool {
	if !s.hasFailed {
		return false
	}
	nodeCount := 0
	for range f.Maps.Current().AllNodes() {
		nodeCount++
	}
	return s.backlogBytes*nodeCount >= maxShardBacklogBytes
}
