package register

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// This file implements Leader, for services that run in the process of the coordinator.

// Observe implements Leader.
func (l *leader) Observe() version.Version { return l.observeVersion() }

// FormerCoordinator implements Leader.
func (l *leader) FormerCoordinator() ring.DeviceID {
	if latest := l.replica.succession.Load(); latest != nil && l.server.environment.Runtime.Now().Before(latest.expiresAt) {
		return latest.formerCoordinator
	}
	return 0
}

// Modify implements Leader.
func (l *leader) Modify(keys []catalog.Key, mayUseReserve bool, deadline time.Time, modify func(index int, current *Record) *State) error {
	maps := l.server.environment.Maps
	m := maps.Current()
	for _, key := range keys {
		if err := m.CheckKey(m.MakeRoute(l.placement, l.ballot.Device), key, catalog.Access{}); err != nil {
			return err
		}
	}
	return l.withKeysLocked(keys, deadline, func() error {
		views, err := l.loadChosen(makeChanges(keys))
		if err != nil {
			return err
		}
		proposals, usesReserve, now := make([]proposal, 0, len(keys)), true, maps.ReferenceTime().UnixMilli()
		for index, v := range views {
			current := v.getContents()
			next := modify(index, &current)
			if next == nil {
				continue
			}
			if len(next.Value) > MaxValueSize {
				return rpc.Errorf(rpc.CodeInvalid, "key=%v: value_size=%d exceeds %d bytes", keys[index], len(next.Value), MaxValueSize)
			}
			usesReserve = usesReserve && (mayUseReserve || next.IsTombstone || current.IsLive())
			proposals = append(proposals, proposal{Key: keys[index], Record: &Record{State: *next, WrittenAt: now, History: current.History}})
		}
		if len(proposals) == 0 {
			return l.confirmBallot()
		}
		if err = l.proposeAll(proposals, usesReserve, false); rpc.GetCode(err) == rpc.CodeNoSpace && l.replica.device.Store.Status().IsFull {
			l.server.client.requestCoordinatorWithSpace(l.placement)
		}
		return err
	})
}

// Confirm implements Leader.
func (l *leader) Confirm(deadline time.Time) error {
	if err := l.resolveUncertain(deadline); err != nil {
		return err
	}
	if err := l.confirmBallot(); err != nil {
		return err
	}
	return l.replica.drainPending()
}

// Iterate implements Leader.
func (l *leader) Iterate(lower, upper catalog.Key, visit func(key catalog.Key, state *State) (skipTo catalog.Key, proceed bool)) error {
	partition := l.placement.Partition
	lowerKey, upperKey := makeRecordBounds(partition, lower, upper)
	return seekStore(l.replica.device.Store, lowerKey, upperKey, func(key, value []byte) ([]byte, bool, error) {
		record, err := decodeRecord(value, false)
		if err != nil {
			return nil, false, err
		}
		skipTo, proceed := visit(catalog.Key(key[partitionPrefixSize:]), &record.State)
		if skipTo == "" {
			return nil, proceed, nil
		}
		return makeRecordKey(partition, skipTo), proceed, nil
	})
}
