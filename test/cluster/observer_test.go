package cluster_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/transport/rpc"
)

// observerMethods holds every method that an observer may call. None changes the cluster, or returns a secret key or an object's content.
var observerMethods = map[rpc.MethodID]string{
	rpc.ControllerMethods + 0:  "control.poll",
	rpc.ControllerMethods + 1:  "control.fetch_snapshot",
	rpc.ControllerMethods + 2:  "control.get_status",
	rpc.ControllerMethods + 4:  "control.preview",
	rpc.ControllerMethods + 14: "control.fetch_peer_deltas",
	rpc.ControllerMethods + 64: "control.renew_certificate",
	rpc.ControllerMethods + 66: "control.list_tokens",
	rpc.ControllerMethods + 80: "control.list_controllers",
	rpc.ControllerMethods + 97: "control.get_traffic",
	rpc.ControllerMethods + 98: "control.list_key_uses",
	rpc.RegisterMethods + 0:    "register.status",
	rpc.RegisterMethods + 32:   "register.observe",
	rpc.RegisterMethods + 66:   "register.list_undecided",
	rpc.RegisterMethods + 80:   "register.list_changed",
	rpc.BlobMethods + 73:       "redundancy.list_degraded",
	rpc.ListingMethods + 2:     "listing.usage",
	rpc.ListingMethods + 5:     "listing.get_boundaries",
	rpc.JobMethods + 3:         "jobs.get_status",
	rpc.RemovalMethods + 3:     "removal.query_log",
	rpc.NodeMethods + 128:      "activity.get_report",
	rpc.StreamMethods + 1:      "stream.get_status",
	rpc.ImportMethods + 0:      "import.get_progress",
}

func TestObserverReadsButChangesNothing(t *testing.T) {
	t.Parallel()
	h := &harness{Cluster: devclustertest.Start(t, devcluster.Options{NodeCount: 6, PartitionCount: 16, AreDaemonsStopped: true}), t: t}
	token, _, err := h.Admin.CreateJoinToken(controlapi.TokenSpec{Role: "observer", MaxUseCount: 1, Lifetime: time.Hour})
	h.requireNoError(err)
	host := admin.NewHost(rpc.RoleAdmin)
	host.Directory = t.TempDir()
	if _, err := host.Join(t.Context(), token); rpc.GetCode(err) != rpc.CodeForbidden {
		t.Fatalf("join as an administrator with an observer's token: error=%v, expected CodeForbidden", err)
	}
	host.Role = rpc.RoleObserver
	joined := testutil.MustSucceed(host.Join(t.Context(), token))
	var file config.Admin
	h.requireNoError(config.Load(joined.Files[0], &file, nil))
	observer := testutil.MustSucceed(admin.Open(file, time.Minute))
	defer observer.Close()

	checkObserverMethods(h, observer)
	// The first key arrives in a snapshot, and the second in a delta.
	h.runCommand("tenant create studio", 0, "")
	keys := slices.Collect(testutil.MustSucceed(observer.FetchMap(t.Context())).AllAccessKeys())
	for _, key := range keys {
		if key.Secret != "" || key.SealedSecret != nil {
			t.Errorf("the observer has the secret of access_key=%q", key.ID)
		}
	}
	if len(keys) != 2 {
		t.Errorf("key_count=%d, expected 2", len(keys))
	}

	flag := " --config " + joined.Files[0]
	for line, expected := range map[string]string{
		"status": "Version", "node list": "node-0", "device list": "node-0", "partition show hot/1": "node-", "tenant list": "studio",
		"key list": "studio", "bucket list": "hot", "usage": "(total)", "quota list": "TENANT", "removals log": "routine complete",
		"daemon list": "node-0", "token list": "observer", "node remove node-0 --dry-run": "Dry run", "settings list": "purge-grace",
	} {
		h.runCommand(line+flag, 0, expected)
	}
	for _, line := range []string{
		"tenant create other", "token create admin", "removals pause", "controller backup " + filepath.Join(t.TempDir(), "backup"),
	} {
		h.runCommand(line+flag, 1, "role=observer may not call")
	}
	h.runCommand("locate hot key"+flag, 1, "is read-only, and may not read the copies")
	h.runCommand("verify"+flag, 1, "is read-only, and may not read the copies")
	h.runCommand("trace"+flag, 1, "is read-only, and may not follow the requests")
	h.runCommand("credentials revoke "+joined.Identity, 0, "Revoked")
	h.runCommand("tenant list"+flag, 1, "revoked")
}

// checkObserverMethods calls every method ID of a controller and of a node, so it also covers methods that are added later.
func checkObserverMethods(h *harness, observer *admin.Client) {
	connection := testutil.MustSucceed(observer.Connect(h.t.Context()))
	permitted, refusedCount := map[rpc.MethodID]bool{}, 0
	for _, peer := range []rpc.Peer{controlapi.ControllerPeer(1), rpc.NodePeer(1)} {
		for id := rpc.ControllerMethods; id < 32<<8; id++ {
			method := rpc.NewMethod[rpc.Empty, rpc.Empty](id, "test.probe", rpc.RoleObserver)
			_, err := method.Call(connection.Environment.Runtime, connection.Endpoint, peer, &rpc.Empty{}, time.Now().Add(time.Minute))
			switch {
			case err != nil && strings.Contains(err.Error(), "unknown method_id"):
			case rpc.GetCode(err) == rpc.CodeForbidden && strings.Contains(err.Error(), "role=observer may not call"):
				refusedCount++
			case observerMethods[id] == "":
				h.t.Errorf("%v does not refuse method_id=%#x: error=%v", peer, id, err)
			default:
				permitted[id] = true
			}
		}
	}
	if len(permitted) != len(observerMethods) || refusedCount == 0 {
		h.t.Errorf("permitted=%v refused_count=%d, expected permitted=%v", permitted, refusedCount, observerMethods)
	}
}
