package controlapi

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

const (
	defaultTimeout = 15 * time.Second
	// queryAttemptTimeout bounds an attempt that the leader answers within one Raft commit.
	queryAttemptTimeout = 2 * time.Second
	// changeAttemptTimeout also covers the leader's wait for permits or for the nodes.
	changeAttemptTimeout = 6 * time.Second
	// leaderRetry selects the failures after which another controller is asked. Every other failure is the leader's answer.
	leaderRetry = rpc.RetryNoReply | rpc.RetryUnreachable | rpc.RetryNewLeader
)

// leaderBackoff paces the passes over the controllers while none leads.
var leaderBackoff = sched.Backoff{Initial: 10 * time.Millisecond, Max: 300 * time.Millisecond}

// Client calls the controllers' leader, follows redirects and retries until its timeout. It is safe
// for concurrent use and runs in the seeded simulation. If no leader answers in time, the error has
// rpc.CodeUnavailable and a change may have taken effect.
type Client struct {
	runtime   sched.Runtime
	transport rpc.Transport
	directory *Directory
	timeout   time.Duration
	// leaderID is the controller to ask first. Copies of the Client share it.
	leaderID       *atomic.Uint32
	authorityProof []byte
}

// NewClient returns a Client that starts from the controllers with IDs 1 to controllerCount, whose addresses transport knows.
func NewClient(runtime sched.Runtime, transport rpc.Transport, controllerCount int) *Client {
	names := make([]string, controllerCount)
	for index := range names {
		names[index] = ControllerPeer(uint32(index + 1)).String()
	}
	return NewDirectoryClient(runtime, transport, NewDirectory(names))
}

// NewDirectoryClient returns a Client of the controllers of directory, which it keeps current. Its timeout is 15 s.
func NewDirectoryClient(runtime sched.Runtime, transport rpc.Transport, directory *Directory) *Client {
	return &Client{runtime, transport, directory, defaultTimeout, new(atomic.Uint32), nil}
}

func (c *Client) listControllerIDs() []uint32 { return c.directory.Current().ListIDs() }

// WithTimeout returns a Client whose calls fail after timeout.
func (c *Client) WithTimeout(timeout time.Duration) *Client {
	client := *c
	client.timeout = timeout
	return &client
}

func (c *Client) makeRequestID() (id RequestID) {
	binary.LittleEndian.PutUint64(id[:], c.runtime.Uint64())
	binary.LittleEndian.PutUint64(id[8:], c.runtime.Uint64())
	return id
}

// tryControllers makes one pass over the controllers, starting at the presumed leader, and adds the errors
// that permit another attempt to failures. request must be idempotent.
func tryControllers[Request, Reply rpc.Message](c *Client, method *rpc.Method[Request, Reply], request Request,
	attemptTimeout time.Duration, deadline time.Time, failures controllerFailures) (reply Reply, err error) {
	var failedIDs []uint32
	var refusal error
	for ids := c.listControllerIDs(); len(failedIDs) < len(ids); ids = c.listControllerIDs() {
		id := c.leaderID.Load()
		if !slices.Contains(ids, id) {
			id = selectNextController(ids, id, nil, failedIDs)
			c.leaderID.Store(id)
		}
		attemptDeadline := sched.Earliest(deadline, c.runtime.Now().Add(attemptTimeout))
		reply, err = method.Call(c.runtime, c.transport, ControllerPeer(id), request, attemptDeadline)
		// A follower refuses a caller by its own catalog, which may lack the cancellation of a revocation.
		if rpc.GetCode(err) == rpc.CodeForbidden {
			refusal = cmp.Or(refusal, err)
		} else if !leaderRetry.Covers(err) {
			return reply, err
		}
		failures[id], failedIDs = err, append(failedIDs, id)
		c.refreshDirectory(id, err, attemptDeadline)
		c.leaderID.CompareAndSwap(id, selectNextController(c.listControllerIDs(), id, err, failedIDs))
		if !c.runtime.Now().Before(deadline) {
			break
		}
	}
	return reply, cmp.Or(refusal, err)
}

