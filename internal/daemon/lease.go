package daemon

import (
	"sync/atomic"
	"time"

	"ringstore/internal/control"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
)

// LeaseIssuer is a daemon's access to the controllers. *control.Client implements it.
type LeaseIssuer interface {
	AcquireLease(name string) (control.Lease, error)
	RenewLease(lease control.Lease) error
}

// leaseHolder renews the lease only on demand, so an idle daemon sends the controllers nothing.
type leaseHolder struct {
	runtime sched.Runtime
	issuer  LeaseIssuer
	name    string
	token   atomic.Uint64

	lock    *sched.Semaphore
	lease   control.Lease
	renewAt time.Time
}

// getLease returns a lease that was live less than control.LeaseRenewalInterval ago.
func (h *leaseHolder) getLease() (control.Lease, error) {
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
		h.renewAt = now.Add(control.LeaseRenewalInterval)
	}
	return h.lease, err
}
