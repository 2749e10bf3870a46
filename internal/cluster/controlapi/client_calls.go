package controlapi

import (
	"crypto/rand"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// ErrNotInForce means that a change is committed, but too few nodes have confirmed it, or its barrier has not passed.
// The call that returns it also returns its reply.
var ErrNotInForce error = &rpc.Error{
	Code:    rpc.CodeUnavailable,
	Message: "the change is committed but not yet in force: too few nodes have stored it, or an earlier write is undecided",
}

func checkInForce(reply *ChangeReply, err error) (*ChangeReply, error) {
	if err == nil && reply.IsPending {
		err = fmt.Errorf("revision=%d: %w", reply.Revision, ErrNotInForce)
	}
	return reply, err
}

// GetStatus returns the leader's view of the cluster.
func (c *Client) GetStatus() (*Status, error) {
	status, err := callLeader(c, GetStatusMethod, &rpc.Empty{}, changeAttemptTimeout)
	if err == nil && status.ControllerSet != nil {
		c.learnControllers(*status.ControllerSet)
	}
	return status, err
}

// Administer commits change and waits until the nodes have applied it.
func (c *Client) Administer(change AdminChange) (*ChangeReply, error) {
	change.ID = c.makeRequestID()
	if change.Initialize != nil {
		change.AuthorityProof = c.authorityProof
	} else if err := c.checkActiveVersion(change.CheckGates); err != nil {
		return nil, err
	}
	return checkInForce(c.sendWithTicket(change))
}

// UnknownTicket is the AdminChange.Ticket of a first attempt.
const UnknownTicket uint64 = 1

// sendWithTicket omits the ticket for a creation, which can undo nothing.
func (c *Client) sendWithTicket(change AdminChange) (*ChangeReply, error) {
	if change.Initialize == nil && change.CreateTenant == nil && change.CreateAccessKey == nil {
		change.Ticket = UnknownTicket
	}
	for deadline := c.runtime.Now().Add(c.timeout); ; {
		reply, err := callLeader(c, AdministerMethod, new(change), changeAttemptTimeout)
		if err != nil || reply.NextTicket == 0 {
			return reply, err
		}
		if change.Ticket != UnknownTicket && c.runtime.Now().After(deadline) {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "other administrative changes have preceded this one for timeout=%v", c.timeout)
		}
		change.Ticket = reply.NextTicket
	}
}

// ChangeTenantKey commits change and waits until the nodes have applied it.
func (c *Client) ChangeTenantKey(change TenantKeyChange) (*ChangeReply, error) {
	change.ID = c.makeRequestID()
	return commitGatewayChange(c, ChangeTenantKeyMethod, &change)
}

// PreviewMembership checks change and reports what it would move, without applying it.
func (c *Client) PreviewMembership(change MembershipChange) (*Preview, error) {
	return callLeader(c, PreviewMethod, &change, c.timeout)
}

// GenerateAccessKey returns a random key for tenant.
func GenerateAccessKey(tenant catalog.TenantID) catalog.AccessKey {
	return catalog.AccessKey{ID: "RS" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40], Tenant: tenant}
}

// CreateTenant adds a tenant and returns its first key, a root key. A name in use gives rpc.CodeConflict.
func (c *Client) CreateTenant(name string) (catalog.AccessKey, error) {
	accessKey := GenerateAccessKey(0)
	reply, err := c.Administer(AdminChange{CreateTenant: &TenantCreation{name, accessKey}})
	if err != nil {
		return catalog.AccessKey{}, err
	}
	accessKey.Tenant, accessKey.IsRoot = reply.Tenant, true
	return accessKey, nil
}

// MaxConfigurationSize bounds the names and documents of one bucket, which every process caches.
const MaxConfigurationSize = 2 << 20

// ChangeBucket commits change and waits until the nodes have applied it. ChangeReply.Revision is
// then the bucket's revision. A name in use, a different bucket revision and a state that does not
// permit the change give rpc.CodeConflict; a bad name and a policy without a ring give rpc.CodeInvalid.
func (c *Client) ChangeBucket(change BucketChange) (*ChangeReply, error) {
	if change.Configure != nil && len(change.Configure.Document) > MaxConfigurationSize {
		return nil, rpc.Errorf(rpc.CodeInvalid, "bucket configuration with size=%d exceeds %d bytes",
			len(change.Configure.Document), MaxConfigurationSize)
	}
	change.ID = c.makeRequestID()
	return commitGatewayChange(c, ChangeBucketMethod, &change)
}

