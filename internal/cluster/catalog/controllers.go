package catalog

import "slices"

//go:generate go tool msgp -file controllers.go -io=false -tests=false
//msgp:limit arrays:4096

// ControllerSet lists the controllers of a cluster. It is immutable.
type ControllerSet struct {
	// Version rises with each change. It is 0 until the first, while only the configuration files hold the addresses.
	Version uint64 `json:"version"`
	// Addresses holds the address of the controller with ID i at index i-1, or "" once that controller is removed.
	Addresses []string `json:"addresses"`
}

// ListIDs returns the IDs of the controllers in ascending order.
func (s ControllerSet) ListIDs() (ids []uint32) {
	for index, address := range s.Addresses {
		if address != "" {
			ids = append(ids, uint32(index+1))
		}
	}
	return ids
}

// FindAddress returns "" unless id is in the set.
func (s ControllerSet) FindAddress(id uint32) string {
	if id == 0 || int(id) > len(s.Addresses) {
		return ""
	}
	return s.Addresses[id-1]
}

// FindID returns 0 unless a controller has address.
func (s ControllerSet) FindID(address string) uint32 {
	if address == "" {
		return 0
	}
	return uint32(slices.Index(s.Addresses, address) + 1)
}

// IsRemoved reports whether id has left the set. No later controller receives that ID.
func (s ControllerSet) IsRemoved(id uint32) bool {
	return int(id) <= len(s.Addresses) && s.FindAddress(id) == ""
}
