// Package controlapi is the client side of the controllers: their RPC methods and messages, a Client
// that finds the leader, and the Follower that caches the catalog in every other process.
package controlapi

import (
	"errors"
	"fmt"

	"ringstore/internal/transport/rpc"
)

const followerRoles = rpc.RoleNode | rpc.RoleGateway | rpc.RoleDaemon | rpc.OperatorRoles

// The methods of the controllers. Only the leader serves them.
var (
	PollMethod = rpc.NewMethod[PollRequest, PollReply](rpc.ControllerMethods+0, "control.poll", followerRoles).
			AsLongPoll().AsVersionedQuery()
	FetchSnapshotMethod = rpc.NewMethod[SnapshotRequest, SnapshotReply](rpc.ControllerMethods+1, "control.fetch_snapshot", followerRoles).
				AsVersionedQuery()
	GetStatusMethod    = rpc.NewMethod[rpc.Empty, Status](rpc.ControllerMethods+2, "control.get_status", rpc.OperatorRoles)
	AdministerMethod   = rpc.NewMethod[AdminChange, ChangeReply](rpc.ControllerMethods+3, "control.administer", rpc.RoleAdmin)
	PreviewMethod      = rpc.NewMethod[MembershipChange, Preview](rpc.ControllerMethods+4, "control.preview", rpc.OperatorRoles)
	ChangeBucketMethod = rpc.NewMethod[BucketChange, ChangeReply](rpc.ControllerMethods+5, "control.change_bucket",
		rpc.RoleNode|rpc.RoleGateway|rpc.RoleAdmin)
	StartDevicesMethod    = rpc.NewMethod[StartRequest, StartReply](rpc.ControllerMethods+6, "control.start_devices", rpc.RoleNode)
	ConfirmDevicesMethod  = rpc.NewMethod[ConfirmRequest, rpc.Empty](rpc.ControllerMethods+7, "control.confirm_devices", rpc.RoleNode)
	HeartbeatMethod       = rpc.NewMethod[Heartbeat, HeartbeatReply](rpc.ControllerMethods+8, "control.heartbeat", rpc.RoleNode)
	ReportMethod          = rpc.NewMethod[Report, ChangeReply](rpc.ControllerMethods+9, "control.report", rpc.RoleNode)
	AcquireLeaseMethod    = rpc.NewMethod[LeaseRequest, Lease](rpc.ControllerMethods+10, "control.acquire_lease", rpc.RoleDaemon)
	RenewLeaseMethod      = rpc.NewMethod[Lease, rpc.Empty](rpc.ControllerMethods+11, "control.renew_lease", rpc.RoleDaemon)
	RequestPermitMethod   = rpc.NewMethod[PermitRequest, rpc.Empty](rpc.ControllerMethods+12, "control.request_permit", rpc.RoleNode)
	ReturnPermitMethod    = rpc.NewMethod[PermitReturn, rpc.Empty](rpc.ControllerMethods+13, "control.return_permit", rpc.RoleNode)
	fetchPeerDeltasMethod = rpc.NewMethod[PollRequest, PollReply](rpc.ControllerMethods+14, "control.fetch_peer_deltas", followerRoles).
				AsVersionedQuery()
	FetchBackupMethod = rpc.NewMethod[SnapshotRequest, SnapshotReply](rpc.ControllerMethods+15, "control.fetch_backup", rpc.RoleAdmin)
	UploadMethod      = rpc.NewMethod[UploadRequest, rpc.Empty](rpc.ControllerMethods+16, "control.upload", rpc.RoleAdmin|rpc.RoleNode)
	RestoreMethod     = rpc.NewMethod[RestoreRequest, ChangeReply](rpc.ControllerMethods+17, "control.restore", rpc.RoleAdmin)

	// ChangeTenantKeyMethod needs rpc.GateCredentials.
	ChangeTenantKeyMethod = rpc.NewMethod[TenantKeyChange, ChangeReply](rpc.ControllerMethods+19, "control.change_tenant_key",
		rpc.RoleNode|rpc.RoleGateway)
)

// FirstInternalMethod is the first ID of the methods that controllers call on each other.
const FirstInternalMethod = rpc.ControllerMethods + 128

// ControllerPeer returns the identity of a controller. IDs start at 1, and are never reused.
func ControllerPeer(id uint32) rpc.Peer { return rpc.Peer{Role: rpc.RoleController, ID: id} }

// MakeRedirect returns the refusal of a controller that does not lead. leaderID, or 0 if it is
// unknown, travels in the error's Revision field.
func MakeRedirect(controllerID, leaderID uint32) error {
	return &rpc.Error{
		Code: rpc.CodeNotLeader, Message: fmt.Sprintf("controller_id=%d is not the leader", controllerID), Revision: uint64(leaderID),
	}
}

func parseRedirect(err error) (leaderID uint32) {
	if refusal, found := errors.AsType[*rpc.Error](err); found && refusal.Code == rpc.CodeNotLeader {
		return uint32(refusal.Revision)
	}
	return 0
}
