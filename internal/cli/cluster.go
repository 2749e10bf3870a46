package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ringstore/internal/admin"
	"ringstore/internal/catalog"
	"ringstore/internal/config"
	"ringstore/internal/control"
)

const (
	defaultRegion         = "us-east-1"
	defaultPartitionCount = 16384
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
	command := addOutputDirectoryFlag(newCommand("create", "Step 1: write the certificate authority and the files of the administrator and the controllers"))
	command.Example = "  ringstore cluster create --controllers host1:7000,host2:7000,host3:7000 -o ./deployment"
	controllers := command.Flags().StringSlice("controllers", nil, "`HOST:PORT` of each of the 3 or 5 controllers, comma-separated (required)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := config.CheckControllers(*controllers); err != nil {
			return newUsageError("--controllers: %w", err)
		}
		paths, err := admin.CreateClusterFiles(command.Flag(outputDirectoryFlag).Value.String(), *controllers)
		if err != nil {
			return err
		}
		return printMessage(command, map[string]any{"admin_config": paths[0], "files": paths}, fmt.Sprintf(`%s
Keep %s secret and back it up: it issues all credentials.

Copy each controller's directory to its host, and run there:
  ringstore controller --config controller.toml --allow-empty   # omit --allow-empty after the first start
Then run here:
  export %s=%s
  ringstore cluster init %s...`, describeFiles(paths), admin.AuthorityFileName, configVariable, quoteShellWord(paths[0]), nodeArgumentSyntax))
	}
	return command
}

func newClusterInitCommand() *cobra.Command {
	var spec control.ClusterSpec
	command := newAdminCommand("init "+nodeArgumentSyntax+"...", "Step 2: build the rings on the running controllers and write the files of the first nodes", func(in *invocation) (err error) {
		if spec.Nodes, err = in.parseNodeSpecs(in.arguments); err != nil {
			return err
		}
		admin.AssignNodeIDs(catalog.NewMap(), spec.Nodes)
		// This call fails much sooner than the initialization if the controllers are not running.
		if _, err := in.client.GetStatus(); err != nil {
			return err
		}
		result, err := in.commitNewNodes(control.AdminChange{Initialize: &spec}, spec.Nodes)
		if err != nil {
			return err
		}
		return printMessage(in.Command, result, "The cluster is initialized."+describeNodeFiles(result.Files))
	})
	command.Example = "  ringstore cluster init n1=host1:7001@rack1 n2=host2:7001@rack2 ... --device disk0,disk1 -o ./deployment"
	command.Flags().StringVar(&spec.Region, "region", defaultRegion, "S3 region")
	command.Flags().IntVar(&spec.PartitionCount, "partitions", defaultPartitionCount, "number of partitions, which never changes; allow 100 for each future device")
	command.Flags().StringArrayVar(&spec.Settings, "set", nil, "cluster setting `NAME=VALUE`; repeatable")
	return addNodeSpecFlags(command)
}

func newCredentialsCommand() *cobra.Command {
	return newGroupCommand("credentials", "Write new credentials and a configuration file for a process",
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
