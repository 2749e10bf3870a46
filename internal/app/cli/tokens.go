package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Manage the tokens with which hosts join",
		newTokenCreateCommand(),
		newAdminCommand("list", "List the unexpired tokens, without their secrets", listTokens),
		newAdminCommand("revoke ID", "Delete a token; hosts that have joined with it stay", revokeToken),
	)
}

func newTokenCreateCommand() *cobra.Command {
	var spec controlapi.TokenSpec
	command := newAdminCommand("create ROLE", "Print a token for `ringstore join`; ROLE is node, controller, gateway, admin or observer",
		func(in *invocation) error {
			spec.Role = in.arguments[0]
			token, status, err := in.client.CreateJoinToken(spec)
			if err != nil {
				return err
			}
			return printMessage(in.Command, struct {
				controlapi.TokenStatus
				Token string `json:"token"`
			}{status, token.Encode()}, token.Encode())
		})
	command.Example = "  ringstore token create node --uses 240 > node.token"
	command.ValidArgs = []string{"node", "controller", "gateway", "admin", "observer"}
	command.Flags().IntVar(&spec.MaxUseCount, "uses", 1, "number of hosts that may join")
	command.Flags().DurationVar(&spec.Lifetime, "lifetime", time.Hour, "time until the token expires")
	command.Flags().StringVar(&spec.NodeName, "existing", "",
		"issue the credentials of the node with this `name` again, after they were lost or expired")
	return command
}

func listTokens(in *invocation) error {
	tokens, silentAddresses, err := in.client.ListTokens()
	if err != nil {
		return fmt.Errorf("list the tokens: %w", err)
	}
	if len(silentAddresses) > 0 {
		fmt.Fprintf(os.Stderr, "The list omits the tokens of controllers=%v, which did not answer.\n", silentAddresses)
	}
	return printList(in.Command, "tokens", tokens, "ID\tROLE\tNODE\tUSES\tEXPIRES", func(token controlapi.TokenStatus) []any {
		return []any{
			token.ID, token.Role, token.NodeName, fmt.Sprintf("%d of %d", token.UseCount, token.MaxUseCount),
			token.ExpiresAt.UTC().Format(time.RFC3339),
		}
	})
}

func revokeToken(in *invocation) error {
	id := in.arguments[0]
	switch revoked, silentAddresses, err := in.client.RevokeToken(id); {
	case err != nil:
		return fmt.Errorf("revoke token_id=%.12q: %w", id, err)
	case len(revoked) > 0:
		return printMessage(in.Command, changeResult{IsApplied: true}, "The token is revoked.")
	case len(silentAddresses) > 0:
		return fmt.Errorf("token_id=%.12q was not found, but controllers=%v did not answer", id, silentAddresses)
	}
	return fmt.Errorf("token_id=%.12q does not exist", id)
}
