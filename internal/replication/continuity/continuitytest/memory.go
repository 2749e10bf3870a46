// Package continuitytest simulates the memory of a host.
package continuitytest

import "ringstore/internal/base/hostmemory"

// Memory implements continuity.Memory. Its zero value is the memory after a power loss.
type Memory struct{ value hostmemory.Value }

// Load implements continuity.Memory.
func (m *Memory) Load() hostmemory.Value { return m.value }

// Store implements continuity.Memory.
func (m *Memory) Store(value hostmemory.Value) error {
	m.value = value
	return nil
}

// Remove implements continuity.Memory.
func (m *Memory) Remove() error { return m.Store(hostmemory.Value{}) }
