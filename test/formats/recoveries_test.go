package formats_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

// recoveriesName is the file with the result of describeRecoveries. The first two archives lack it.
const recoveriesName = "recoveries.txt"

func runCommand(t *testing.T, cluster *devcluster.Cluster, arguments ...string) {
	t.Helper()
	testutil.RequireNoError(t, executeCommand(cluster, arguments...))
}

func executeCommand(cluster *devcluster.Cluster, arguments ...string) error {
	return executeCommandWithEnvironment(cluster, nil, arguments...)
}

func executeCommandWithEnvironment(cluster *devcluster.Cluster, environment []string, arguments ...string) error {
	command := exec.Command(cluster.Nodes()[0].Command[0], append(arguments, "--config", cluster.Describe().AdminConfigPath)...)
	command.Env = append(command.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}

func waitForSuccess(t *testing.T, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testutil.RequireNoError(t, admin.PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		err := check()
		return err == nil, err
	}))
}

// restartEmptyControllers kills silentNodes while no controller runs, so that the catalog still lists them as up.
func restartEmptyControllers(t *testing.T, cluster *devcluster.Cluster, silentNodes ...*devcluster.Process) {
	for _, controller := range cluster.Controllers() {
		testutil.RequireNoError(t, errors.Join(controller.Kill(), controller.EmptyDataDirectory()))
	}
	for _, node := range silentNodes {
		testutil.RequireNoError(t, node.Kill())
	}
	for _, controller := range cluster.Controllers() {
		testutil.RequireNoError(t, controller.Start())
	}
}

// restoreControllers stores skipped epochs, dropped bucket IDs and skipped time. With a silent node, it also stores the floors of IDs.
func restoreControllers(t *testing.T, cluster *devcluster.Cluster) {
	backupPath, silentNode := filepath.Join(t.TempDir(), "backup"), cluster.Nodes()[nodeCount-1]
	runCommand(t, cluster, "controller", "backup", backupPath)
	restartEmptyControllers(t, cluster, silentNode)
	runCommand(t, cluster, "controller", "restore", backupPath, "--force", "--yes")
	testutil.RequireNoError(t, errors.Join(silentNode.Start(), cluster.WaitUntilReady(t.Context())))
	runCommand(t, cluster, "time", "step", "1s", "--yes")
	runCommand(t, cluster, "removals", "resume")
}

// rebuildPartitions stores replaced disks, rebuild orders and rebuilt indexes. The cluster must hold no objects.
func rebuildPartitions(t *testing.T, cluster *devcluster.Cluster) {
	m := testutil.MustSucceed(cluster.Admin.FetchMap(t.Context()))
	for _, action := range []func(*devcluster.Process) error{
		(*devcluster.Process).Kill, (*devcluster.Process).EmptyDataDirectory, (*devcluster.Process).Start,
	} {
		for _, device := range m.Rings[ring.Hot].Placement(0).Current[:ring.Hot.CopyCount()] {
			testutil.RequireNoError(t, action(cluster.Nodes()[m.FindDevice(device).Node-1]))
		}
	}
	waitForSuccess(t, func() error {
		partitions, err := cluster.Admin.InspectQuorums(t.Context(), nil)
		if err == nil && len(admin.KeepLostQuorums(partitions)) == 0 {
			return errors.New("no partition has lost its quorum")
		}
		return err
	})
	runCommand(t, cluster, "partition", "rebuild", "--all", "--reason", "archive", "--yes")
	waitForSuccess(t, func() error {
		orders := testutil.MustSucceed(cluster.Admin.FetchMap(t.Context())).RebuildOrders
		if len(orders) == 0 || slices.ContainsFunc(orders, func(order *catalog.RebuildOrder) bool { return !order.IsFinished }) {
			return fmt.Errorf("order_count=%d, expected at least 1 and all finished", len(orders))
		}
		return nil
	})
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	for _, bucket := range []string{devcluster.HotBucket, devcluster.ColdBucket} {
		waitForSuccess(t, func() error {
			_, err := newClient(cluster).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket})
			return err
		})
	}
}

// returnOriginalDisk replaces the disk of a node with an empty one, and that with the original.
func returnOriginalDisk(t *testing.T, cluster *devcluster.Cluster) {
	node, originalDirectory := cluster.Nodes()[nodeCount-1], t.TempDir()
	testutil.RequireNoError(t, errors.Join(node.Stop(), node.CopyDataDirectory(originalDirectory), node.EmptyDataDirectory(), node.Start()))
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	testutil.RequireNoError(t, errors.Join(node.Stop(), node.ReplaceDataDirectory(originalDirectory), node.Start()))
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
}

// crashNodeAfterWrites leaves a node down, so that other coordinators repeat its last records and store obsolete ranges.
func crashNodeAfterWrites(t *testing.T, cluster *devcluster.Cluster) {
	const objectCount = 64
	client, m := newClient(cluster), testutil.MustSucceed(cluster.Admin.FetchMap(t.Context()))
	for index := range objectCount {
		key := fmt.Sprint("repeated/", index)
		input := &s3.PutObjectInput{Bucket: new(devcluster.HotBucket), Key: &key, Body: makeBody(key, 100)}
		testutil.MustSucceed(client.PutObject(t.Context(), input))
	}
	testutil.RequireNoError(t, cluster.Nodes()[m.FindDevice(m.Rings[ring.Hot].Placement(0).Current[0]).Node-1].Kill())
	// A change of a bucket has the partitions settled.
	testutil.MustSucceed(client.PutBucketTagging(t.Context(), &s3.PutBucketTaggingInput{
		Bucket: new(devcluster.HotBucket), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("reel"), Value: new("7")}}},
	}))
}

// describeRecoveries reads the fields of the catalog that a restore and a rebuild have set, and that no start changes.
func describeRecoveries(t *testing.T, cluster *devcluster.Cluster) string {
	m := testutil.MustSucceed(cluster.Admin.FetchMap(t.Context()))
	text := fmt.Sprintf("skipped_epochs=%v last_dropped_bucket=%d node_id_floor=%d\n", m.SkippedEpochs, m.LastDroppedBucket, m.NodeIDFloor)
	for _, order := range m.RebuildOrders {
		text += fmt.Sprintf("partition=%v last_bucket=%d\n", order.Partition, order.LastBucket)
	}
	if len(m.SkippedEpochs) == 0 || m.LastDroppedBucket == 0 || m.NodeIDFloor == 0 || len(m.RebuildOrders) == 0 {
		t.Fatalf("the catalog has %s, expected no zero value and a rebuild order", text)
	}
	return text
}
