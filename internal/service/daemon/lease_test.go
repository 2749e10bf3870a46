package daemon

import (
	"log/slog"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/removal"
	"ringstore/internal/transport/rpc"
)

// expiringIssuer grants one lease, which ends controlapi.LeaseDuration after its last renewal.
type expiringIssuer struct {
	runtime   sched.Runtime
	expiresAt time.Time
}

func (i *expiringIssuer) isLive() bool { return i.runtime.Now().Before(i.expiresAt) }

func (i *expiringIssuer) AcquireLease(name string) (controlapi.Lease, error) {
	if !i.expiresAt.IsZero() {
		return controlapi.Lease{}, rpc.Errorf(rpc.CodeUnavailable, "lease=%q was granted before", name)
	}
	i.expiresAt = i.runtime.Now().Add(controlapi.LeaseDuration)
	return controlapi.Lease{Name: name, Token: 1}, nil
}

func (i *expiringIssuer) RenewLease(lease controlapi.Lease) error {
	if !i.isLive() {
		return rpc.Errorf(rpc.CodeConflict, "token=%d has expired", lease.Token)
	}
	i.expiresAt = i.runtime.Now().Add(controlapi.LeaseDuration)
	return nil
}

func TestLeaseLastsAsLongAsRequestForRemovals(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.dropRequests("removal.remove")
	client := c.NewClient(rpc.RoleDaemon)
	issuer := &expiringIssuer{runtime: client.Process}
	leases := &leaseHolder{runtime: client.Process, issuer: issuer, lock: sched.NewSemaphore(client.Process, 1)}
	options := Options{Node: 1, Logger: slog.New(slog.DiscardHandler)}
	runner := newJobRunner(&Daemon{clients: clients{environment: client.Environment, leases: leases}, options: options})
	job := &nodeJob{passRecorder: runner.newPassRecorder("replicator", "garbage")}
	err := c.runTask(client.Process, func() error {
		_, err := runner.requestRemovals(job, &removal.Request{})
		return err
	})
	if rpc.GetCode(err) != rpc.CodeNoReply || !issuer.isLive() {
		t.Errorf("error=%v is_live=%v, expected a timeout and a live lease", err, issuer.isLive())
	}
	c.World.RunFor(controlapi.LeaseDuration)
	if issuer.isLive() {
		t.Error("the lease is renewed after the request")
	}
}
