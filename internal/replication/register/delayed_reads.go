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
