package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

const (
	defaultRegion         = "us-east-1"
	defaultPartitionCount = 16384
	statusPollInterval    = 500 * time.Millisecond
	outputDirectoryFlag   = "output-directory"
)

func addOutputDirectoryFlag(command *cobra.Command) *cobra.Command {
	command.Flags().StringP(outputDirectoryFlag, "o", ".", "`directory` for the credentials and configuration files")
	return command
}

func (in *invocation) openIssuer() (*admin.Issuer, error) {
	return in.client.OpenIssuer(in.Flag(outputDirectoryFlag).Value.String())
}

func describeFiles(paths []string) string {
	return "Wrote these files, each with its credentials in a .pem file beside it:\n  " + strings.Join(paths, "\n  ")
}

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Set up a cluster on real hosts", newClusterCreateCommand(), newClusterInitCommand())
}

func newClusterCreateCommand() *cobra.Command {
	command := addOutputDirectoryFlag(newCommand("create",
		"On the first controller's host: write the certificate authority and the files of that controller and the administrator"))
	command.Example = "  ringstore cluster create --controllers host1:7000,host2:7000,host3:7000 -o /etc/ringstore"
	list := command.Flags().String("controllers", "",
		"`HOST:PORT` of each of the 3 or 5 controllers, comma-separated, starting with this host (required)")
	host := admin.NewHost(rpc.RoleController)
	config.AddTemplateFlags(command.Flags(), host.File)
	command.RunE = func(command *cobra.Command, _ []string) error {
		controllers := strings.Fields(strings.ReplaceAll(*list, ",", " "))
		if err := config.CheckControllers(controllers); err != nil {
			return newUsageError("--controllers: %w", err)
		}
		host.Directory, host.Flags = command.Flag(outputDirectoryFlag).Value.String(), command.Flags()
		adminPath, controllerPath, err := host.CreateCluster(controllers)
		if err != nil {
			return err
		}
		paths, recoveryPath := []string{adminPath, controllerPath}, filepath.Join(host.Directory, admin.RecoveryKeyFileName)
		return printMessage(command, map[string]any{"admin_config": adminPath, "files": paths, "recovery_key": recoveryPath}, fmt.Sprintf(`%s
Keep %s secret and back it up: it issues all credentials.
%s

Start the controller:%s
Then create a token, and run "ringstore join controller ID" with it on the other controllers' hosts:
  export %s=%s
  ringstore token create controller --uses %d`,
			describeFiles(paths), admin.AuthorityFileName, describeRecoveryKey(recoveryPath), describeStartCommands(controllerPath),
			configVariable, quoteShellWord(adminPath), len(controllers)-1))
	}
	return command
}

func newClusterInitCommand() *cobra.Command {
	spec := controlapi.ClusterSpec{NeedsNonce: true, NeedsMasterKey: true}
	var expectedCount int
	command := newAdminCommand("init [NODE]...", "Build the rings from the nodes that have joined", func(in *invocation) (err error) {
		if spec.Nodes, err = in.parseNodeSpecs(in.arguments); err != nil {
			return err
		}
		joinedCount, err := in.waitForJoins(expectedCount)
		if err != nil {
			return err
		}
		nodeCount := joinedCount + len(spec.Nodes) - len(spec.ExcludedNodes)
		if minCount := ring.Hot.MinListLength(); nodeCount < minCount {
			return fmt.Errorf("node_count=%d, expected at least %d; run `ringstore join node` on more hosts", nodeCount, minCount)
		}
		for index := range spec.Nodes {
			spec.Nodes[index].ID = ring.NodeID(joinedCount + index + 1)
		}
		result, err := in.commitNewNodes(controlapi.AdminChange{Initialize: &spec}, spec.Nodes)
		if err != nil {
			return err
		}
		return printMessage(in.Command, result,
			fmt.Sprintf("The cluster is initialized with %d nodes.%s", nodeCount, describeNodeFiles(result.Files)))
	})
	command.Long = command.Short + ".\n\nEach NODE, of the form " + nodeArgumentSyntax +
		", adds a node without a token and writes its files for you to copy."
	command.Example = "  ringstore cluster init --wait-for-nodes 14 --partitions 16384"
	command.Flags().IntVar(&expectedCount, "wait-for-nodes", 0, "first wait until this `count` of nodes has joined")
	command.Flags().StringSliceVar(&spec.ExcludedNodes, "exclude", nil, "`name` of a node that joined by mistake; repeatable")
	command.Flags().StringVar(&spec.Region, "region", defaultRegion, "S3 region")
	command.Flags().IntVar(&spec.PartitionCount, "partitions", defaultPartitionCount,
		"number of partitions, which never changes; allow 100 for each future device")
	command.Flags().StringArrayVar(&spec.Settings, "set", nil, "cluster setting `NAME=VALUE`; repeatable")
	return addNodeSpecFlags(command)
}

// waitForJoins returns the number of nodes that wait for the initialization, once it reaches expectedCount.
func (in *invocation) waitForJoins(expectedCount int) (joinedCount int, err error) {
	err = admin.PollUntil(in.Context(), statusPollInterval, func() (bool, error) {
		status, err := in.client.GetStatus()
		if err != nil {
			return true, err
		}
		if status.Revision > 0 {
			return true, errors.New("the cluster is already initialized")
		}
		if count := len(status.PendingNodes); count != joinedCount && count < expectedCount {
			fmt.Fprintf(os.Stderr, "%d of %d nodes have joined\n", count, expectedCount)
		}
		joinedCount = len(status.PendingNodes)
		return joinedCount >= expectedCount, nil
	})
	return joinedCount, err
}
