package listing

import (
	"runtime"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/listing/table"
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
	err := s.readConfirmed(from, request.Prefix+table.EndOfNames, func(contents *snapshot) (string, error) {
		owned := contents.header
		if from < owned.Lower {
			return "", rpc.Errorf(rpc.CodeInvalid, "from=%q is below lower=%q of %v", from, owned.Lower, s.key)
		}
		end := min(request.Prefix+table.EndOfNames, owned.Next.Name)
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

func (c *scanner) visitEntry(nameBytes []byte, value table.Entry) (skipTo string) {
	name := string(nameBytes)
	if commonPrefix, found := table.FindCommonPrefix(name, c.request.Prefix, c.request.Delimiter); found {
		name, value, skipTo = commonPrefix, nil, commonPrefix+table.EndOfNames
		c.reply.Resume = max(c.reply.Resume, skipTo)
	}
	c.appendItem(name, value)
	if len(c.reply.Items) < c.request.Limit && c.byteCount < maxBatchBytes {
		return skipTo
	}
	c.reply.Resume = max(table.GetSuccessor(name), skipTo)
	return table.EndOfNames
}

func (c *scanner) appendItem(name string, value table.Entry) {
	if len(value) > cap(c.buffer)-len(c.buffer) {
		c.buffer = make([]byte, 0, max(len(value), scanBufferSize))
	}
	start := len(c.buffer)
	c.buffer = append(c.buffer, value...)
	c.byteCount += len(name) + len(value)
	c.reply.Items = append(c.reply.Items, item{name, c.buffer[start:]})
}

// visitPrefixes is the blockVisitor of a scan. It succeeds if all names of block roll up.
func (c *scanner) visitPrefixes(block *blockReference, from string) (skipTo string, isVisited bool) {
	if c.request.Delimiter != table.SummaryDelimiter || len(block.Prefixes) == 0 {
		return "", false
	}
	for _, prefix := range block.Prefixes {
		isPartial := prefix < from && from < prefix+table.EndOfNames
		if isPartial || prefix == c.request.Prefix || !strings.HasPrefix(prefix, c.request.Prefix) {
			return "", false
		}
	}
	for _, prefix := range block.Prefixes {
		if prefix >= from {
			from = c.visitEntry([]byte(prefix), nil)
		}
	}
	return from, true
}

// maxConfirmationDelay bounds the wait for the previous confirmation, so that a slow quorum costs a reader only one round trip.
const maxConfirmationDelay = time.Millisecond

// confirmation is one call of confirmBallot that concurrent readers share.
type confirmation struct {
	startedAt time.Time
	ended     sched.Event
	// err is valid once ended is set.
	err error
}

// joinConfirmation returns the result of a confirmBallot that starts after this call. One that has started earlier
// may miss a new coordinator, and so the writes that it has acknowledged.
func (s *shard) joinConfirmation() error {
	s.mutex.Lock()
	if joined := s.nextConfirmation; joined != nil {
		s.mutex.Unlock()
		joined.ended.Wait(s.runtime, time.Time{})
		return joined.err
	}
	previous, current := s.startedConfirmation, &confirmation{}
	s.nextConfirmation = current
	s.mutex.Unlock()
	if previous != nil {
		previous.ended.Wait(s.runtime, previous.startedAt.Add(maxConfirmationDelay))
	}
	s.mutex.Lock()
	current.startedAt = s.runtime.Now()
	s.startedConfirmation, s.nextConfirmation = current, nil
	s.mutex.Unlock()
	current.err = s.confirmBallot()
	current.ended.Set()
	return current.err
}

// handleRefresh commits the latest record of the name request.From if the shard owns it.
func (s *Server) handleRefresh(peer rpc.Peer, request *scanRequest) (*scanReply, error) {
	if err := table.ValidateName(request.From); err != nil {
		return nil, err
	}
	target, err := s.openShard(peer, request.Address, request.Access)
	if err != nil {
		return nil, err
	}
	return target.refreshEntry(request.From)
}

// refreshEntry returns a reply without items, which resumes at name if a later shard owns it.
func (s *shard) refreshEntry(name string) (*scanReply, error) {
	if err := s.waitUntilReady(); err != nil {
		return nil, err
	}
	if lower := s.getHeader().Lower; name < lower {
		return nil, rpc.Errorf(rpc.CodeInvalid, "name=%q is below lower=%q of %v", name, lower, s.key)
	}
	if err := s.readHinted([]update{{Name: name}}); err != nil {
		return nil, err
	}
	contents, err := s.takeSnapshot()
	if err != nil {
		return nil, err
	}
	reply := &scanReply{Resume: table.EndOfNames, Next: contents.header.Next}
	if name >= reply.Next.Name {
		reply.Resume = name
	}
	return reply, s.waitForCommit(contents.sequence)
}
