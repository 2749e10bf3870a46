package listing

import (
	"ringstore/internal/transport/rpc"
)

// scanBufferSize is the unit in which a scan allocates memory for values.
const scanBufferSize = 8 << 10

// scanner collects the reply to one scanRequest.
type scanner struct {
	request   *scanRequest
	reply     scanReply
	buffer    []byte
	byteCount int
}

// takeConfirmedSnapshot returns a snapshot with every update that was acknowledged before the call.
// Once the session is ready, it waits for no disk.
func (s *shard) takeConfirmedSnapshot() (*snapshot, error) {
	if !s.ready.Wait(s.runtime, s.server.makeDeadline(attemptTimeout/2)) {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "%v is loading", s.key)
	}
	if err := s.confirmBallot(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	s.markPublishedLocked()
	s.mutex.Unlock()
	return s.takeSnapshot()
}

func (s *shard) scanView(request *scanRequest) (*scanReply, error) {
	contents, err := s.takeConfirmedSnapshot()
	if err != nil {
		return nil, err
	}
	owned := contents.header
	from, end := max(request.From, request.Prefix), min(request.Prefix+endOfNames, owned.Next.Name)
	if from < owned.Lower {
		return nil, rpc.Errorf(rpc.CodeInvalid, "from=%q is below lower=%q of %v", from, owned.Lower, s.key)
	}
	scan := scanner{request: request, reply: scanReply{Resume: end, Next: owned.Next}}
	if err := contents.iterateEntries(from, end, 1<<request.View, scan.visitEntry, scan.visitPrefixes); err != nil {
		return nil, err
	}
	if contents.skippedCount >= minTombstoneCount {
		s.mutex.Lock()
		s.compaction.skippedCount += contents.skippedCount
		s.scheduleTasksLocked()
		s.mutex.Unlock()
	}
	// No failure may hide a change that a page has shown.
	return &scan.reply, s.waitForCommit(contents.visitedSequence)
}

func (c *scanner) visitEntry(nameBytes []byte, value entry) (skipTo string) {
	name := string(nameBytes)
	if commonPrefix, found := findCommonPrefix(name, c.request.Prefix, c.request.Delimiter); found {
		name, value, skipTo = commonPrefix, nil, commonPrefix+endOfNames
		c.reply.Resume = max(c.reply.Resume, skipTo)
	}
	c.appendItem(name, value)
	if len(c.reply.Items) < c.request.Limit && c.byteCount < maxBatchBytes {
		return skipTo
	}
	c.reply.Resume = max(getSuccessor(name), skipTo)
	return endOfNames
}

func (c *scanner) appendItem(name string, value entry) {
	if len(value) > cap(c.buffer)-len(c.buffer) {
		c.buffer = make([]byte, 0, max(len(value), scanBufferSize))
	}
	start := len(c.buffer)
	c.buffer = append(c.buffer, value...)
	c.byteCount += len(name) + len(value)
	c.reply.Items = append(c.reply.Items, item{name, c.buffer[start:]})
}
