package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/pki"
)

func newCredentialsCommand() *cobra.Command {
	return newGroupCommand("credentials", "Write new credentials and a configuration file for a process, or revoke credentials",
		addDryRunFlag(newAdminCommand("revoke IDENTITY", "Permanently refuse a gateway-ID, admin-ID or observer-ID", revokeIdentity)),
		newReplaceAuthorityCommand(),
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
		newIssueCommand("node NAME", "Write the files of a node and its daemon again",
			func(in *invocation, issuer *admin.Issuer) ([]string, error) {
				m, err := in.client.FetchUnconfirmedMap(in.Context())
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

func newReplaceAuthorityCommand() *cobra.Command {
	command := newCommand("replace-authority NEW_AUTHORITY CREDENTIALS...",
		"Write the three stages that move each credentials file to a new certificate authority")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var file config.Admin
		if getConfigPath(command) != "" {
			if err := loadConfig(command, &file); err != nil {
				return err
			}
		}
		var paths []string
		for _, credentialsPath := range arguments[1:] {
			stagePaths, err := admin.WriteReplacementStages(file.AuthorityPath, arguments[0], credentialsPath)
			if err != nil {
				return err
			}
			paths = append(paths, stagePaths...)
		}
		message := "Wrote these files. Restart every process with its stage 1 before any gets stage 2, and so on:\n  " + strings.Join(paths,
			"\n  ")
		return printMessage(command, map[string]any{"files": paths}, message)
	}
	return command
}

func revokeIdentity(in *invocation) error {
	peer, err := catalog.ParseRevocableIdentity(in.arguments[0])
	if err != nil {
		return usageError{err}
	}
	if !pki.HasValidChecksum(peer) {
		return newUsageError("identity=%v is mistyped: its checksum is wrong", peer)
	}
	if peer == in.client.Identity() {
		return fmt.Errorf("identity=%v is this administrator's own; revoke it as another administrator", peer)
	}
	message := fmt.Sprintf("Revoked %v. If the host is compromised, replace every secret that it held: see \"A stolen host\" in the runbooks.", peer)
	return in.applyChange(controlapi.AdminChange{RevokeIdentity: peer.String()}, message)
}
