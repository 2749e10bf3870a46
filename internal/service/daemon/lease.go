package daemon

import (
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// LeaseIssuer is a daemon's access to the controllers. *controlapi.Client implements it.
type LeaseIssuer interface {
	AcquireLease(name string) (controlapi.Lease, error)
	RenewLease(lease controlapi.Lease) error
}

// leaseHolder renews the lease only on demand, so an idle daemon sends the controllers nothing.
type leaseHolder struct {
	runtime sched.Runtime
	issuer  LeaseIssuer
	name    string
	token   atomic.Uint64

	lock    *sched.Semaphore
	lease   controlapi.Lease
	renewAt time.Time
}

// getLease returns a lease that was live less than controlapi.LeaseRenewalInterval ago.
func (h *leaseHolder) getLease() (controlapi.Lease, error) {
	h.lock.Acquire(1, time.Time{})
	defer h.lock.Release(1)
	now := h.runtime.Now()
	if now.Before(h.renewAt) {
		return h.lease, nil
	}
	var err error
	if h.lease.Token != 0 {
		err = h.issuer.RenewLease(h.lease)
	}
	if h.lease.Token == 0 || rpc.GetCode(err) == rpc.CodeConflict {
		h.lease, err = h.issuer.AcquireLease(h.name)
		h.token.Store(h.lease.Token)
	}
	if err == nil {
		h.renewAt = now.Add(controlapi.LeaseRenewalInterval)
	}
	return h.lease, err
}

// renewDuring keeps the lease live until call returns. A node asks for its permit only after it has collected the evidence, and slow
// devices would otherwise make it collect the same evidence again and again.
func (h *leaseHolder) renewDuring(call func()) {
	var finished sched.Event
	defer finished.Set()
	h.runtime.Go(func() {
		for !finished.Wait(h.runtime, h.runtime.Now().Add(controlapi.LeaseRenewalInterval)) {
			// After a failure the controllers refuse the permit.
			_, _ = h.getLease()
		}
	})
	call()
}