// commitGatewayChange sends a change whose error an S3 client receives.
func commitGatewayChange[Change rpc.Message](c *Client, method *rpc.Method[Change, *ChangeReply], change Change) (*ChangeReply, error) {
	failures := controllerFailures{}
	reply, err := retryAtLeader(c, method, change, changeAttemptTimeout, failures)
	// rpc.CodeOverloaded promises that the change has no effect.
	if rpc.GetCode(err) == rpc.CodeOverloaded && len(failures) > 0 {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "an earlier attempt may take effect: %v", err)
	}
	return checkInForce(reply, err)
}

// StartDevices issues a new incarnation to each device. The node persists the incarnations, then
// calls ConfirmDevices, and only then lets the devices vote. Unless current is nil, the request fails
// with rpc.CodeConflict if another process has confirmed an incarnation that current lacks.
// It sets request.ID and request.Known.
func (c *Client) StartDevices(current *catalog.Map, request StartRequest) (*StartReply, error) {
	request.ID, request.Known = c.makeRequestID(), nil
	for index := 0; current != nil && index < len(request.Devices); index++ {
		request.Known = append(request.Known, current.FindDevice(request.Devices[index].Device).Incarnation)
	}
	return callLeader(c, StartDevicesMethod, &request, changeAttemptTimeout)
}

// ConfirmDevices records the positions of devices that have persisted their new incarnations. A
// superseded incarnation gives rpc.CodeConflict.
func (c *Client) ConfirmDevices(devices []DevicePosition) error {
	_, err := callLeader(c, ConfirmDevicesMethod, &ConfirmRequest{devices}, changeAttemptTimeout)
	return err
}

// Report commits the entries of report that are still valid.
func (c *Client) Report(report Report) error {
	report.ID = c.makeRequestID()
	_, err := callLeader(c, ReportMethod, &report, queryAttemptTimeout)
	return err
}

// AcquireLease returns a lease with a new fencing token, and ends the caller's lease of the same name.
func (c *Client) AcquireLease(name string) (Lease, error) {
	lease, err := callLeader(c, AcquireLeaseMethod, &LeaseRequest{c.makeRequestID(), name}, queryAttemptTimeout)
	if err != nil {
		return Lease{}, err
	}
	return *lease, nil
}

// RenewLease extends lease. If it has expired or is superseded, the error has rpc.CodeConflict: the
// daemon discards its plans and acquires a new lease.
func (c *Client) RenewLease(lease Lease) error {
	_, err := callLeader(c, RenewLeaseMethod, &lease, queryAttemptTimeout)
	return err
}

// Permit allows one batch of removals until Deadline.
type Permit struct {
	ID RequestID
	// Deadline is on the BootNow clock of the Client's runtime.
	Deadline time.Time
}

// RequestPermit asks a quorum of the controllers for a permit. A stale epoch or bucket revision gives
// rpc.CodeStaleMap; a dead lease, a pause, a tripped breaker or a purge that is not due gives
// rpc.CodeConflict. The controller counts those as refused removals. rpc.CodeOverloaded means that a
// ring epoch is about to be committed. After an error, the Permit has only its ID, for a PermitRefund.
func (c *Client) RequestPermit(request PermitRequest) (Permit, error) {
	request.ID = c.makeRequestID()
	deadline := c.runtime.BootNow().Add(PermitDuration)
	if _, err := callLeader(c.WithTimeout(PermitDuration), RequestPermitMethod, &request, queryAttemptTimeout); err != nil {
		return Permit{ID: request.ID}, err
	}
	return Permit{request.ID, deadline}, nil
}

// ReturnPermit tells the leader, without blocking, that permit will not be used again, so that a ring
// change need not wait for it. If the message is lost, the permit lapses.
func (c *Client) ReturnPermit(permit Permit) {
	ReturnPermitMethod.Send(c.transport, ControllerPeer(c.leaderID.Load()), &PermitReturn{permit.ID}, c.runtime.Now().Add(PermitDuration),
		func(*rpc.Empty, error) {})
}
