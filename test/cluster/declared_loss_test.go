package cluster_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// losePower kills all processes, erases the memory of their hosts, and starts all but dead.
func (h *harness) losePower(dead ...*devcluster.Process) {
	h.requireNoError(applyToAll(h.Processes(), (*devcluster.Process).Kill))
	h.requireNoError(applyToAll(h.Processes(), (*devcluster.Process).EraseHostMemory))
	remaining := slices.DeleteFunc(h.Processes(), func(process *devcluster.Process) bool { return slices.Contains(dead, process) })
	h.requireNoError(applyToAll(remaining, (*devcluster.Process).Start))
}

// waitUntilPartitionsAwait returns a report in which exactly the partitions of node wait.
func (h *harness) waitUntilPartitionsAwait(node *devcluster.Process) (last *admin.Report) {
	h.waitForReport(func(report *admin.Report) bool {
		last = report
		if !hasFinding(report, "voters_awaited") {
			return false
		}
		plan, err := h.Admin.PlanLossDeclaration(h.t.Context(), node.Name, nil)
		return err == nil && len(plan.PartitionsAtRisk) == plan.PartitionCount && len(report.WaitingPartitions) == plan.PartitionCount
	})
	return last
}

func (h *harness) connectToGateway(nodeIndex int) *s3.Client {
	description := h.Describe()
	return devclustertest.NewS3Client(description.Endpoints[nodeIndex], description.AccessKey, description.SecretKey,
		func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
}

func (h *harness) requireUnavailableKey(report *admin.Report) {
	m := testutil.MustSucceed(h.Admin.FetchMap(h.t.Context()))
	for index := 0; ; index++ {
		key := fmt.Sprint("key", index)
		placement := testutil.MustSucceed(m.Locate(catalog.MakeObjectKey(m.FindBucketByName(devcluster.HotBucket).ID, key)))
		if !slices.Contains(report.WaitingPartitions, placement.Partition) {
			continue
		}
		_, err := h.connectToGateway(0).GetObject(h.t.Context(), &s3.GetObjectInput{Bucket: new(devcluster.HotBucket), Key: &key})
		if response, found := errors.AsType[*awshttp.ResponseError](err); !found || response.HTTPStatusCode() != http.StatusServiceUnavailable {
			h.t.Fatalf("GET in partition=%v: error=%v, expected status 503", placement.Partition, err)
		}
		return
	}
}

func (h *harness) waitForLeaderMetric(pattern string) {
	h.t.Helper()
	h.waitUntil("a metric of the leader matches "+pattern, func() bool {
		leader := h.Controllers()[testutil.MustSucceed(h.Admin.GetStatus()).LeaderID-1]
		response, err := http.Get("http://" + leader.MetricsAddress + "/metrics")
		h.requireNoError(err)
		defer response.Body.Close()
		return regexp.MustCompile(pattern).Match(testutil.MustSucceed(io.ReadAll(response.Body)))
	})
}

func (h *harness) waitForStartWithLoss(node *devcluster.Process) {
	h.waitUntil("the device has started with a loss", func() bool {
		device := (&keyFixture{harness: h}).findDevice(node)
		return !device.IsDeclaredLost && device.LostIncarnation == device.Incarnation
	})
}

func TestDeclaredLossEndsTheWaitAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{}, nil)
	h.runLoad(nil)
	dead := h.Nodes()[7]
	h.losePower(dead)
	report := h.waitUntilPartitionsAwait(dead)
	h.requireUnavailableKey(report)
	if first := report.Findings[0]; first.Code != "voters_awaited" || !strings.HasPrefix(first.Action, "start each node") {
		t.Errorf("findings=%+v, expected the first to advise starting the node", report.Findings)
	}
	waiting := report.WaitingPartitions[0].String()
	h.waitForLeaderMetric(`partitions_awaiting_voters\S* [1-9]`)
	h.runCommand("status --check", 1, "`ringstore device declare-lost node-7 --dry-run`")
	h.runCommand("partition show "+waiting, 0, "WAITS for node-7/")
	h.runCommand("node can-stop node-0", 1, "not confirmed")
	h.runCommand("device declare-lost node-0 --yes", 1, "is up")
	h.runCommand("device declare-lost node-7", 2, "--yes")
	h.runCommand("device declare-lost node-7 --dry-run", 0, " "+waiting+" ")
	h.runCommand("status --check --json", 1, "voters_awaited")

	h.runCommand("device declare-lost node-7 --yes", 0, "Declared lost")
	h.runCommand("device list", 0, "declared lost")
	h.verifyObjects()
	h.waitForLeaderMetric(`partitions_awaiting_voters\S* 0\n`)
	h.runCommand("device declare-lost node-7 --yes", 0, "No partition waits")
	h.requireNoError(h.WaitUntilReady(t.Context()))
	h.runLoad(nil)

	h.requireNoError(dead.Start())
	h.waitForStartWithLoss(dead)
	h.waitUntilHealthy()
	h.runCommand("verify --json", 0, `"degraded_objects": 0`)
	h.verifyObjects()
}

func TestRemovalOfAnAwaitedNodeNeedsItsDeclaredLoss(t *testing.T) {
	t.Parallel()
	h := &harness{Cluster: devclustertest.Start(t, devcluster.Options{NodeCount: 6, PartitionCount: 16}), t: t}
	f, dead := &keyFixture{h, h.connectToGateway(0)}, h.Nodes()[5]
	f.writeKeys("key", "value")
	f.losePower(dead)
	f.waitUntilPartitionsAwait(dead)
	f.runCommand("node remove node-5", 0, "Applied")
	if report := f.waitUntilPartitionsAwait(dead); report.Nodes[5].IsSafeToSwitchOff || report.Nodes[5].IsDrained() {
		t.Errorf("node=%+v, expected no drain verdict while partitions wait for it", report.Nodes[5])
	}
	f.runCommand("device declare-lost node-5 "+devcluster.DeviceName+" --yes", 0, "Declared lost")
	f.requireBodies("key", "value")
	f.runCommand("ring progress --wait", 0, "")
	f.waitUntilHealthy()
	f.requireBodies("key", "value")
}

func TestLossOfTheLastVoterOfAnIntactQuorumIsRefused(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, true)
	f.writeKeys("key", "value")
	emptied, dead := f.Nodes()[2:4], f.Nodes()[4]
	f.requireNoError(applyToAll(f.Nodes()[2:], (*devcluster.Process).Kill))
	f.requireNoError(applyToAll(emptied, (*devcluster.Process).EmptyDataDirectory))
	f.requireNoError(applyToAll(emptied, (*devcluster.Process).Start))
	for _, node := range emptied {
		f.waitForStartWithLoss(node)
	}
	f.waitUntilDown([]*devcluster.Process{dead})
	f.runCommand("device declare-lost node-4 --yes", 1, "without a quorum of intact voters")
	f.requireNoError(dead.Start())
	f.requireBodies("key", "value")
}
