package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// A proposal replaces the chosen record on the voters that accept it, and the other holders of that record may then fail. So each
// voter retains that record, in the batch of the accept, until the proposal is known to be chosen or its floor covers it. A later
// coordinator needs it if the proposal is disproved. An absent key has no entry: its proposal has Record.ReplacesAbsentKey.
//
//	'q' partition(4) version(20)  format(1) Record History
//
// version is that of the proposal.

func (r *replica) makePredecessorKey(proposed version.Version) []byte {
	return proposed.AppendOrdered(makePartitionPrefix(storage.PrefixPredecessor, r.partition, version.EncodedSize))
}

// maxSentPredecessorBytes bounds proposal.PredecessorRecord. Sending a larger one to every voter costs more than their lookups.
const maxSentPredecessorBytes = 4 << 10

// setPredecessor makes p a change to chosen. The voters usually have a record above the checkpoint cached, so that is not sent.
func (c *coordinator) setPredecessor(p *proposal, chosen view) {
	p.Predecessor = new(chosen.record.GetVersion())
	if chosen.record == nil || chosen.markers.CompleteThrough.Less(chosen.record.Version) ||
		!c.server.environment.Maps.Current().ClusterVersion.Permits(rpc.GateVersion6) {
		return
	}
	if maxBytes := 1 + chosen.record.Msgsize(); maxBytes <= maxSentPredecessorBytes {
		p.PredecessorRecord = appendRecord(make([]byte, 0, maxBytes), chosen.record)
	}
}

func (d *device) loadRetainedVersions() error {
	return iterateStore(d.Store, []byte{storage.PrefixPredecessor}, []byte{storage.PrefixPredecessor + 1}, func(key, _ []byte) (bool, error) {
		r := d.getReplica(parsePartition(key))
		r.retainedVersions = append(r.retainedVersions, version.ParseOrdered(key[partitionPrefixSize:]))
		return true, nil
	})
}

// retainPredecessorLocked adds held, the result of readHeadLocked, to batch if it is the predecessor of p. On a full device,
// that uses the reserve like the rest of batch.
func (r *replica) retainPredecessorLocked(batch *replicaBatch, p proposal, held heldRecord) {
	if p.Predecessor == nil || *p.Predecessor != held.Version || held.Version.IsZero() {
		return
	}
	if entry := r.pending[p.Key]; entry != nil {
		r.putPredecessor(batch, p.Record.Version, appendRecord(nil, entry.Record))
	} else {
		r.putPredecessor(batch, p.Record.Version, slices.Clone(held.Encoded))
	}
}

func (r *replica) putPredecessor(batch *replicaBatch, proposed version.Version, encoded []byte) {
	batch.Set(r.makePredecessorKey(proposed), encoded)
	batch.retainedVersions = append(batch.retainedVersions, proposed)
}

// retainAfterFailure stores predecessor in the reserve, unless the accept of p has retained it. It does not block.
func (c *coordinator) retainAfterFailure(p proposal, predecessor *Record) {
	if p.Predecessor == nil || predecessor == nil {
		return
	}
	r, proposed, encoded := c.replica, p.Record.Version, appendRecord(nil, predecessor)
	c.server.environment.Runtime.Go(func() {
		// A failure has the effect of a crash during the round.
		_ = r.update(func(batch *replicaBatch) error {
			if r.state.Markers.Floor.Less(proposed) && !slices.Contains(r.retainedVersions, proposed) {
				r.putPredecessor(batch, proposed, encoded)
			}
			return nil
		})
	})
}

// prunePredecessorsLocked adds to batch the removal of the predecessors that are no longer needed. It returns
// the retainedVersions of the replica after batch.
func (r *replica) prunePredecessorsLocked(batch *replicaBatch) []version.Version {
	// An empty batch takes no space on a full device.
	if len(batch.Operations) == 0 {
		return r.retainedVersions
	}
	floor, remaining := r.state.Markers.Floor, batch.retainedVersions
	if batch.state != nil {
		floor = batch.state.Markers.Floor
	}
	for _, proposed := range r.retainedVersions {
		if floor.Less(proposed) && !r.progress.isChosen(proposed) {
			remaining = append(remaining, proposed)
		} else {
			batch.Delete(r.makePredecessorKey(proposed))
		}
	}
	return remaining
}

// handleFetchPredecessor needs no ballot and no active replica, because the predecessor of a version never changes.
func (s *Server) handleFetchPredecessor(caller rpc.Peer, request *predecessorRequest) (*predecessorReply, error) {
	d, err := s.checkRoute(caller, request.Route)
	if err != nil {
		return nil, err
	}
	encoded, err := d.device.Store.Get(d.makePredecessorKey(request.Proposed))
	if err != nil {
		return nil, err
	}
	record, err := decodeRecord(encoded, true)
	return &predecessorReply{record}, err
}

// fetchRetainedPredecessor asks the voters of polled that may have accepted the contents of v. It fails if the only ones that
// may have its predecessor do not answer.
func (c *coordinator) fetchRetainedPredecessor(key catalog.Key, v view, polled poll) (_ view, isFound bool, err error) {
	environment, predecessor := c.server.environment, view{isChosen: true, markers: v.markers}
	m, proposed := environment.Maps.Current(), v.record.Version
	isFound = v.record.ReplacesAbsentKey
	if c.isNeverChosen(key, v.record) {
		proposed = v.record.GetContentVersion()
		isFound = isFound || v.record.Lineage != nil && v.record.Lineage.ReplacesAbsentKey
	}
	for _, vote := range polled.votes {
		if isFound || vote.Reply.Records[0].Version.Less(proposed) {
			continue
		}
		request := &predecessorRequest{Route: m.MakeRoute(c.placement, vote.Device), Proposed: proposed}
		reply, callErr := quorum.CallDevice(environment, predecessorMethod, request.Route, request, environment.Runtime.Now().Add(pollTimeout))
		if callErr != nil {
			err = toRefusal(callErr)
			continue
		}
		predecessor.record, isFound = reply.Record, reply.Record != nil
	}
	if !isFound {
		return v, false, err
	}
	predecessor, err = c.restorePredecessor(key, predecessor, v.record)
	return predecessor, true, err
}
