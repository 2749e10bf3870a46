package blob

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
)

// announcementLifetime is the time after its last extent from which an upload no longer counts on a device.
const announcementLifetime = 5 * time.Second

// announcedBytes holds what the uploads in progress have yet to send to one device. The zero value is empty.
type announcedBytes struct {
	mutex   sync.Mutex
	uploads []announcement
}

type announcement struct {
	tenant         catalog.TenantID
	blob           ID
	followingBytes uint64
	receivedAt     time.Time
}

// admitExtent applies checkFollowingBytes to all uploads of a tenant together. Those of other tenants do not count,
// because an announcement costs its sender nothing.
func (a *announcedBytes) admitExtent(device *Device, added announcement) error {
	a.mutex.Lock()
	a.uploads = slices.DeleteFunc(a.uploads, func(other announcement) bool {
		return other.blob == added.blob || added.receivedAt.Sub(other.receivedAt) > announcementLifetime
	})
	var totalBytes uint64
	if added.followingBytes > 0 {
		a.uploads = append(a.uploads, added)
		for _, other := range a.uploads {
			if other.tenant == added.tenant {
				totalBytes += other.followingBytes
			}
		}
	}
	a.mutex.Unlock()
	err := checkFollowingBytes(device, totalBytes)
	if err != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.uploads = slices.DeleteFunc(a.uploads, func(other announcement) bool { return other.blob == added.blob })
	}
	return err
}
