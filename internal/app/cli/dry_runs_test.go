package cli_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/spf13/cobra"

	"ringstore/internal/app/cli"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func listDryRunCommands(command *cobra.Command) (paths []string) {
	if command.Flags().Lookup("dry-run") != nil {
		paths = append(paths, strings.TrimPrefix(command.CommandPath(), "ringstore "))
	}
	for _, child := range command.Commands() {
		paths = append(paths, listDryRunCommands(child)...)
	}
	return paths
}

// formatConfiguration returns the catalog without the fields that the controllers change by themselves.
func (s *shell) formatConfiguration(cluster *devcluster.Cluster) string {
	snapshot := testutil.MustSucceed(cluster.Admin.FetchMap(s.Context())).Snapshot()
	snapshot.Revision, snapshot.Hashes, snapshot.TimeGaps = 0, nil, nil
	for index, node := range snapshot.Nodes {
		snapshot.Nodes[index] = &catalog.Node{Name: node.Name, Zone: node.Zone, Address: node.Address, IsRevoked: node.IsRevoked}
	}
	for index, device := range snapshot.Devices {
		snapshot.Devices[index] = &catalog.Device{
			Name: device.Name, Weight: device.Weight, Class: device.Class, IsRemoved: device.IsRemoved, IsDeclaredLost: device.IsDeclaredLost,
		}
	}
	return string(testutil.MustSucceed(json.Marshal(snapshot)))
}

// createDryRunSubjects creates a target, an import, a link between two buckets of cluster, and a backup.
func (s *shell) createDryRunSubjects(description devcluster.Description) {
	endpoint := description.Endpoints[0]
	endpointURL := "http://" + endpoint
	client := devclustertest.NewS3Client(endpoint, description.AccessKey, description.SecretKey)
	for _, name := range []string{"primary", "replica", "imported"} {
		testutil.MustSucceed(client.CreateBucket(s.Context(), &s3.CreateBucketInput{Bucket: &name}))
	}
	testutil.MustSucceed(client.PutBucketVersioning(s.Context(), &s3.PutBucketVersioningInput{
		Bucket: new("primary"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	s.requireNoError(s.putObject(client, "hot"))
	s.runLine("target add receiver --tenant dev --webhook http://127.0.0.1:1", 0)
	s.runLine("import imported --source-bucket hot --wait --source-endpoint "+endpointURL, 0)
	s.runLine(fmt.Sprintf("replication link primary --peer-bucket replica --endpoint %s --peer-endpoint %[1]s --peer-config %s",
		endpointURL, description.AdminConfigPath), 0)
	s.runLine("replication backfill replica", 0)
	s.runLine("controller backup state.backup", 0)
}

func testDryRuns(s *shell) {
	cluster := devclustertest.Start(s, devcluster.Options{Executable: s.executable, NodeCount: 6, PartitionCount: 8})
	description := cluster.Describe()
	s.environment = []string{
		"RINGSTORE_CONFIG=" + description.AdminConfigPath,
		"AWS_ACCESS_KEY_ID=" + description.AccessKey, "AWS_SECRET_ACCESS_KEY=" + description.SecretKey,
		"PEER_ACCESS_KEY_ID=" + description.AccessKey, "PEER_SECRET_ACCESS_KEY=" + description.SecretKey,
	}
	s.waitUntilHealthy()
	s.createDryRunSubjects(description)
	controllerAddress := s.runJSON("controller list", 0).getText("controllers.0.address")
	// The exit code is 1 where the command needs damage, or a state that this cluster does not have.
	exitCodes := map[string]int{
		"controller remove " + controllerAddress: 0, "controller restore state.backup": 1, "credentials revoke gateway-1": 0,
		"controller confirm --all": 0,
		"device add node-1 disk1":  0, "device declare-lost node-1": 1, "device remove node-1 disk0": 0,
		"device replace node-1 disk0 disk1": 0, "device reweight node-1 disk0 10": 0, "device set-class ssd node-1": 0,
		"imports finish imported": 0, "key revoke " + description.AccessKey: 0, "node add new=127.0.0.1:1": 0, "node approve node-1": 0,
		"node remove node-1": 0, "node replace node-1 new=127.0.0.1:1": 0, "node revoke node-1": 0, "node reweight node-1 50": 0,
		"node set-zone node-1 rack": 0, "partition rebuild hot/1": 1, "purge order --bucket hot": 0, "removals drop-lost-pages hot key": 1,
		"replication failback replica --peer-config " + description.AdminConfigPath: 0, "replication failover replica": 0,
		"replication unlink primary": 0, "ring set-class hot=any": 0, "target remove receiver": 0, "time step 1h": 0, "trash restore hot key": 0,
		"target set receiver --batch-size 7": 0,
	}
	untestedPaths, before := listDryRunCommands(cli.NewRootCommand()), s.formatConfiguration(cluster)
	for line, exitCode := range exitCodes {
		s.runLine(line+" --dry-run", exitCode)
		if after := s.formatConfiguration(cluster); after != before {
			s.Fatalf("ringstore %s --dry-run changed the catalog from\n%s\nto\n%s", line, before, after)
		}
		untestedPaths = slices.DeleteFunc(untestedPaths, func(path string) bool { return strings.HasPrefix(line, path+" ") })
	}
	if len(untestedPaths) > 0 {
		s.Errorf("commands=%q have --dry-run and no entry in exitCodes", untestedPaths)
	}
}
