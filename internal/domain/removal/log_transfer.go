package removal

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// maxTransferSize ends the slots of one step.
const maxTransferSize = 1 << 20

// logSender moves the entries of a removed device to devices that stay, so that they outlive it. It does not delay the drain.
// A slot is deleted only after its entries are durable elsewhere, so a crash or a lost reply can duplicate entries, but loses none.
type logSender struct {
	*device
	retryAt time.Time
}

// logBatch holds slots of one log.
type logBatch struct {
	log     int
	keys    [][]byte
	entries []Entry
	size    int
}

// readBatch returns the oldest slots of the rarest class that has any, up to maxSize and one slot.
func (s *logSender) readBatch(maxSize int) (batch logBatch, err error) {
	// An intent stays until its outcome has had the time to replace it.
	intentCutoff := s.Maps.ReferenceTime().Add(-2 * jobs.StepTimeout).UnixMilli()
	isOpenIntent := func(entry Entry) bool {
		return entry.Action == ActionUnknown && entry.Origin == 0 && entry.Time > intentCutoff
	}
	for log := logCount - 1; log >= 0 && len(batch.keys) == 0 && err == nil; log-- {
		batch.log = log
		lower, upper := jobs.MakeKey(jobs.LogTag, byte(log)), jobs.MakeKey(jobs.LogTag, byte(log+1))
		err = s.IterateValues(lower, upper, func(key, contents []byte) (bool, error) {
			entries, err := decodeSlot(contents)
			if err == nil && !slices.ContainsFunc(entries, isOpenIntent) {
				batch.keys, batch.entries = append(batch.keys, bytes.Clone(key)), append(batch.entries, entries...)
				batch.size += len(contents)
			}
			return batch.size <= maxSize, err
		})
	}
	return batch, err
}

func (s *logSender) IsDue(m *catalog.Map) bool {
	if !m.FindDevice(s.ID).IsRemoved || s.Runtime.Now().Before(s.retryAt) {
		return false
	}
	batch, err := s.readBatch(0)
	return len(batch.keys) > 0 || err != nil
}

func (s *logSender) RunStep(m *catalog.Map) (cost int, err error) {
	batch, err := s.readBatch(maxTransferSize)
	if err == nil && len(batch.keys) > 0 {
		err = s.transferBatch(m, batch)
	}
	if err != nil {
		s.retryAt = s.Runtime.Now().Add(time.Second)
	}
	return batch.size, err
}

func (s *logSender) transferBatch(m *catalog.Map, batch logBatch) error {
	var receivers []ring.NodeID
	for candidate := range m.AllDevices() {
		if !candidate.IsRemoved && s.IsReachable(m, candidate.ID) {
			receivers = append(receivers, candidate.Node)
		}
	}
	if len(receivers) == 0 {
		return rpc.Errorf(rpc.CodeUnavailable, "no reachable device can adopt the removal log of device=%d", s.ID)
	}
	// The marker replaces what readCompleteSince derives from the numbered slots.
	completeSince, err := s.readCompleteSince(batch.log)
	if err != nil {
		return err
	}
	for index := range batch.entries {
		batch.entries[index].Origin = cmp.Or(batch.entries[index].Origin, s.Jobs.Node)
	}
	receiver := jobs.Client{Environment: s.Environment, Node: receivers[s.Runtime.Uint64()%uint64(len(receivers))]}
	if _, err := jobs.CallNode(receiver, adoptMethod, &adoptRequest{batch.entries}, jobs.QueryTimeout); err != nil {
		return err
	}
	deletion := &storage.Batch{UsesReserve: true}
	setLogMarker(deletion, batch.log, completeSince)
	for _, key := range batch.keys {
		deleteSlot(deletion, key)
	}
	return storage.CommitAndWait(s.Runtime, s.Store, deletion)
}

// handleAdoptLog appends the entries to the logs of a random device that is not removed.
func (s *Server) handleAdoptLog(_ rpc.Peer, request *adoptRequest) (*rpc.Empty, error) {
	if slices.ContainsFunc(request.Entries, func(entry Entry) bool { return entry.Origin == 0 }) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "an adopted entry of the removal log has origin=0")
	}
	m := s.Maps.Current()
	devices := slices.DeleteFunc(slices.Clone(s.devices.ListValues()), func(d *device) bool { return m.FindDevice(d.ID).IsRemoved })
	if len(devices) == 0 {
		return nil, errNoDevice
	}
	d, batch := devices[s.Runtime.Uint64()%uint64(len(devices))], new(storage.Batch)
	d.appendLog(batch, request.Entries)
	return &rpc.Empty{}, storage.CommitAndWait(s.Runtime, storage.WithPriority(d.Store, storage.PriorityMaintenance), batch)
}
