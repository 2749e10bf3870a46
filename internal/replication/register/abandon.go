package register

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// maxAbandonedCount bounds the writes that a Client has queued.
	maxAbandonedCount  = 1 << 14
	abandonConcurrency = 32
	// A write is queued for at most abandonTimeout, and attempted every abandonRetryDelay.
	abandonTimeout    = 10 * time.Minute
	abandonRetryDelay = 2 * time.Second
)

type abandonedWrite struct {
	Write
	attemptAt, deadline time.Time
	// orphanedAt is set for an unconfirmed write.
	orphanedAt time.Time
}

type abandonQueue struct {
	mutex     sync.Mutex
	writes    []abandonedWrite
	taskCount int
	// deferred holds the unconfirmed writes that are past their deadline.
	deferred []abandonedWrite
	// checksSpaceUntil follows the last abandonment that was refused for lack of space by spaceCheckPeriod.
	checksSpaceUntil time.Time
}

// Abandon implements Records.
func (c *Client) Abandon(write Write) {
	now := c.environment.Runtime.Now()
	abandoned := abandonedWrite{Write: write, deadline: now.Add(abandonTimeout)}
	if write.IsUnconfirmed {
		abandoned.orphanedAt = now.Add(c.environment.Maps.Current().Settings.OrphanAge)
	}
	c.queueAbandoned(abandoned)
}

func (c *Client) queueAbandoned(write abandonedWrite) {
	q := &c.abandoned
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) == maxAbandonedCount {
		return
	}
	q.writes = append(q.writes, write)
	if q.taskCount < abandonConcurrency && write.attemptAt.IsZero() {
		q.taskCount++
		c.environment.Runtime.Go(c.serveAbandoned)
	}
}

// popWrite ends the calling task if the queue is empty.
func (q *abandonQueue) popWrite() (write abandonedWrite, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) == 0 {
		q.writes, q.taskCount = nil, q.taskCount-1
		return write, false
	}
	write, q.writes = q.writes[0], q.writes[1:]
	return write, true
}

func (c *Client) serveAbandoned() {
	runtime := c.environment.Runtime
	for write, found := c.abandoned.popWrite(); found; write, found = c.abandoned.popWrite() {
		if now := runtime.Now(); now.Before(write.attemptAt) {
			runtime.Sleep(write.attemptAt.Sub(now))
		}
		code := rpc.GetCode(c.sendAbandoned(write.Write))
		if code == rpc.CodeNoSpace {
			c.abandoned.startSpaceChecks(runtime.Now())
		}
		switch {
		case code == 0 || code == rpc.CodeInvalid || code == rpc.CodeForbidden:
		case runtime.Now().Before(write.deadline):
			write.attemptAt = runtime.Now().Add(sched.Jitter(runtime, abandonRetryDelay))
			c.queueAbandoned(write)
		case runtime.Now().Before(write.orphanedAt):
			c.deferAbandoned(write)
		}
	}
}

func (c *Client) sendAbandoned(write Write) error {
	placement, err := c.environment.Maps.Current().Locate(write.Key)
	if err != nil {
		return err
	}
	_, err = callPlacement(c, abandonMethod, placement, callTimeout, func(route catalog.Route) *abandonRequest {
		return &abandonRequest{Route: route, Key: write.Key, ID: write.ID, Origin: write.Origin, IsUnconfirmed: write.IsUnconfirmed}
	})
	return err
}

// RegisterAbandonment adds the handler of Client.Abandon to mux. retire receives the blob of each write that a
// chosen record shows as abandoned, and must not block.
func (s *Server) RegisterAbandonment(mux *rpc.Mux, retire func(ring.PartitionID, blob.Name, blob.Class)) {
	abandonMethod.Handle(mux, func(caller rpc.Peer, request *abandonRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, s.abandonWrite(caller, request, retire)
	})
}

// abandonWrite takes no fact from its caller: it adds the ID to the history of the key unless that write has
// been applied, and no update applies an ID of the history. Unlike a fence, that fails no other upload.
func (s *Server) abandonWrite(caller rpc.Peer, request *abandonRequest, retire func(ring.PartitionID, blob.Name, blob.Class)) error {
	c, err := s.findCoordinator(caller, request.Route)
	if err != nil {
		return err
	}
	kind, owner := request.Key.Kind(), request.Key
	if !request.Key.ReferencesBlobs() || request.Origin.Class >= blob.ClassCount {
		return rpc.Errorf(rpc.CodeInvalid, "key=%v with blob class=%d cannot have a blob", request.Key, request.Origin.Class)
	}
	if err := s.environment.Maps.Current().CheckKey(request.Route, request.Key, catalog.Access{}); err != nil {
		return err
	}
	isAbandoned, err := c.recordAbandoned(request.Key, request)
	if isAbandoned && kind == catalog.KindPart {
		// The holders of a part read only the record of its owner.
		owner = request.Key.Owner()
		isAbandoned, err = c.recordAbandoned(owner, request)
	}
	if isAbandoned {
		retire(c.placement.Partition, blob.Name{Owner: owner, ID: request.ID}, request.Origin.Class)
	}
	return err
}

