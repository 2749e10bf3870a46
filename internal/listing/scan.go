package listing

import (
	"strings"

	"ringstore/internal/rpc"
)

// scanBufferSize is the unit in which a scan allocates memory for values.
const scanBufferSize = 8 << 10

// scanner collects the reply to one scanRequest. It runs concurrently with later commits.
type scanner struct {
	shard   *shard
	request *scanRequest
	reply   scanReply
	// shownUpper is the end of the segment that the scan is in.
	shownUpper string
	buffer     []byte
	byteCount  int
	// hasSeenErased means that a later split has removed entries from the range of the scan.
	hasSeenErased bool
}

// scanView returns items that reflect every update acknowledged before the call.
func (s *shard) scanView(request *scanRequest) (*scanReply, error) {
	if err := s.runAfterCommit(nil); err != nil {
		return nil, err
	}
	owned := s.getHeader()
	from, end := max(request.From, request.Prefix), min(request.Prefix+endOfNames, owned.Next.Name)
	if from < owned.Lower {
		return nil, rpc.Errorf(rpc.CodeInvalid, "from=%q is below lower=%q of %v", from, owned.Lower, s.key)
	}
	scan := scanner{shard: s, request: request, reply: scanReply{Resume: end, Next: owned.Next}}
	if err := s.iterateEntries(scan.skipHidden(from), end, scan.visitEntry); err != nil {
		return nil, err
	}
	if scan.hasSeenErased || s.getHeader().Next != owned.Next || s.getFailure() != nil || !s.leader.IsCurrent() {
		return nil, rpc.Errorf(rpc.CodeConflict, "%v changed its range or session during a scan", s.key)
	}
	return &scan.reply, nil
}

// skipHidden returns the lowest name at or above from that the view may show.
func (c *scanner) skipHidden(from string) (lower string) {
	c.shard.mutex.Lock()
	defer c.shard.mutex.Unlock()
	lower, c.shownUpper = c.shard.segments.findShownRange(c.request.View, from)
	return lower
}

func (c *scanner) visitEntry(name string, value entry) (skipTo string) {
	if value == nil {
		c.hasSeenErased = true
		return endOfNames
	}
	if !value.isShownIn(c.request.View) {
		if name >= c.shownUpper {
			if lower := c.skipHidden(name); lower > name {
				return lower
			}
		}
		return ""
	}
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
	c.reply.Items = append(c.reply.Items, item{strings.Clone(name), c.buffer[start:]})
}

func (s *shard) readUsage() (*usageReply, error) {
	var reply usageReply
	err := s.runAfterCommit(func() error {
		reply = usageReply{s.segments.total.usage, s.getHeader().Next}
		return nil
	})
	return &reply, err
}
