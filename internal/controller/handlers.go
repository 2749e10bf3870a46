package controller

import (
	"golang.org/x/sync/semaphore"

	"ringstore/internal/control"
	"ringstore/internal/controller/state"
	"ringstore/internal/rpc"
)

// maxConcurrentCallCount bounds the calls of one method that the leader works on at once.
const maxConcurrentCallCount = 4096

func (c *controller) newMux() *rpc.Mux {
	mux := rpc.NewMux()
	probeMethod.Handle(mux, c.answerProbe)
	listDigestsMethod.Handle(mux, c.listDigests)
	handleOnLeader(c, mux, control.CheckIdentityMethod, (*leader).answerIdentityQuery)
	handleOnLeader(c, mux, confirmLeaderMethod, (*leader).confirmPosition)

	control.PollMethod.HandleAsync(mux, func(caller rpc.Peer, request *control.PollRequest, respond func(*control.PollReply, error)) {
		if l := c.leader.Load(); l != nil {
			l.startPoll(caller, request, respond)
		} else {
			respond(nil, c.makeRedirect())
		}
	})
	handleOnLeader(c, mux, control.FetchSnapshotMethod, (*leader).fetchSnapshot)
	handleOnLeader(c, mux, control.ChangeBucketMethod, (*leader).changeBucket)

	handleOnLeader(c, mux, control.GetStatusMethod, (*leader).getStatus)
	handleOnLeader(c, mux, control.AdministerMethod, (*leader).administer)
	handleOnLeader(c, mux, control.AdmitNodeMethod, (*leader).admitNode)
	handleOnLeader(c, mux, control.PreviewMethod, (*leader).previewMembership)
	handleOnLeader(c, mux, control.FetchBackupMethod, (*leader).fetchBackup)
	handleOnLeader(c, mux, control.UploadMethod, (*leader).receiveUpload)
	handleOnLeader(c, mux, control.RestoreMethod, (*leader).restoreBackup)

	handleOnLeader(c, mux, control.StartDevicesMethod, (*leader).startDevices)
	handleOnLeader(c, mux, control.ConfirmDevicesMethod, (*leader).confirmDevices)
	handleOnLeader(c, mux, control.HeartbeatMethod, (*leader).recordHeartbeat)
	handleOnLeader(c, mux, control.ReportMethod, (*leader).recordReport)
	handleOnLeader(c, mux, control.ExchangeSurveysMethod, (*leader).exchangeSurveys)

	handleOnLeader(c, mux, control.AcquireLeaseMethod, (*leader).acquireLease)
	handleOnLeader(c, mux, control.RenewLeaseMethod, (*leader).renewLease)
	handleOnLeader(c, mux, control.RequestPermitMethod, (*leader).grantPermit)
	handleOnLeader(c, mux, control.ReturnPermitMethod, (*leader).returnPermit)
	return mux
}

// handleOnLeader registers handle, and redirects the caller while this controller does not lead.
func handleOnLeader[Request, Reply rpc.Message](c *controller, mux *rpc.Mux, method *rpc.Method[Request, Reply], handle func(*leader, rpc.Peer, Request) (Reply, error)) {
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
