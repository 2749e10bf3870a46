package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const (
	oldDiskKeyCount = 48
	// The results of readKeys that are not bodies.
	absentBody, unavailableBody = "absent", "unavailable"
)

// keyFixture is a cluster of five nodes with a fixed set of keys, which it reaches through node-0.
type keyFixture struct {
	*harness
	client *s3.Client
}

func startKeyFixture(t *testing.T, areDaemonsStopped bool) *keyFixture {
	cluster := devclustertest.Start(t, devcluster.Options{
		NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: areDaemonsStopped, Settings: []string{"checkpoint-interval=500ms"},
	})
	description := cluster.Describe()
	return &keyFixture{harness: &harness{Cluster: cluster, t: t}, client: s3.New(s3.Options{
		Region: description.Region, BaseEndpoint: new("http://" + description.Endpoints[0]), UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(description.AccessKey, description.SecretKey, ""),
	})}
}

// writeKeys deletes the keys with prefix if body is absentBody.
func (f *keyFixture) writeKeys(prefix, body string) {
	f.t.Helper()
	for index := range oldDiskKeyCount {
		bucket, key := new(devcluster.HotBucket), new(fmt.Sprint(prefix, index))
		f.waitUntil("a write succeeds", func() bool {
			var err error
			if body == absentBody {
				_, err = f.client.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: key})
			} else {
				_, err = f.client.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader(body)})
			}
			return err == nil
		})
	}
}

func (f *keyFixture) readKeys(prefix string, timeout time.Duration) []string {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	bodies := slices.Repeat([]string{unavailableBody}, oldDiskKeyCount)
	var group sync.WaitGroup
	for index := range bodies {
		group.Go(func() {
			input := &s3.GetObjectInput{Bucket: new(devcluster.HotBucket), Key: new(fmt.Sprint(prefix, index))}
			output, err := f.client.GetObject(ctx, input)
			if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent {
				bodies[index] = absentBody
			} else if err == nil {
				defer output.Body.Close()
				if body, err := io.ReadAll(output.Body); err == nil {
					bodies[index] = string(body)
				}
			}
		})
	}
	group.Wait()
	return bodies
}

func (f *keyFixture) requireBodies(prefix, expected string) {
	f.t.Helper()
	var bodies []string
	f.waitUntil("every key is readable", func() bool {
		bodies = f.readKeys(prefix, 30*time.Second)
		return !slices.Contains(bodies, unavailableBody)
	})
	if slices.ContainsFunc(bodies, func(body string) bool { return body != expected }) {
		f.t.Fatalf("prefix=%q: bodies=%q, expected %q", prefix, bodies, expected)
	}
}

// copyRunningNode returns an image of the data directory of node.
func (f *keyFixture) copyRunningNode(node *devcluster.Process) string {
	image := filepath.Join(f.t.TempDir(), "image")
	f.requireNoError(node.Pause())
	// SIGSTOP takes effect after the system calls in progress.
	time.Sleep(100 * time.Millisecond)
	f.requireNoError(errors.Join(node.CopyDataDirectory(image), node.Resume()))
	return image
}

func (f *keyFixture) findDevice(node *devcluster.Process) *catalog.Device {
	m := testutil.MustSucceed(f.Admin.FetchMap(f.t.Context()))
	return m.ListNodeDevices(m.FindNodeByName(node.Name).ID)[0]
}

// waitUntilDown waits until nodes, and no others, are marked down.
func (f *keyFixture) waitUntilDown(nodes []*devcluster.Process) {
	f.t.Helper()
	f.waitForReport(func(report *admin.Report) bool {
		return report.DownNodeCount == len(nodes) && !slices.ContainsFunc(report.Nodes, func(status controlapi.NodeStatus) bool {
			return status.IsDown != slices.ContainsFunc(nodes, func(node *devcluster.Process) bool { return node.Name == status.Name })
		})
	})
}

