package cli

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/admin"
	"ringstore/internal/catalog"
	"ringstore/internal/config"
	"ringstore/internal/control"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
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
	command := addOutputDirectoryFlag(newCommand("create", "On the first controller's host: write the certificate authority and the files of that controller and the administrator"))
	command.Example = "  ringstore cluster create --controllers host1:7000,host2:7000,host3:7000 -o /etc/ringstore"
	list := command.Flags().String("controllers", "", "`HOST:PORT` of each of the 3 or 5 controllers, comma-separated, starting with this host (required)")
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
		paths := []string{adminPath, controllerPath}
		return printMessage(command, map[string]any{"admin_config": adminPath, "files": paths}, fmt.Sprintf(`%s
Keep %s secret and back it up: it issues all credentials.

Start the controller:%s
Then create a token, and run "ringstore join controller ID" with it on the other controllers' hosts:
  export %s=%s
  ringstore token create controller --uses %d`,
			describeFiles(paths), admin.AuthorityFileName, describeStartCommands(controllerPath), configVariable, quoteShellWord(adminPath), len(controllers)-1))
	}
	return command
}

func newClusterInitCommand() *cobra.Command {
	var spec control.ClusterSpec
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
		result, err := in.commitNewNodes(control.AdminChange{Initialize: &spec}, spec.Nodes)
		if err != nil {
			return err
		}
		return printMessage(in.Command, result, fmt.Sprintf("The cluster is initialized with %d nodes.%s", nodeCount, describeNodeFiles(result.Files)))
	})
	command.Long = command.Short + ".\n\nEach NODE, of the form " + nodeArgumentSyntax + ", adds a node without a token and writes its files for you to copy."
	command.Example = "  ringstore cluster init --wait-for-nodes 14 --partitions 16384"
	command.Flags().IntVar(&expectedCount, "wait-for-nodes", 0, "first wait until this `count` of nodes has joined")
	command.Flags().StringSliceVar(&spec.ExcludedNodes, "exclude", nil, "`name` of a node that joined by mistake; repeatable")
	command.Flags().StringVar(&spec.Region, "region", defaultRegion, "S3 region")
	command.Flags().IntVar(&spec.PartitionCount, "partitions", defaultPartitionCount, "number of partitions, which never changes; allow 100 for each future device")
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

func newCredentialsCommand() *cobra.Command {
	return newGroupCommand("credentials", "Write new credentials and a configuration file for a process, or revoke credentials",
		addDryRunFlag(newAdminCommand("revoke IDENTITY", "Permanently refuse the gateway-ID or admin-ID that join printed", revokeIdentity)),
		newIssueCommand("gateway", "Write the files of a stand-alone gateway", func(_ *invocation, issuer *admin.Issuer) ([]string, error) {
			path, err := issuer.WriteGatewayFiles()
			return []string{path}, err
		}),
		newIssueCommand("controller ID", "Write the files of a controller again", func(in *invocation, issuer *admin.Issuer) ([]string, error) {
			id, err := strconv.Atoi(in.arguments[0])
			if err != nil {
				return nil, newUsageError("controller_id=%q is not an integer", in.arguments[0])
			}
			path, err := issuer.WriteControllerFiles(id)
			return []string{path}, err
		}),
		newIssueCommand("node NAME", "Write the files of a node and its daemon again", func(in *invocation, issuer *admin.Issuer) ([]string, error) {
			m, err := in.client.FetchMap(in.Context())
			if err != nil {
				return nil, err
			}
			spec, err := admin.DescribeNode(m, in.arguments[0])
			if err != nil {
				return nil, err
			}
			return issuer.WriteNodeFiles(spec)
		}),
	)
}

func newIssueCommand(use, summary string, writeFiles func(*invocation, *admin.Issuer) ([]string, error)) *cobra.Command {
	return addOutputDirectoryFlag(newAdminCommand(use, summary, func(in *invocation) error {
		issuer, err := in.openIssuer()
		if err != nil {
			return err
		}
		paths, err := writeFiles(in, issuer)
		if err != nil {
			return err
		}
		return printMessage(in.Command, map[string]any{"files": paths}, describeFiles(paths))
	}))
}

func revokeIdentity(in *invocation) error {
	peer, err := catalog.ParseRevocableIdentity(in.arguments[0])
	if err != nil {
		return usageError{err}
	}
	if peer == in.client.Identity() {
		return fmt.Errorf("identity=%v is this administrator's own; revoke it as another administrator", peer)
	}
	message := fmt.Sprintf("Revoked %v. If the host is compromised, replace all S3 keys and revoke all join tokens.", peer)
	return in.applyChange(control.AdminChange{RevokeIdentity: peer.String()}, message)
}