// selectNextController returns the controller to ask after id failed with err. It skips failedIDs unless they are all
// the controllers, so that a redirect to a stopped leader does not keep a pass from reaching the others.
func selectNextController(ids []uint32, id uint32, err error, failedIDs []uint32) uint32 {
	index := slices.Index(ids, parseRedirect(err))
	if index < 0 || ids[index] == id {
		index = (slices.Index(ids, id) + 1) % len(ids)
	}
	for range ids {
		if slices.Contains(failedIDs, ids[index]) {
			index = (index + 1) % len(ids)
		}
	}
	return ids[index]
}

func callLeader[Request, Reply rpc.Message](
	c *Client, method *rpc.Method[Request, Reply], request Request, attemptTimeout time.Duration,
) (Reply, error) {
	return retryAtLeader(c, method, request, attemptTimeout, controllerFailures{})
}

// retryAtLeader is callLeader, and adds the errors of the attempts that it repeats to failures.
func retryAtLeader[Request, Reply rpc.Message](
	c *Client, method *rpc.Method[Request, Reply], request Request, attemptTimeout time.Duration, failures controllerFailures,
) (Reply, error) {
	deadline := c.runtime.Now().Add(c.timeout)
	var timer attemptTimer
	for retryCount := 0; ; retryCount++ {
		startedAt := c.runtime.Now()
		reply, err := tryControllers(c, method, request, timer.extendTimeout(attemptTimeout), deadline, failures)
		if !leaderRetry.Covers(err) {
			return reply, err
		}
		timer.recordPass(failures.hasSlowLeader(), c.runtime.Now().Sub(startedAt))
		if !leaderBackoff.SleepBefore(c.runtime, retryCount, deadline) {
			return reply, wrapUnavailable(fmt.Errorf("%s within timeout=%v: %w", method.Name, c.timeout, c.joinFailures(failures)))
		}
	}
}

// broadcastHeartbeat sends heartbeat to every controller and ignores the replies. A node that is too busy
// to read a reply in time looks for another leader, and the real one must still hear from it.
func (c *Client) broadcastHeartbeat(heartbeat *Heartbeat) {
	for _, id := range c.listControllerIDs() {
		HeartbeatMethod.Send(c.transport, ControllerPeer(id), heartbeat, c.runtime.Now().Add(changeAttemptTimeout),
			func(*HeartbeatReply, error) {})
	}
}

// controllerFailures holds the latest error of each controller by ID.
type controllerFailures map[uint32]error

// addressResolver is a Transport that has network addresses.
type addressResolver interface {
	ResolveAddress(rpc.Peer) (address string, found bool)
}

// formatController returns the address of a controller, because a process manager may number them differently.
func (c *Client) formatController(id uint32) string {
	if resolver, isResolver := c.transport.(addressResolver); isResolver {
		if address, found := resolver.ResolveAddress(ControllerPeer(id)); found {
			return address
		}
	}
	return fmt.Sprint(ControllerPeer(id))
}

// joinFailures returns an error that names every controller.
func (c *Client) joinFailures(failures controllerFailures) error {
	var descriptions []string
	for _, id := range c.listControllerIDs() {
		switch name, err := c.formatController(id), failures[id]; {
		case err == nil:
			descriptions = append(descriptions, name+" was not asked before the timeout")
		case rpc.GetCode(err) == rpc.CodeNotLeader:
			descriptions = append(descriptions, fmt.Sprintf("%s is running (%v)", name, err))
		default:
			descriptions = append(descriptions, fmt.Sprintf("%s is unreachable (%v)", name, err))
		}
	}
	return errors.New(strings.Join(descriptions, "; "))
}

func wrapUnavailable(err error) error {
	return rpc.Errorf(rpc.CodeUnavailable, "no controller leader answered: %v", err)
}