// rollBackDuringOutage kills node-1 and others, and starts node-1 from before write, of which no controller has heard.
func (f *keyFixture) rollBackDuringOutage(write func(), others ...*devcluster.Process) {
	node := f.Nodes()[1]
	f.requireNoError(applyToAll(f.Controllers(), (*devcluster.Process).Kill))
	image := f.copyRunningNode(node)
	write()
	// Checkpoints take the writes out of the change index, and peers record the positions.
	time.Sleep(5 * controlapi.HeartbeatInterval)
	f.requireNoError(applyToAll(append(others, node), (*devcluster.Process).Kill))
	f.requireNoError(node.ReplaceDataDirectory(image))
	f.requireNoError(applyToAll(append(f.Controllers(), node), (*devcluster.Process).Start))
}

func TestDiskRolledBackDuringControllerOutageIsRepaired(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, false)
	f.rollBackDuringOutage(func() { f.writeKeys("key", "saved") })
	f.waitUntilHealthy()
	f.runCommand("verify --json", 0, `"degraded_objects": 0`)
}

func TestDiskRolledBackDuringControllerOutageRevivesNothing(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, true)
	f.writeKeys("key", "deleted")
	omitted := f.Nodes()[2:4]
	f.rollBackDuringOutage(func() { f.writeKeys("key", absentBody) }, slices.Clone(omitted)...)
	f.waitUntilDown(omitted)
	if bodies := f.readKeys("key", 4*time.Second); slices.Contains(bodies, "deleted") {
		t.Errorf("bodies=%q, expected no deleted object", bodies)
	}
	if device := f.findDevice(f.Nodes()[1]); device.LostIncarnation != device.Incarnation {
		t.Errorf("device=%+v, expected a loss at its latest start", device)
	}
	f.requireNoError(applyToAll(omitted, (*devcluster.Process).Start))
	f.requireBodies("key", absentBody)
}

func TestOnlyCleanStopSparesSurvey(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, false)
	f.writeKeys("key", "saved")
	stopped, killed := f.Nodes()[1], f.Nodes()[2]
	f.requireNoError(errors.Join(stopped.Stop(), stopped.Start(), killed.Restart()))
	f.waitUntilHealthy()
	if device := f.findDevice(stopped); device.GetSurveyIncarnation() != 0 {
		t.Errorf("after a stop: device=%+v, expected no survey", device)
	}
	if device := f.findDevice(killed); device.GetSurveyIncarnation() != device.Incarnation || device.LostIncarnation != 0 {
		t.Errorf("after a crash: device=%+v, expected a survey and no loss", device)
	}
}

func (f *keyFixture) loadConfig(node *devcluster.Process) (file config.Node) {
	f.requireNoError(config.Load(node.Command[slices.Index(node.Command, "--config")+1], &file, nil))
	return file
}

// startClone runs node from image on other ports, and returns its RPC address.
func (f *keyFixture) startClone(node *devcluster.Process, image string) string {
	file := f.loadConfig(node)
	file.StateDirectory, file.Devices[0].Directory = filepath.Join(image, "state"), filepath.Join(image, devcluster.DeviceName)
	file.RPCAddress, file.MetricsAddress, file.HasGateway = findFreeAddress(f.t), findFreeAddress(f.t), false
	path := filepath.Join(f.t.TempDir(), "clone.toml")
	f.requireNoError(config.Save(path, &file))
	clone := exec.CommandContext(f.t.Context(), node.Command[0], "node", "--config", path)
	clone.SysProcAttr = devcluster.MakeChildAttributes()
	f.requireNoError(clone.Start())
	// The end of the test's context kills the clone.
	f.t.Cleanup(func() { _ = clone.Wait() })
	return file.RPCAddress
}

func findFreeAddress(t *testing.T) string {
	listener := testutil.MustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}

