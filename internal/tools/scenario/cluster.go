package scenario

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/history"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	pollInterval = 250 * time.Millisecond
	// statusDelay covers the heartbeats that carry a change of the nodes' gauges.
	statusDelay = 3 * controlapi.HeartbeatInterval
	fullWeight  = 100
)

// host is a node with its first device and its daemon.
type host struct {
	index        int
	id           ring.NodeID
	device       ring.DeviceID
	node, daemon *devcluster.Process
	// weightedDevice is the name of the device that makeWeight selects, or empty for all.
	weightedDevice string
}

func (h host) hasDevice(m *catalog.Map, device ring.DeviceID) bool {
	return m.FindDevice(device).Node == h.id
}

func (h host) makeWeight(weight int) controlapi.DeviceWeight {
	selector := controlapi.DeviceSelector{Node: h.node.Name, Device: h.weightedDevice}
	return controlapi.DeviceWeight{Selector: selector, Weight: uint32(weight)}
}

func (r *run) getMap() *catalog.Map { return r.administrator.Follower.Current() }

func (r *run) listHosts() (hosts []host) {
	m, daemons, weightedDevice := r.getMap(), r.cluster.Daemons(), devcluster.DeviceName
	if r.options.DeviceCount > 1 {
		weightedDevice = ""
	}
	for index, node := range r.cluster.Nodes() {
		if slices.Contains(r.removedNodes, node) {
			continue
		}
		id := m.FindNodeByName(node.Name).ID
		hosts = append(hosts, host{index, id, m.FindDeviceByName(id, devcluster.DeviceName).ID, node, daemons[index], weightedDevice})
	}
	return hosts
}

func (r *run) shuffleHosts() []host {
	hosts := r.listHosts()
	r.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

func (r *run) listOtherGateways(excluded host) history.Gateways {
	return slices.Delete(slices.Clone(r.gateways), excluded.index, excluded.index+1)
}

func excludeHosts(hosts []host, excluded ...host) []host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h host) bool { return slices.Contains(excluded, h) })
}

func signalDaemons(hosts []host, sendSignal func(*devcluster.Process) error) (err error) {
	for _, h := range hosts {
		err = errors.Join(err, sendSignal(h.daemon))
	}
	return err
}

func (r *run) makeJobsClient(h host) jobs.Client {
	return jobs.Client{Environment: r.administrator.Environment, Node: h.id}
}

func (r *run) applyChange(change controlapi.AdminChange) error {
	_, err := r.cluster.Admin.WithTimeout(r.getStepTimeout()).Administer(change)
	if errors.Is(err, controlapi.ErrNotInForce) {
		return nil
	}
	return err
}

func (r *run) changeSettings(assignments ...string) error {
	return r.applyChange(controlapi.AdminChange{ChangeSettings: assignments})
}

func (r *run) changeWeights(weights ...controlapi.DeviceWeight) error {
	return r.applyChange(controlapi.AdminChange{ChangeMembership: &controlapi.MembershipChange{Reweight: weights}})
}

func (r *run) issueCredentials(peer rpc.Peer) (*pki.Credentials, error) {
	authority, err := pki.LoadAuthority(filepath.Join(filepath.Dir(r.cluster.Describe().AdminConfigPath), admin.AuthorityFileName))
	if err != nil {
		return nil, err
	}
	nonce, _ := r.administrator.Follower.Current().FindNonce(peer)
	return authority.WithNonce(nonce).Issue(peer)
}

// openEnvironment returns an Environment that sends its requests with credentials.
func (r *run) openEnvironment(credentials rpc.Credentials) (environment catalog.Environment, closeEnvironment func()) {
	endpoint := rpc.NewEndpoint(credentials, r.administrator.Follower.ResolveAddress)
	environment = r.administrator.Environment
	environment.Transport = endpoint
	return environment, endpoint.Close
}

func (r *run) getStepTimeout() time.Duration {
	return 2*time.Minute + time.Duration(r.NodeCount)*2*time.Second
}

