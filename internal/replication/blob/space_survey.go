package blob

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// clientSpacePercent is the share of each device that background copies leave to clients. It is below the threshold of disk
	// pressure, so that transitions can still free a cluster that is under pressure.
	clientSpacePercent = 5
	spaceQueryTimeout  = 2 * time.Second
)

// ErrNoFragmentSpace means that too few devices of a partition have space for a background copy.
var ErrNoFragmentSpace = errors.New("too few devices have space for the fragments")

// SpaceSurvey asks each device for its space at most once. It is not safe for concurrent use.
type SpaceSurvey struct {
	client *Client
	// pages holds nil for a silent device.
	pages map[ring.DeviceID]*InventoryPage
}

// NewSpaceSurvey returns a SpaceSurvey that has asked no device.
func (c *Client) NewSpaceSurvey() *SpaceSurvey {
	return &SpaceSurvey{client: c, pages: map[ring.DeviceID]*InventoryPage{}}
}

// CheckFragmentSpace returns nil if the partition of owner, a key of the cold ring, has a device for each fragment of byteCount
// bytes. It returns ErrNoFragmentSpace only if the silent devices would not suffice either.
func (s *SpaceSurvey) CheckFragmentSpace(owner catalog.Key, byteCount int64) error {
	m := s.client.environment.Maps.Current()
	placement, err := m.Locate(owner)
	if err != nil {
		return err
	}
	s.queryDevices(placement, owner)
	usableCount, silentCount := 0, 0
	for _, device := range placement.Current {
		switch page := s.pages[device]; {
		case page == nil:
			silentCount++
		case page.FreeBytes > uint64(byteCount)/ring.DataFragmentCount+(page.UsedBytes+page.FreeBytes)/100*clientSpacePercent:
			usableCount++
		}
	}
	switch {
	case usableCount >= ring.Cold.CopyCount():
		return nil
	case usableCount+silentCount >= ring.Cold.CopyCount():
		return rpc.Errorf(rpc.CodeUnavailable, "partition=%v has usable_count=%d devices and silent_count=%d", placement.Partition,
			usableCount, silentCount)
	}
	return fmt.Errorf("partition=%v has usable_count=%d for byte_count=%d: %w", placement.Partition, usableCount, byteCount, ErrNoFragmentSpace)
}

func (s *SpaceSurvey) queryDevices(placement ring.Placement, owner catalog.Key) {
	devices := slices.DeleteFunc(slices.Clone(placement.Current), func(device ring.DeviceID) bool {
		_, isKnown := s.pages[device]
		return isKnown
	})
	pages, query := make([][]*InventoryPage, len(devices)), Query{Blobs: []Name{{Owner: owner}}, WithSpace: true}
	sched.ForEach(s.client.environment.Runtime, len(devices), len(devices), func(index int) {
		pages[index] = s.client.listAllPages(placement, devices[index], query, SurveyOptions{PageTimeout: spaceQueryTimeout})
	})
	for index, device := range devices {
		s.pages[device] = nil
		if pages[index] != nil {
			s.pages[device] = pages[index][0]
		}
	}
}
