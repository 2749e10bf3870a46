package register

import "ringstore/internal/transport/rpc"

// maxDelayedAcceptCount bounds the accepts that wait for the mutex of a replica, whose holder waits for a read from a hung disk.
const maxDelayedAcceptCount = 64

// checkAcceptCount keeps the accepts of one device from using up the request limits of the node.
func (d *device) checkAcceptCount(acceptCount int32) error {
	if acceptCount > maxDelayedAcceptCount && d.Store.Status().HasDelayedReads {
		return rpc.Errorf(rpc.CodeOverloaded, "accept_count=%d wait for reads from device=%d", acceptCount, d.ID)
	}
	return nil
}

// maxDelayedFetchCount is the same bound for probes and fetches. It exceeds the number of reads that a delayed Store admits.
const maxDelayedFetchCount = 1024

// checkFetchCount is checkAcceptCount for probes and fetches. The Store does not count those that wait for replica.mutex.
func (d *device) checkFetchCount(fetchCount int32) error {
	if fetchCount > maxDelayedFetchCount && d.Store.Status().HasDelayedReads {
		return rpc.Errorf(rpc.CodeOverloaded, "fetch_count=%d wait for reads from device=%d", fetchCount, d.ID)
	}
	return nil
}

// maxBlockedCount bounds the requests of all methods that one delay of the reads admits to locked replicas.
const maxBlockedCount = 1024

// isBlockedByRead reports whether r.mutex is held while the reads of the device are delayed. It does not wait for the mutex.
func (r *replica) isBlockedByRead() bool {
	if r.mutex.TryLock() {
		r.mutex.Unlock()
		return false
	}
	return r.device.Store.Status().HasDelayedReads
}

// checkBlockedCount is checkAcceptCount for every request with a Route. After rpc.CodeUnreachable, the caller uses another device.
func (r *replica) checkBlockedCount() error {
	d := r.device
	if r.isBlockedByRead() {
		blockedCount := d.blockedCount.Add(1)
		if blockedCount > maxBlockedCount {
			return rpc.Errorf(rpc.CodeUnreachable, "partition=%v waits for a read from device=%d", r.partition, d.ID)
		}
	} else if d.blockedCount.Load() > 0 && !d.Store.Status().HasDelayedReads {
		d.blockedCount.Store(0)
	}
	return nil
}

// reclassifyOverload makes the caller of a refused write look for another coordinator while the reads of d are delayed.
// After rpc.CodeOverloaded it would keep this one. Both codes mean that no device has stored the write.
func (d *device) reclassifyOverload(err error) error {
	if rpc.GetCode(err) == rpc.CodeOverloaded && d.Store.Status().HasDelayedReads {
		return rpc.Errorf(rpc.CodeNotLeader, "the reads of device=%d make no progress: %v", d.ID, err)
	}
	return err
}
