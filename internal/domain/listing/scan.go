package listing

import (
	"runtime"

	"ringstore/internal/base/sched"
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

func (s *shard) waitUntilReady() error { return s.waitForLoadStage(&s.ready) }

func (s *shard) waitForLoadStage(stage *sched.Event) error {
	if !stage.Wait(s.runtime, s.server.makeDeadline(attemptTimeout/2)) {
		return rpc.Errorf(rpc.CodeOverloaded, "%v is loading", s.key)
	}
	return nil
}

// confirmPublished confirms the ballot for a reader, whose request shows that the shard is published.
func (s *shard) confirmPublished() error {
	if err := s.joinConfirmation(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markPublishedLocked()
	return s.failure
}

func (s *shard) scanView(request *scanRequest) (*scanReply, error) {
	// A scan computes for 100 µs or more. The worker that takes the next request is queued behind this goroutine, from where an
	// idle processor steals it only after the timer slack. From the global run queue, that processor takes this one at once.
	runtime.Gosched()
	var scan scanner
	var scanned *snapshot
	from := max(request.From, request.Prefix)
	err := s.readConfirmed(from, request.Prefix+endOfNames, func(contents *snapshot) (string, error) {
		owned := contents.header
		if from < owned.Lower {
			return "", rpc.Errorf(rpc.CodeInvalid, "from=%q is below lower=%q of %v", from, owned.Lower, s.key)
		}
		end := min(request.Prefix+endOfNames, owned.Next.Name)
		scan, scanned = scanner{request: request, reply: scanReply{Resume: end, Next: owned.Next}}, contents
		err := contents.iterateEntries(from, end, 1<<request.View, scan.visitEntry, scan.visitPrefixes)
		return scan.reply.Resume, err
	})
	if err != nil {
		return nil, err
	}
	if scanned.skippedCount >= minTombstoneCount {
		s.mutex.Lock()
		s.compaction.skippedCount += scanned.skippedCount
		s.scheduleTasksLocked()
		s.mutex.Unlock()
	}
	// No failure may hide a change that a page has shown.
	return &scan.reply, s.waitForCommit(scanned.visitedSequence)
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
