package admission

import "ringstore/internal/cluster/catalog"

// FindTenant returns nil unless Admit has been called with id.
func (c *Controller) FindTenant(id catalog.TenantID) *Tenant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tenants[id]
}

// RunExclusively runs work, which computes and waits for nothing, so that all such work of t uses at most one processor.
func (t *Tenant) RunExclusively(work func()) {
	t.computationMutex.Lock()
	defer t.computationMutex.Unlock()
	work()
}
