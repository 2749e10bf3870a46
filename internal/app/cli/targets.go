package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/base/textfile"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/service/notification"
	"ringstore/internal/transport/rpc"
)

const targetHeader = "TARGET\tARN\tTENANTS\tENDPOINT\tBACKLOG\tDELAY\tDISCARDED\tERROR"

// targetFlags holds the flags of `target add` or `target set`.
type targetFlags struct {
	target                    catalog.Target
	address                   notification.Address
	tenantNames               []string
	authorityPath, secretPath string
	isUpdate                  bool
}

// newCommand takes the defaults of its flags from f.
func (f *targetFlags) newCommand(use, summary string) *cobra.Command {
	command := newAdminCommand(use, summary, f.putTarget)
	flags := command.Flags()
	flags.StringArrayVar(&f.tenantNames, "tenant", nil, "`name` of a tenant whose buckets may use the target; repeatable")
	flags.StringVar(&f.address.WebhookURL, "webhook", "", "`URL` that receives signed POST requests")
	flags.StringVar(&f.secretPath, "secret-file", "", "with --webhook, `file` with the signing secret (default: generate one)")
	flags.StringVar(&f.address.NATSURLs, "nats", "", "comma-separated `URLs` of NATS servers, as nats://[USER:PASSWORD@]HOST:PORT or tls://...")
	flags.StringVar(&f.address.Subject, "subject", "", "with --nats, a `subject` of an existing JetStream stream")
	flags.StringVar(&f.authorityPath, "ca-file", "", "PEM `file` with the receiver's certificate authority"+
		selectText(f.isUpdate, `, or "" for the system's (default: unchanged)`, " (default: the system's)"))
	flags.Int64Var(&f.target.MaxBacklog, "max-backlog", f.target.MaxBacklog, "undelivered `events` above which the oldest are discarded")
	flags.IntVar(&f.target.BatchSize, "batch-size", f.target.BatchSize, "most `events` in one request")
	return command
}

func newTargetCommand() *cobra.Command {
	add, set := targetFlags{target: catalog.Target{MaxBacklog: 10_000_000, BatchSize: 100}}, targetFlags{isUpdate: true}
	return newGroupCommand("target", "Manage the destinations of event notifications",
		add.newCommand("add NAME", "Register a webhook or a NATS JetStream subject, and print its ARN"),
		addConfirmationFlags(set.newCommand("set NAME", "Change the address or limits of a target, or replace its list of tenants")),
		newAdminCommand("list", "List the targets and their backlogs, without their secrets", func(in *invocation) error {
			targets, err := in.client.ListTargets(in.Context())
			if err != nil {
				return err
			}
			return printList(in.Command, "targets", targets, targetHeader, listTargetCells)
		}),
		addConfirmationFlags(newAdminCommand("remove NAME", "Remove a target, and discard its backlog", removeTarget)),
	)
}

// completeAddress checks the flags, reads their files, and returns the signing secret if it has generated one.
func (f *targetFlags) completeAddress() (signingSecret string, _ error) {
	isWebhook := f.address.WebhookURL != ""
	if isWebhook == (f.address.NATSURLs != "") || isWebhook == (f.address.Subject != "") || !isWebhook && f.secretPath != "" {
		return "", newUsageError("pass either --webhook URL [--secret-file FILE], or --nats URL --subject SUBJECT")
	}
	if f.authorityPath != "" {
		authority, err := textfile.Read(f.authorityPath)
		if err != nil || len(authority) == 0 {
			return "", cmp.Or(err, newUsageError("--ca-file=%s is empty", f.authorityPath))
		}
		f.address.AuthorityPEM = string(authority)
	}
	if f.secretPath != "" {
		secret, err := readSecretFile(f.secretPath)
		return "", cmp.Or(err, f.address.SetSigningKey(secret))
	}
	if isWebhook {
		signingSecret = f.address.GenerateSigningKey()
	}
	return signingSecret, nil
}

func (f *targetFlags) putTarget(in *invocation) (err error) {
	isPassed := in.Flags().Changed
	switch {
	case len(f.tenantNames) == 0 && !f.isUpdate:
		return newUsageError("pass at least one --tenant")
	case isPassed("max-backlog") && f.target.MaxBacklog < 1, isPassed("batch-size") && f.target.BatchSize < 1:
		return newUsageError("--max-backlog and --batch-size must be positive")
	}
	var signingSecret string
	if !f.isUpdate || slices.ContainsFunc([]string{"webhook", "secret-file", "nats", "subject", "ca-file"}, isPassed) {
		if signingSecret, err = f.completeAddress(); err != nil {
			return err
		}
		if f.target.Endpoint, err = f.address.DescribeEndpoint(); err != nil {
			return newUsageError("%w", err)
		}
		f.address.KeepsAuthority = f.isUpdate && !isPassed("ca-file")
		f.target.Credential = f.address.MakeCredential()
	}
	f.target.Name = in.arguments[0]
	var removedTenants []string
	if f.isUpdate {
		if removedTenants, err = in.client.ListRemovedTenants(in.Context(), f.target.Name, f.tenantNames); err != nil {
			return err
		}
	}
	writePlan := func(writer io.Writer) {
		writeRow(writer, "name", f.target.Name)
		writeRow(writer, "tenants to remove, with their backlogs", cmp.Or(strings.Join(removedTenants, ", "), "none"))
	}
	if in.isFlagTrue("dry-run") {
		return in.printOutcome(changeResult{}, map[string]any{"name": f.target.Name, "removed_tenants": removedTenants}, writePlan, "")
	}
	if len(removedTenants) > 0 {
		if err := in.requireConfirmation(f.target.Name, writePlan); err != nil {
			return err
		}
	}
	target, err := in.client.PutTarget(in.Context(), f.target, f.tenantNames, f.isUpdate, removedTenants...)
	if err != nil {
		return err
	}
	target.SigningSecret = signingSecret
	return printResult(in.Command, target, func(writer io.Writer) {
		writeRow(writer, "name", target.Name)
		writeRow(writer, "arn", target.ARN)
		if signingSecret != "" {
			writeRow(writer, "signing_secret", signingSecret)
			fmt.Fprintln(writer, "\nStore the signing secret now: no command shows it again.")
		}
	})
}

func listTargetCells(target admin.Target) []any {
	cells := []any{target.Name, target.ARN, strings.Join(target.TenantNames, ", "), target.Endpoint}
	if target.Status == nil {
		return append(cells, "?", "?", "?", target.QueueError)
	}
	delay := (time.Duration(target.DelayMilliseconds) * time.Millisecond).Round(time.Second)
	return append(cells, fmt.Sprintf("%d/%d", target.EventCount, target.MaxBacklog), delay, target.DiscardedCount, cmp.Or(target.LastError, "-"))
}

func removeTarget(in *invocation) error {
	targets, err := in.client.ListTargets(in.Context())
	index := slices.IndexFunc(targets, func(target admin.Target) bool { return target.Name == in.arguments[0] })
	if index < 0 {
		return cmp.Or(err, rpc.Errorf(rpc.CodeNotFound, "target=%q does not exist", in.arguments[0]))
	}
	target := targets[index]
	writePlan := func(writer io.Writer) {
		fmt.Fprintln(writer, targetHeader)
		writeRow(writer, listTargetCells(target)...)
	}
	result, err := in.commitConfirmedChange(controlapi.AdminChange{RemoveTarget: target.Name}, target.Name, writePlan)
	if err != nil {
		return err
	}
	return in.printOutcome(result, target, writePlan, "Removed "+target.Name+".")
}
