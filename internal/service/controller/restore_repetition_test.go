package controller

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// The client repeats a request at the next leader if the reply is lost. That leader has not received the backup.
func TestRepeatedRestoreSucceedsAtTheNextLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.eraseControllers(1)
	c.startControllers(1)
	sendRestore := func(id controlapi.RequestID, upload *controlapi.UploadRequest) error {
		c.getStatus()
		endpoint, peer, deadline := c.newEndpoint(rpc.Peer{Role: rpc.RoleAdmin}), controlapi.ControllerPeer(1), time.Now().Add(testTimeout)
		if upload != nil {
			testutil.MustSucceed(controlapi.UploadMethod.Call(sched.System{}, endpoint, peer, upload, deadline))
		}
		return getError(controlapi.RestoreMethod.Call(sched.System{}, endpoint, peer, &controlapi.RestoreRequest{ID: id, IsForced: true}, deadline))
	}
	testutil.RequireNoError(t, sendRestore(controlapi.RequestID{1}, &controlapi.UploadRequest{Data: backup, IsLast: true}))
	c.stopControllers(1)
	c.startControllers(1)
	testutil.RequireNoError(t, sendRestore(controlapi.RequestID{1}, nil))
	requireCode(t, sendRestore(controlapi.RequestID{2}, nil), rpc.CodeConflict)
}
