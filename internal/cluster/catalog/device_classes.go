package catalog

import "ringstore/internal/cluster/ring"

func (s *Settings) selectDeviceClass(policy ring.Policy) *string {
	return [ring.PolicyCount]*string{ring.Hot: &s.HotDeviceClass, ring.Cold: &s.ColdDeviceClass}[policy]
}

// GetDeviceClass returns the Device.Class to which policy is limited, or "" if policy uses all devices.
func (s *Settings) GetDeviceClass(policy ring.Policy) string { return *s.selectDeviceClass(policy) }

// SetDeviceClass sets the result of GetDeviceClass.
func (s *Settings) SetDeviceClass(policy ring.Policy, class string) {
	*s.selectDeviceClass(policy) = class
}

// AdmitsClass reports whether policy uses the devices of class.
func (s *Settings) AdmitsClass(policy ring.Policy, class string) bool {
	limit := s.GetDeviceClass(policy)
	return limit == "" || limit == class
}

// IsAssignable reports whether the ring of policy should give device partitions.
func (m *Map) IsAssignable(policy ring.Policy, device *Device) bool {
	return device.IsAssignable() && m.Settings.AdmitsClass(policy, device.Class)
}
