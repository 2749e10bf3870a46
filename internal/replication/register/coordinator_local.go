package register

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// This file implements Coordinator, for services that run in the process of the coordinator.

// Observe implements Coordinator.
func (c *coordinator) Observe() version.Version { return c.observeVersion() }

// Modify implements Coordinator.
func (c *coordinator) Modify(
	keys []catalog.Key, mayUseReserve bool, deadline time.Time, modify func(index int, current *Record) *State,
) error {
	maps := c.server.environment.Maps
	m := maps.Current()
	for _, key := range keys {
		if err := m.CheckKey(m.MakeRoute(c.placement, c.ballot.Device), key, catalog.Access{}); err != nil {
			return err
		}
	}
	return c.withKeysLocked(keys, deadline, func() error {
		views, err := c.loadChosen(makeChanges(keys))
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
			return c.confirmBallot()
		}
		err = c.proposeAll(proposals, proposeOptions{usesReserve: usesReserve})
		if rpc.GetCode(err) == rpc.CodeNoSpace && c.replica.device.Store.Status().IsFull {
			c.server.client.requestCoordinatorWithSpace(c.placement)
		}
		return err
	})
}

// Confirm implements Coordinator.
func (c *coordinator) Confirm(deadline time.Time) error {
	if err := c.resolveUncertainExcept(stageIndexCopied, c.mayAwaitSilentVoter, deadline); err != nil {
		return err
	}
	if err := c.confirmBallot(); err != nil {
		return err
	}
	return c.replica.drainPending()
}

// Iterate implements Coordinator.
func (c *coordinator) Iterate(
	lower, upper catalog.Key, visit func(key catalog.Key, state *State) (skipTo catalog.Key, proceed bool),
) error {
	partition := c.placement.Partition
	lowerKey, upperKey := makeRecordBounds(partition, lower, upper)
	return seekStore(c.replica.device.Store, lowerKey, upperKey, func(key, value []byte) ([]byte, bool, error) {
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
