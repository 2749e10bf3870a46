package blob

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// Reference is a blob that a record of the object key Owner references.
type Reference struct {
	Owner catalog.Key
	Ref   Ref
}

// SurveyOptions configures Client.Survey.
type SurveyOptions struct {
	// PageTimeout bounds each request. A device that exceeds it counts as silent.
	PageTimeout time.Duration
	// Verify makes the devices read every copy.
	Verify bool
	// UnverifiedFragments is the bit set of the fragments that Verify omits.
	UnverifiedFragments uint16
	// IsExhaustive asks all devices even for a blob whose primaries hold every copy.
	IsExhaustive bool
}

// Survey returns the Status of each of references, which belong to the partition of placement. It asks
// the primaries of the target list, and only for incomplete blobs also the handoffs, the old list and
// the devices of the upload. For unreadable blobs it then asks the draining devices. One request to a
// device covers MaxQueryLength blobs.
func (c *Client) Survey(placement ring.Placement, references []Reference, options SurveyOptions) []*Status {
	policy := placement.Partition.Policy()
	statuses, byName := make([]*Status, len(references)), make(map[Name]*Status, len(references))
	var names []Name
	for index, reference := range references {
		name := Name{reference.Owner, reference.Ref.ID}
		if byName[name] == nil {
			byName[name] = &Status{
				Reference: reference, Placement: placement, Extents: make([]ExtentStatus, countExtents(policy, reference.Ref.Size)),
			}
			if reference.Ref.Size > 0 {
				names = append(names, name)
			}
		}
		statuses[index] = byName[name]
	}
	slices.SortFunc(names, CompareNames)
	primaries := placement.Target()[:policy.CopyCount()]
	for batch := range slices.Chunk(names, MaxQueryLength) {
		c.surveyDevices(placement, primaries, batch, byName, options)
		if !options.IsExhaustive {
			// A request that has timed out may still read batch.
			batch = slices.DeleteFunc(slices.Clone(batch), func(name Name) bool { return byName[name].IsComplete() })
		}
		if len(batch) == 0 {
			continue
		}
		others := slices.Clone(placement.Devices())
		for _, name := range batch {
			others = append(others, byName[name].Ref.Devices...)
		}
		slices.Sort(others)
		others = slices.DeleteFunc(slices.Compact(others), func(device ring.DeviceID) bool { return slices.Contains(primaries, device) })
		c.surveyDevices(placement, others, batch, byName, options)
		if unreadable := slices.DeleteFunc(slices.Clone(batch), func(name Name) bool {
			return byName[name].ComputeMargin() >= 0
		}); len(unreadable) > 0 {
			c.surveyDevices(placement, c.listDrainingDevices(slices.Concat(primaries, others)), unreadable, byName, options)
		}
	}
	for _, name := range names {
		byName[name].checkBlobDigest()
	}
	return statuses
}

// listDrainingDevices returns the reachable ones, except for excluded. A move does not wait for a removed
// device that is down, so one that returns may hold the last copy of a blob although it is on no list.
func (c *Client) listDrainingDevices(excluded ring.List) (devices ring.List) {
	m := c.environment.Maps.Current()
	for device := range m.AllDevices() {
		if device.IsDraining() && c.environment.IsReachable(m, device.ID) && !slices.Contains(excluded, device.ID) {
			devices = append(devices, device.ID)
		}
	}
	return devices
}

func (c *Client) surveyDevices(placement ring.Placement, devices ring.List, names []Name, byName map[Name]*Status, options SurveyOptions) {
	pages := make([][]*InventoryPage, len(devices))
	query := Query{Blobs: names, Verify: options.Verify, UnverifiedFragments: options.UnverifiedFragments}
	sched.ForEach(c.environment.Runtime, len(devices), len(devices), func(index int) {
		pages[index] = c.listAllPages(placement, devices[index], query, options.PageTimeout)
	})
	for index, device := range devices {
		if pages[index] == nil {
			for _, name := range names {
				byName[name].SilentDevices = append(byName[name].SilentDevices, device)
			}
		}
		for _, page := range pages[index] {
			for copyIndex := range page.Copies {
				info := &page.Copies[copyIndex]
				if status := byName[Name{info.Owner, info.Header.ID}]; status != nil {
					status.addCopy(Receipt{device, page.Incarnation, info.Header.Fragment}, info)
				}
			}
		}
	}
}

// listAllPages returns nil unless device answers completely.
func (c *Client) listAllPages(placement ring.Placement, device ring.DeviceID, query Query, pageTimeout time.Duration) []*InventoryPage {
	if !c.environment.IsReachable(c.environment.Maps.Current(), device) {
		return nil
	}
	var pages []*InventoryPage
	for cursor := []byte(nil); pages == nil || len(cursor) > 0; {
		page, err := c.ListCopies(placement, device, query, cursor, c.environment.Runtime.Now().Add(pageTimeout))
		if err != nil {
			return nil
		}
		pages, cursor = append(pages, page), page.NextCursor
	}
	return pages
}
