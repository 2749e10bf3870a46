package controller

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// propagationTimeout bounds the wait for all nodes that are up. It spares a client that goes on
// to another gateway a catalog fetch, and is not needed for safety.
const propagationTimeout = 250 * time.Millisecond

func (l *leader) changeBucket(_ rpc.Peer, change *controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	result, err := l.proposeBucketChange(change)
	if confirmation := l.planConfirmation(change); confirmation != nil && (err == nil || rpc.GetCode(err) == rpc.CodeConflict) {
		reply, waitErr := l.confirmDocument(*confirmation)
		if err == nil || waitErr != nil || reply.IsPending {
			return reply, waitErr
		}
	}
	if err != nil && change.SetState != nil && change.SetState.State == catalog.BucketDeleted {
		if bucket := l.machine.getMap().FindBucket(change.SetState.Bucket); bucket != nil && bucket.State == catalog.BucketDeleted {
			// The client of a repeated deletion takes the refusal for success, so that waits until the first is in force.
			reply, waitErr := l.waitForNodes(state.Result{Revision: bucket.Revision, Bucket: bucket.ID, IsRestricting: true})
			if waitErr != nil || reply.IsPending {
				return reply, waitErr
			}
		}
	}
	if err != nil {
		return nil, err
	}
	if change.Create != nil {
		// A new bucket has no proposals.
		return l.waitForNodes(result)
	}
	return l.waitForChange(result, result.Bucket)
}

func (l *leader) administer(caller rpc.Peer, change *controlapi.AdminChange) (*controlapi.ChangeReply, error) {
	command, propose := state.Command{ID: change.ID, Administrator: caller.String(), Administer: change}, l.propose
	if change.RootKeyID != "" {
		// The state authorizes the root key. The caller may be a node, which is no revocable identity.
		command.Administrator = ""
	}
	if change.Initialize != nil {
		command = state.Command{
			ID: change.ID, Initialize: &state.Initialization{Spec: *change.Initialize, ClusterID: l.options.Credentials.ClusterID()},
			ActivateVersion: uint8(max(l.getMinClusterVersion(), l.findCommonVersion(l.machine.getMap()))),
		}
		if err := cmp.Or(l.restoration.checkNoOffers(), l.checkMayBootstrap(caller, change.AuthorityProof),
			binary.Read(rand.Reader, binary.LittleEndian, &command.Initialize.HashSecret)); err != nil {
			return nil, err
		}
		if change.Initialize.NeedsNonce {
			command.MemberNonce = drawMemberNonce()
		}
		propose = l.proposeCatalog
	} else if change.CreateTenant != nil || change.CreateAccessKey != nil || change.PutTarget != nil && change.PutTarget.Credential != nil ||
		change.ChangeImport.StartsWithCredential() {
		propose = l.proposeAccessKey
	}
	if change.ChangeMembership != nil {
		propose = l.proposeMembership
	}
	if change.PauseRemovals || change.CancelPurge != nil || change.OrderRebuild != nil {
		propose = l.proposeWithoutPermits
	}
	result, err := propose(command)
	logAdminChange(l.logger, caller, change, result.Revision, err)
	if err == nil && (change.Initialize != nil || change.ChangeMembership != nil || change.AbortMoves != nil || change.ResumeMoves) {
		err = l.waitForPlan(result.Revision)
		result.Revision = l.machine.getMap().Revision
	}
	// The first request may have timed out, so its repetition waits again.
	if m := l.machine.getMap(); rpc.GetCode(err) == rpc.CodeConflict && isRepeatedPurgeChange(m, change) {
		result, err = state.Result{Revision: m.Revision, IsRestricting: true}, nil
	}
	if err != nil {
		return nil, err
	}
	// A repeated order with an allowance changes no catalog entry, and the first may not be in force.
	result.IsRestricting = result.IsRestricting || change.OrderPurge != nil
	return l.waitForChange(result, 0)
}

// isRepeatedPurgeChange reports whether change is a purge order or a cancellation whose effect m already has.
func isRepeatedPurgeChange(m *catalog.Map, change *controlapi.AdminChange) bool {
	return change.OrderPurge != nil && !change.OrderPurge.IsAllowed && change.OrderPurge.HasState(m, catalog.BucketPurging) ||
		change.CancelPurge != nil && change.CancelPurge.HasState(m, catalog.BucketActive)
}

