package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/service/notification"
	"ringstore/internal/transport/rpc"
)

const targetHeader = "TARGET\tARN\tTENANTS\tENDPOINT\tBACKLOG\tDELAY\tDISCARDED\tERROR"

// targetFlags holds the flags of `target add`.
type targetFlags struct {
	target                    catalog.Target
	address                   notification.Address
	tenantNames               []string
	authorityPath, secretPath string
	replaces                  bool
}

func newTargetCommand() *cobra.Command {
	var f targetFlags
	add := newAdminCommand("add NAME", "Register a webhook or a NATS JetStream subject, and print its ARN", f.addTarget)
	flags := add.Flags()
	flags.StringArrayVar(&f.tenantNames, "tenant", nil, "`name` of a tenant whose buckets may use the target; repeatable")
	flags.StringVar(&f.address.WebhookURL, "webhook", "", "`URL` that receives signed POST requests")
	flags.StringVar(&f.secretPath, "secret-file", "", "with --webhook, `file` with the signing secret (default: generate one)")
	flags.StringVar(&f.address.NATSURLs, "nats", "", "comma-separated `URLs` of NATS servers, as nats://[USER:PASSWORD@]HOST:PORT or tls://...")
	flags.StringVar(&f.address.Subject, "subject", "", "with --nats, a `subject` of an existing JetStream stream")
	flags.StringVar(&f.authorityPath, "ca-file", "", "PEM `file` with the receiver's certificate authority (default: the system's)")
	flags.Int64Var(&f.target.MaxBacklog, "max-backlog", 10_000_000, "undelivered `events` above which the oldest are discarded")
	flags.IntVar(&f.target.BatchSize, "batch-size", 100, "most `events` in one request")
	flags.BoolVar(&f.replaces, "replace", false, "replace all properties of an existing target, and keep its rules and backlog")
	return newGroupCommand("target", "Add, list and remove the destinations of event notifications",
		add,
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
	switch {
	case len(f.tenantNames) == 0:
		return "", newUsageError("pass at least one --tenant")
	case isWebhook == (f.address.NATSURLs != ""), isWebhook == (f.address.Subject != ""), !isWebhook && f.secretPath != "":
		return "", newUsageError("pass either --webhook URL [--secret-file FILE], or --nats URL --subject SUBJECT")
	}
	if f.authorityPath != "" {
		authority, err := os.ReadFile(f.authorityPath)
		if err != nil || len(authority) == 0 {
			return "", cmp.Or(err, newUsageError("--ca-file=%s is empty", f.authorityPath))
		}
		f.address.AuthorityPEM = string(authority)
	}
	if f.secretPath != "" {
		secret, err := os.ReadFile(f.secretPath)
		return "", cmp.Or(err, f.address.SetSigningKey(strings.TrimSpace(string(secret))))
	}
	if isWebhook {
		signingSecret = f.address.GenerateSigningKey()
	}
	return signingSecret, nil
}

func (f *targetFlags) addTarget(in *invocation) error {
	signingSecret, err := f.completeAddress()
	if err != nil {
		return err
	}
	f.target.Name, f.target.Credential = in.arguments[0], f.address.MakeCredential()
	if f.target.Endpoint, err = f.address.DescribeEndpoint(); err != nil {
		return newUsageError("%w", err)
	}
	target, err := in.client.AddTarget(in.Context(), f.target, f.tenantNames, f.replaces)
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
