package node

import (
	"errors"
	"fmt"
)

// errStartDiscarded means that the process must start again, with new incarnations.
var errStartDiscarded = errors.New("a restore of the controllers has discarded the start of this node; start it again")

// checkStartsAreKnown fails if the catalog lacks the incarnation of a disk. That disk would block the recovery of its partitions.
func (s *DiskSet) checkStartsAreKnown() error {
	// The Map is read second, because it has the revision of a start before owned has its incarnation.
	owned := s.owned.ListValues()
	m := s.environment.Maps.Current()
	for _, entry := range owned {
		if device := m.FindDevice(entry.Device); device == nil || device.Incarnation < entry.Position.Incarnation {
			return fmt.Errorf("%w: revision=%d lacks incarnation=%d of device=%d",
				errStartDiscarded, m.Revision, entry.Position.Incarnation, entry.Device)
		}
	}
	return nil
}