// waitUntil repeats check until it returns nil. It fails after a crash, a violation or the step timeout.
func (r *run) waitUntil(condition string, check func() error) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.getStepTimeout())
	defer cancel()
	err := admin.PollUntil(ctx, pollInterval, func() (bool, error) {
		if err := errors.Join(r.cluster.CheckCrashes(), r.checkViolations()); err != nil {
			return true, err
		}
		err := check()
		return err == nil, err
	})
	if err != nil {
		return fmt.Errorf("wait until %s: %w", condition, err)
	}
	return nil
}

// waitForStatus waits until isExpected has held for stableDuration.
func (r *run) waitForStatus(condition string, stableDuration time.Duration, isExpected func(*controlapi.Status) bool) error {
	failedAt := time.Now()
	return r.waitUntil(condition, func() error {
		status, err := r.cluster.Admin.GetStatus()
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("nodes_down=%d moving_partitions=%d joint_partitions=%d statistics=%+v", status.DownNodeCount,
				status.MovingPartitionCount, status.JointPartitionCount, status.Statistics)
		}
		if err != nil {
			failedAt = time.Now()
		} else if time.Since(failedAt) < stableDuration {
			err = fmt.Errorf("the status has been stable for less than %v", stableDuration)
		}
		return err
	})
}

func (r *run) waitForMoves() error {
	return r.waitForStatus("no partition moves", time.Second, func(status *controlapi.Status) bool { return status.MovingPartitionCount == 0 })
}

func (r *run) waitUntilReady() error {
	ctx, cancel := context.WithTimeout(r.ctx, r.getStepTimeout())
	defer cancel()
	return r.cluster.WaitUntilReady(ctx)
}

func (r *run) waitForRepair() error {
	return r.waitForStatus("redundancy is full", statusDelay, func(status *controlapi.Status) bool {
		isSilent := func(node controlapi.NodeStatus) bool {
			isRemoved := slices.ContainsFunc(r.removedNodes, func(p *devcluster.Process) bool { return p.Name == node.Name })
			return !isRemoved && (node.IsDown || !node.HasHeartbeat)
		}
		gauges := status.Statistics
		return !slices.ContainsFunc(status.Nodes, isSilent) &&
			gauges.RecoveringPartitionCount+gauges.ScanningPartitionCount+gauges.DegradedObjectCount == 0
	})
}

// waitForCheckpoints waits until each node has had no unrepaired change at some time after the call.
func (r *run) waitForCheckpoints() error { return r.pollCheckpoints(false) }

// waitForEarlierCheckpoints ignores the changes after the call, because a node under load may always have some.
func (r *run) waitForEarlierCheckpoints() error { return r.pollCheckpoints(true) }

func (r *run) pollCheckpoints(isUnderLoad bool) error {
	credentials, err := r.issueCredentials(rpc.Peer{Role: rpc.RoleDaemon, ID: 1})
	if err != nil {
		return err
	}
	environment, closeEnvironment := r.openEnvironment(credentials)
	defer closeEnvironment()
	records, remaining := register.NewClient(environment, blob.NewClient(environment)), r.listHosts()
	administrator, initial := r.administrator.Environment, map[ring.PartitionID]version.Version{}
	primaries := register.NewClient(administrator, blob.NewClient(administrator))
	hasLaterCheckpoint := func(work register.Work) bool {
		checkpoint, err := primaries.FindCheckpoint(work.Partition)
		if err != nil || work.IsJoint {
			return false
		}
		if _, found := initial[work.Partition]; !found {
			initial[work.Partition] = version.Max(work.Latest, checkpoint)
		}
		return initial[work.Partition].Less(version.Min(work.Latest, checkpoint))
	}
	return r.waitUntil("every change has a checkpoint", func() (lastErr error) {
		remaining = slices.DeleteFunc(remaining, func(h host) bool {
			work, err := records.ListWork(h.id)
			if isUnderLoad {
				work = slices.DeleteFunc(work, hasLaterCheckpoint)
			}
			if err != nil || len(work) > 0 {
				lastErr = errors.Join(err, fmt.Errorf("%s has work=%+v", h.node.Name, work))
			}
			return err == nil && len(work) == 0
		})
		return lastErr
	})
}