func TestCloneSupersedesOriginalAndIsRefilled(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, false)
	original := f.Nodes()[1]
	image := f.copyRunningNode(original)
	f.writeKeys("key", "saved")
	time.Sleep(3 * time.Second)
	address := f.startClone(original, image)
	f.waitUntil("the original exits", func() bool { return !original.IsRunning() })

	f.requireNoError(errors.Join(os.Truncate(original.LogPath, 0), original.Start()))
	f.waitUntil("the original refuses to start", func() bool { return !original.IsRunning() })
	if log := original.ReadLogTail(); !strings.Contains(log, "stop that process and delete") {
		t.Fatalf("the original did not refuse to start:\n%s", log)
	}
	f.runCommand("node set-address node-1 "+address, 0, "The address")
	f.runCommand("status --wait 90s", 0, "OK")
	f.runCommand("verify --json", 0, `"degraded_objects": 0`)

	// The operator returns to the original, which supersedes the clone.
	f.requireNoError(os.Remove(filepath.Join(original.DataDirectory, "state", "superseded")))
	f.writeKeys("later", "saved")
	f.requireNoError(original.Start())
	f.runCommand("node set-address node-1 "+f.loadConfig(original).RPCAddress, 0, "The address")
	f.waitUntilHealthy()
	f.runCommand("verify --json", 0, `"degraded_objects": 0`)
	f.requireBodies("later", "saved")
}

func TestVotersThatMissedRebuildChangeNothing(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, false)
	erased, omitted := f.Nodes()[:3], f.Nodes()[3:]
	// Restarts raise the ballots.
	for _, node := range omitted {
		f.requireNoError(node.Restart())
		f.requireNoError(f.WaitUntilReady(t.Context()))
	}
	for _, prefix := range []string{"kept", "overwritten", "deleted"} {
		f.writeKeys(prefix, "old")
	}
	time.Sleep(3 * time.Second)
	f.requireNoError(applyToAll(f.Nodes(), (*devcluster.Process).Kill))
	f.requireNoError(applyToAll(erased, (*devcluster.Process).EmptyDataDirectory))
	f.requireNoError(applyToAll(erased, (*devcluster.Process).Start))
	for _, node := range erased {
		f.waitUntil(node.Name+" has registered its empty disk", func() bool { return f.findDevice(node).LostIncarnation != 0 })
	}
	f.waitUntilDown(omitted)
	f.runCommand("partition rebuild --all --reason test --yes", 0, "Ordered")
	f.requireBodies("kept", absentBody)
	f.writeKeys("overwritten", "new")
	f.writeKeys("deleted", absentBody)
	f.writeKeys("created", "new")

	f.requireNoError(applyToAll(omitted, (*devcluster.Process).Start))
	f.waitUntilHealthy()
	expectedBodies := map[string]string{"kept": absentBody, "overwritten": "new", "deleted": absentBody, "created": "new"}
	// Without two of the rebuilt nodes, every quorum contains both that have returned.
	for _, absent := range [][]*devcluster.Process{nil, erased[1:]} {
		f.requireNoError(applyToAll(absent, (*devcluster.Process).Kill))
		for prefix, expected := range expectedBodies {
			f.requireBodies(prefix, expected)
		}
	}
}

func TestRebuildWaitsForSlowVoters(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, true)
	f.runCommand("settings set node-down-after=5m", 0, "")
	f.writeKeys("key", "saved")
	erased := f.Nodes()[:3]
	runWithDelayedAction := func(action func(*devcluster.Process) error, line, expected string) {
		t.Helper()
		finished := make(chan error, 1)
		time.AfterFunc(3*time.Second, func() { finished <- applyToAll(erased, action) })
		defer func() { f.requireNoError(<-finished) }()
		f.runCommand(line, 0, expected)
	}
	f.requireNoError(applyToAll(erased, (*devcluster.Process).Kill))
	f.requireNoError(applyToAll(erased, (*devcluster.Process).EmptyDataDirectory))
	// No heartbeat shows the loss yet.
	runWithDelayedAction((*devcluster.Process).Start, "partition rebuild --all --dry-run", "hot/15 ")
	f.waitForReport(func(report *admin.Report) bool { return hasFinding(report, "quorum_lost") })
	for _, selector := range []string{"--all", "hot/15"} {
		f.requireNoError(applyToAll(erased, (*devcluster.Process).Pause))
		runWithDelayedAction((*devcluster.Process).Resume, "partition rebuild --dry-run "+selector, "hot/15 ")
	}
}
