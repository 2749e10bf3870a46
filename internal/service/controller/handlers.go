package controller

import (
	"golang.org/x/sync/semaphore"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// maxConcurrentCallCount bounds the calls of one method that the leader works on at once.
const maxConcurrentCallCount = 4096

func (c *controller) newMux() *rpc.Mux {
	mux := rpc.NewMux()
	probeMethod.Handle(mux, c.answerProbe)
	listDigestsMethod.Handle(mux, c.listDigests)
	c.serveMasterKey(mux)
	controlapi.ListControllersMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*catalog.ControllerSet, error) {
		return new(c.directory.Current()), nil
	})
	handleOnLeader(c, mux, controlapi.ChangeControllersMethod, (*leader).changeControllers)
	handleOnLeader(c, mux, controlapi.CheckIdentityMethod, (*leader).answerIdentityQuery)
	handleOnLeader(c, mux, confirmLeaderMethod, (*leader).confirmPosition)

	controlapi.PollMethod.HandleAsync(mux, func(caller rpc.Peer, request *controlapi.PollRequest, respond func(*controlapi.PollReply, error)) {
		if l := c.leader.Load(); l != nil {
			l.startPoll(caller, request, respond)
		} else {
			respond(nil, c.makeRedirect())
		}
	})
	handleOnLeader(c, mux, controlapi.FetchSnapshotMethod, (*leader).fetchSnapshot)
	handleOnLeader(c, mux, controlapi.ChangeBucketMethod, (*leader).changeBucket)
	handleOnLeader(c, mux, controlapi.ChangeTenantKeyMethod, (*leader).changeTenantKey)

	handleOnLeader(c, mux, controlapi.GetStatusMethod, (*leader).getStatus)
	handleOnLeader(c, mux, controlapi.AdministerMethod, (*leader).administerWithTicket)
	handleOnLeader(c, mux, controlapi.AdmitNodeMethod, (*leader).admitNode)
	handleOnLeader(c, mux, controlapi.PreviewMethod, (*leader).previewMembership)
	handleOnLeader(c, mux, controlapi.FetchBackupMethod, (*leader).fetchBackup)
	handleOnLeader(c, mux, controlapi.UploadMethod, (*leader).receiveUpload)
	handleOnLeader(c, mux, controlapi.RestoreMethod, (*leader).restoreBackup)

	handleOnLeader(c, mux, controlapi.StartDevicesMethod, (*leader).startDevices)
	handleOnLeader(c, mux, controlapi.ConfirmDevicesMethod, (*leader).confirmDevices)
	handleOnLeader(c, mux, controlapi.HeartbeatMethod, (*leader).recordHeartbeat)
	handleOnLeader(c, mux, controlapi.ReportMethod, (*leader).recordReport)
	handleOnLeader(c, mux, controlapi.ExchangeSurveysMethod, (*leader).exchangeSurveys)

	handleOnLeader(c, mux, controlapi.ReportTrafficMethod, (*leader).recordTraffic)
	handleOnLeader(c, mux, controlapi.GetTrafficMethod, (*leader).getTraffic)
	handleOnLeader(c, mux, controlapi.ListKeyUsesMethod, (*leader).listKeyUses)

	handleOnLeader(c, mux, controlapi.AcquireLeaseMethod, (*leader).acquireLease)
	handleOnLeader(c, mux, controlapi.RenewLeaseMethod, (*leader).renewLease)
	handleOnLeader(c, mux, controlapi.RequestPermitMethod, (*leader).grantPermit)
	handleOnLeader(c, mux, controlapi.ReturnPermitMethod, (*leader).returnPermit)
	return mux
}

// handleOnLeader registers handle, and redirects the caller while this controller does not lead.
func handleOnLeader[Request, Reply rpc.Message](
	c *controller, mux *rpc.Mux, method *rpc.Method[Request, Reply], handle func(*leader, rpc.Peer, Request) (Reply, error),
) {
	slots := semaphore.NewWeighted(maxConcurrentCallCount)
	method.Handle(mux, func(caller rpc.Peer, request Request) (reply Reply, err error) {
		l := c.leader.Load()
		if l == nil {
			return reply, c.makeRedirect()
		}
		// The endpoint may have checked the caller before this controller had applied its log.
		if err := state.CheckNotRevoked(c.machine.getMap(), caller); err != nil {
			return reply, err
		}
		if !slots.TryAcquire(1) {
			return reply, rpc.Errorf(rpc.CodeOverloaded, "%s has call_count=%d in progress", method.Name, maxConcurrentCallCount)
		}
		defer slots.Release(1)
		return handle(l, caller, request)
	})
}

func (l *leader) confirmPosition(rpc.Peer, *rpc.Empty) (*logPosition, error) {
	response, err := l.appendEntry(nil)
	if err != nil {
		return nil, err
	}
	return &response.position, nil
}
