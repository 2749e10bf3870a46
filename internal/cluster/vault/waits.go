package vault

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// maxWaiterCount keeps the requests that wait for Vault far below a tenant's share of the gateway.
	maxWaiterCount = 512
	// maxProbeCount replaces maxWaiterCount while Vault is silent.
	maxProbeCount = 8
)

var (
	errTooManyWaiters = errors.New("too many requests wait for the key service")
	errTimeout        = errors.New("the key service does not answer")
)

// waiterSet bounds the number and the duration of the waits for Vault. It is safe for concurrent use.
type waiterSet struct {
	timeout time.Duration
	count   atomic.Int64
	// isSilent means that the last wait has timed out.
	isSilent atomic.Bool
	requests singleflight.Group
}

// waitForRequest joins the request with the given name, or else starts request. onWait may be nil.
func (s *waiterSet) waitForRequest(name string, onWait func(), request func() (wrappingKey, error)) (wrappingKey, error) {
	defer s.count.Add(-1)
	if count := s.count.Add(1); count > maxWaiterCount || count > maxProbeCount && s.isSilent.Load() {
		return wrappingKey{}, errTooManyWaiters
	}
	if onWait != nil {
		onWait()
	}
	select {
	case result := <-s.requests.DoChan(name, func() (any, error) { return request() }):
		s.isSilent.Store(errors.Is(result.Err, errTimeout))
		return result.Val.(wrappingKey), result.Err
	case <-time.After(s.timeout):
		s.isSilent.Store(true)
		return wrappingKey{}, errTimeout
	}
}