// recordAbandoned reports whether the chosen record of key now shows the write of request as abandoned.
func (c *coordinator) recordAbandoned(key catalog.Key, request *abandonRequest) (isAbandoned bool, err error) {
	environment := c.server.environment
	err = c.withKeysLocked([]catalog.Key{key}, environment.Runtime.Now().Add(callTimeout), func() error {
		views, err := c.loadForUpdate([]catalog.Key{key}, request.IsUnconfirmed)
		if err != nil {
			return err
		}
		p, err := c.makeReproposal(key, views[0])
		if err != nil {
			return err
		}
		history := p.Record.History.Clone()
		if history.FindWrite(request.ID) != nil {
			isAbandoned = p.Record.IsAbandoned(request.ID)
			return nil
		}
		// A replaced part stays readable for CompleteUpload, so it must be certain that this one never applied.
		if key.Kind() == catalog.KindPart &&
			request.Origin.UploadStartVersion.Less(version.Max(history.DiscardedThrough, history.AcknowledgedThrough)) {
			return nil
		}
		if p.Record.State.IsTombstone {
			// The evidence must outlive the blob.
			p.Record.WrittenAt = environment.GetStampTime()
		}
		history.AddWrite(AppliedWrite{
			ID: request.ID, Version: version.Version{Ballot: c.ballot, Sequence: c.server.sequence.Add(1)},
			AppliedAt: uint32(environment.Maps.ReferenceTime().Unix()), Class: request.Origin.Class, Result: record.AbandonedResult,
		}, environment.Maps.Current().Settings.OrphanAge)
		p.Record.History, p.Record.ContentVersion, isAbandoned = history, nil, true
		c.setPredecessor(&p, views[0])
		return c.proposeAbandonment(p, views[0], request.Origin.Class)
	})
	return isAbandoned && err == nil, err
}

// maxAbandonmentReserveBytes bounds the abandonments that one node proposes from the reserve of full devices in each
// pressureTombstoneRetention, after which their records can be reclaimed. Buffered blobs free less, and may use half.
const maxAbandonmentReserveBytes = 256 << 10

// abandonmentBudget counts the bytes of those proposals.
type abandonmentBudget struct {
	mutex     sync.Mutex
	resetAt   time.Time
	usedBytes int
}

// tryCharge reports whether an abandonment of byteCount for a blob of class may use the reserve.
func (b *abandonmentBudget) tryCharge(now time.Time, class blob.Class, byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !now.Before(b.resetAt) {
		b.resetAt, b.usedBytes = now.Add(pressureTombstoneRetention), 0
	}
	limitBytes := maxAbandonmentReserveBytes
	if class == blob.Buffered {
		limitBytes /= 2
	}
	if b.usedBytes >= limitBytes {
		return false
	}
	b.usedBytes += byteCount
	return true
}

// proposeAbandonment proposes p, which repeats the contents of previous, without exhausting the reserve that deletes and
// listings need. Clients can cause any number of abandonments, and a gateway repeats those that are refused.
func (c *coordinator) proposeAbandonment(p proposal, previous view, class blob.Class) error {
	s := c.server
	// A full shard needs no update for unchanged contents, unless p would hide a change that it may lack.
	isFed := !previous.isChosen || !s.feed.IsShardFull(p.Key)
	if !isFed && c.getFedThrough().Less(previous.record.GetVersion()) {
		c.scheduleFeedCheck(feedCheckInterval)
		return c.makeUnfedError()
	}
	err := c.proposeAll([]proposal{p}, proposeOptions{publishesToFeed: isFed})
	if rpc.GetCode(err) == rpc.CodeNoSpace && s.fullDevices.abandonments.tryCharge(s.environment.Runtime.Now(), class, p.Msgsize()+len(p.Key)) {
		err = c.proposeAll([]proposal{p}, proposeOptions{usesReserve: true, publishesToFeed: isFed})
	}
	return err
}

// getFedThrough returns a version through which the listing index holds every change of the partition.
func (c *coordinator) getFedThrough() version.Version {
	r := c.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return version.Max(r.progress.FedThrough, r.visible.Load().markers.CompleteThrough)
}

// spaceCheckPeriod is the time after a refused abandonment in which a Client asks for space before each upload.
const spaceCheckPeriod = time.Minute

func (q *abandonQueue) startSpaceChecks(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.checksSpaceUntil = now.Add(spaceCheckPeriod)
}

func (q *abandonQueue) isCheckingSpace(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return now.Before(q.checksSpaceUntil)
}

// CheckUploadSpace implements Records. Without it, failed uploads would fill the devices that still have space.
func (c *Client) CheckUploadSpace(key catalog.Key) error {
	now, m := c.environment.Runtime.Now(), c.environment.Maps.Current()
	if !c.abandoned.isCheckingSpace(now) {
		return nil
	}
	placement, err := m.Locate(key)
	if err == nil {
		_, err = c.observePrimaries(m, placement, observeRequest{NeedsSpace: true}, now.Add(callTimeout))
	}
	if rpc.GetCode(err) == rpc.CodeNoSpace {
		return err
	}
	// The write meets any other error again, and repeats the transient ones.
	return nil
}
