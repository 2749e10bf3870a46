package blob

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// ListOwners returns the first limit keys in [lower, upper) under which a device of placement holds a copy, in order. It
// fails if the devices that do not answer could hold a readable blob. Devices that are down cause no failure by themselves,
// because a move must be able to replace them.
func (c *Client) ListOwners(
	placement ring.Placement, lower, upper catalog.Key, limit int, pageTimeout time.Duration,
) ([]catalog.Key, error) {
	devices := slices.DeleteFunc(slices.Clone(placement.Devices()), c.environment.Maps.Current().IsDeviceDown)
	owners, errs := make([][]catalog.Key, len(devices)), make([]error, len(devices))
	sched.ForEach(c.environment.Runtime, len(devices), len(devices), func(index int) {
		owners[index], errs[index] = c.listDeviceOwners(placement, devices[index], lower, upper, limit, pageTimeout)
	})
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	silentCount := len(placement.Devices()) - len(devices) + len(errs)
	if len(errs) > 0 && silentCount >= CountDataFragments(placement.Partition.Policy()) {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "device_count=%d of partition=%v listed no copies: %v", silentCount, placement.Partition, errs[0])
	}
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(owners...))))
	return merged[:min(len(merged), limit)], nil
}

func (c *Client) listDeviceOwners(
	placement ring.Placement, device ring.DeviceID, lower, upper catalog.Key, limit int, pageTimeout time.Duration,
) (owners []catalog.Key, _ error) {
	for cursor, hasMore := []byte(nil), true; hasMore; hasMore = len(cursor) > 0 && len(owners) < limit {
		page, err := c.ListCopies(placement, device, Query{Lower: lower}, cursor, c.environment.Runtime.Now().Add(pageTimeout))
		if err != nil {
			return owners, err
		}
		for _, info := range page.Copies {
			if info.Owner >= upper {
				return owners, nil
			}
			if info.Owner >= lower {
				owners = append(owners, info.Owner)
			}
		}
		owners, cursor = slices.Compact(owners), page.NextCursor
	}
	return owners, nil
}