func (l *leader) changeTenantKey(caller rpc.Peer, change *controlapi.TenantKeyChange) (*controlapi.ChangeReply, error) {
	if change.RootKeyID == "" {
		return nil, rpc.Errorf(rpc.CodeInvalid, "root_key_id is empty")
	}
	return l.administer(caller, &controlapi.AdminChange{
		ID: change.ID, RootKeyID: change.RootKeyID, CreateAccessKey: change.Create, RevokeAccessKey: change.Revoke,
	})
}

func (l *leader) waitForNodes(result state.Result) (*controlapi.ChangeReply, error) {
	committedAt := time.Now()
	l.waitUntil(propagationTimeout, func() bool {
		return accessState(l, func(s *state.State) bool { return l.monitor.HasReachedUpNodes(s.Map(), result.Revision) })
	})
	isPending := !l.waitUntil(monitor.EnforcementTimeout, func() bool {
		return l.isWitnessed(result.Revision) && (!result.IsRestricting || l.isInForce(result.Revision, committedAt))
	})
	if isPending && l.lifetime.Err() != nil {
		return nil, l.makeRedirect()
	}
	return &controlapi.ChangeReply{Revision: result.Revision, Tenant: result.Tenant, Bucket: result.Bucket, IsPending: isPending}, nil
}

// isInForce reports whether every quorum of every partition has a device that has persisted revision,
// and no node without revision holds a catalog lease.
func (l *leader) isInForce(revision catalog.Revision, committedAt time.Time) bool {
	staleDevices := accessState(l, func(s *state.State) []ring.DeviceID { return l.monitor.ListStaleDevices(s.Map(), revision) })
	if !accessState(l, func(s *state.State) bool {
		return l.monitor.HaveCatalogLeasesLapsed(s.Map(), staleDevices, committedAt, time.Now())
	}) {
		return false
	}
	current := l.machine.getMap()
	l.quorumMutex.Lock()
	defer l.quorumMutex.Unlock()
	return !l.quorumFinder.ContainsQuorum(current, staleDevices)
}

func (l *leader) getStatus(rpc.Peer, *rpc.Empty) (*controlapi.Status, error) {
	plannedRevision := min(1, l.machine.getMap().Revision)
	// A leader that is not confirmed reports that in its status.
	if l.waitUntilConfirmed(queryConfirmationTimeout) != nil {
		plannedRevision = 0
	}
	// Without a plan, a rebalance that this term inherited would appear to be finished.
	if err := cmp.Or(l.reads.Run(), l.waitForPlan(plannedRevision)); err != nil {
		return nil, err
	}
	status := l.describeCluster()
	l.verifyVoters(status.Controllers)
	return status, nil
}

func (l *leader) describeCluster() *controlapi.Status {
	status := accessState(l, func(s *state.State) *controlapi.Status { return l.monitor.Describe(s, time.Now()) })
	l.updateMonitor(func(s *state.State) { l.describeWitnesses(status, s) })
	status.LeaderID, status.ReferenceTime, status.Controllers = l.id, l.getReferenceTime(), l.describeControllers()
	status.IsStateDisputed, status.OutdatedProcesses = l.isStateDisputed(), l.listOutdatedProcesses()
	if err := l.restoration.checkNoOffers(); err != nil && status.Revision == 0 {
		status.ForkEvidence = "they are empty, and nodes hold a catalog"
	}
	status.ControllerSet = l.getChangedSet()
	m := l.machine.getMap()
	status.AwaitsFirstBarrier = m.ClusterVersion >= rpc.MinClusterVersion && !m.IsMigrated()
	l.describeEncryption(status, m)
	counts := l.progress.Load().counts
	status.MovingPartitionCount, status.HeldPartitionCount = max(status.JointPartitionCount, counts.MovingCount), counts.HeldCount
	return status
}

func (l *leader) previewMembership(_ rpc.Peer, change *controlapi.MembershipChange) (*controlapi.Preview, error) {
	if err := l.waitUntilConfirmed(changeConfirmationTimeout); err != nil {
		return nil, err
	}
	var edited *catalog.Map
	var partitionCount int
	err := accessState(l, func(s *state.State) (err error) {
		partitionCount = s.PartitionCount()
		if !s.IsInitialized() {
			return state.ErrNotInitialized
		}
		edited, err = s.PreviewMembership(change)
		return err
	})
	if err != nil {
		return nil, err
	}
	return scheduler.Preview(edited, partitionCount)
}
