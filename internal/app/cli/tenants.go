package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/base/textfile"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

const (
	bucketHeader = "BUCKET\tID\tTENANT\tPOLICY\tSTATE"
	keyHeader    = "ACCESS KEY\tTENANT\tACCESS\tBUCKETS\tPREFIXES\tCREATED\tEXPIRES\tLAST USED\tLABEL"
)

func newTenantCommand() *cobra.Command {
	return newGroupCommand("tenant", "Create, list and suspend tenants",
		newAdminCommand("create NAME", "Create a tenant and its root key", func(in *invocation) error {
			return in.printNewKey(in.client.AddTenant(in.arguments[0]))
		}),
		newAdminCommand("list", "List the tenants", func(in *invocation) error {
			tenants, err := in.client.ListTenants(in.Context())
			if err != nil {
				return err
			}
			return printList(in.Command, "tenants", tenants, "TENANT\tID\tBUCKETS\tKEYS\tSTATE", func(tenant admin.Tenant) []any {
				state := selectText(tenant.IsPurging, "purging", selectText(tenant.IsSuspended, "suspended", "active"))
				return []any{tenant.Name, tenant.ID, tenant.BucketCount, tenant.KeyCount, state}
			})
		}),
		newSuspensionCommand("suspend NAME", "Refuse all access keys of a tenant, and keep its data", true),
		newSuspensionCommand("resume NAME", "End the suspension of a tenant", false),
	)
}

func newSuspensionCommand(usage, summary string, isSuspended bool) *cobra.Command {
	return newAdminCommand(usage, summary, func(in *invocation) error {
		change, err := in.client.PlanSuspension(in.Context(), in.arguments[0], isSuspended)
		if err != nil {
			return err
		}
		return in.applyChange(change, selectText(isSuspended, "Suspended ", "Resumed ")+in.arguments[0]+".")
	})
}

func newKeyCommand() *cobra.Command {
	var scope admin.KeyScope
	var accessKey, secretPath, label string
	var lifetime time.Duration
	var webIdentity admin.WebIdentity
	create := newAdminCommand("create TENANT", "Create an access key", func(in *invocation) error {
		secret, err := readExistingSecret(accessKey, secretPath)
		if err != nil {
			return err
		}
		requested := admin.Key{AccessKey: accessKey, SecretKey: secret, Label: label, WebIdentity: webIdentity, KeyScope: scope}
		if in.Flags().Changed("expires-in") {
			if lifetime <= 0 {
				return newUsageError("--expires-in=%v is not positive", lifetime)
			}
			requested.ExpiresAt = time.Now().Add(lifetime).Truncate(time.Millisecond).UTC()
		}
		return in.printNewKey(in.client.CreateKey(in.Context(), in.arguments[0], requested))
	})
	create.Flags().StringVar(&webIdentity.Issuer, "oidc-issuer", "", "`URL` of an OpenID Connect provider whose ID tokens obtain temporary credentials")
	create.Flags().StringVar(&webIdentity.Audience, "oidc-audience", "", "with --oidc-issuer, the required aud `claim`")
	create.Flags().StringVar(&webIdentity.Subject, "oidc-subject", "", "with --oidc-issuer, the `pattern` of the sub claim, with * and ?")
	create.Flags().StringVar(&label, "label", "", "`text` that describes the key in listings")
	create.Flags().DurationVar(&lifetime, "expires-in", 0, "lifetime of the key, such as 720h (default: no expiry)")
	create.Flags().StringVar(&accessKey, "access-key", "", "`ID` of an existing key, such as that of another store (default: generate one)")
	create.Flags().StringVar(&secretPath, "secret-file", "", "with --access-key, `file` with its secret key, such as /dev/stdin")
	create.Flags().BoolVar(&scope.IsReadOnly, "read-only", false, "permit only operations that change nothing")
	create.Flags().BoolVar(&scope.IsAppendOnly, "append-only", false, "permit only reads and the creation of objects that do not exist")
	create.Flags().StringArrayVar(&scope.BucketNames, "bucket", nil, "permit only the objects of the bucket with this `name`; repeatable")
	create.Flags().StringArrayVar(&scope.Prefixes, "prefix", nil, "with --bucket, only keys that start with this `text`; repeatable")
	create.Flags().BoolVar(&scope.MayConfigure, "allow-configuration", false, "with --bucket, also permit configuring and deleting the bucket")
	create.Flags().BoolVar(&scope.MayBypassLocks, "allow-lock-bypass", false,
		"with --bucket, also permit bypassing GOVERNANCE retention and lifting legal holds")
	create.Flags().BoolVar(&scope.IsRoot, "root", false, "create a root key, which no bucket policy can prevent from changing that policy")
	return newGroupCommand("key", "Create, list and revoke S3 access keys",
		create,
		newAdminCommand("list [TENANT]", "List the access keys, without their secrets", func(in *invocation) error {
			keys, err := in.client.ListKeys(in.Context(), in.Flags().Arg(0))
			if err != nil {
				return err
			}
			return printList(in.Command, "keys", keys, keyHeader, listKeyCells)
		}),
		addDryRunFlag(newAdminCommand("revoke ACCESS_KEY", "Revoke an access key; no request succeeds with it afterwards", revokeKey)),
	)
}

// readExistingSecret returns "" if neither flag is passed.
func readExistingSecret(accessKey, path string) (string, error) {
	if (accessKey == "") != (path == "") {
		return "", newUsageError("pass both --access-key and --secret-file, or neither")
	}
	if path == "" {
		return "", nil
	}
	// A mistake would be permanent, because the ID of a revoked key cannot be created again.
	secret, err := readSecretFile(path)
	if rest, found := strings.CutPrefix(secret, accessKey); found && strings.IndexAny(rest, ":,; ") == 0 {
		return "", newUsageError("--secret-file=%s: the file starts with the access key; expected only the secret", path)
	}
	return secret, err
}

// readSecretFile takes the value of --secret-file.
func readSecretFile(path string) (string, error) {
	secret, err := textfile.ReadSecret(path)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); err != nil && !isUnreadable {
		return "", newUsageError("--secret-file=%s: %v", path, err)
	}
	return secret, err
}

func listKeyCells(key admin.Key) []any {
	buckets := cmp.Or(strings.Join(key.BucketNames, ", "), "(all)")
	prefixes := selectText(len(key.Prefixes) == 0, "(all)", strings.Trim(fmt.Sprintf("%q", key.Prefixes), "[]"))
	formatTime := func(moment time.Time) string { return selectText(moment.IsZero(), "-", moment.Format(time.RFC3339)) }
	return []any{
		key.AccessKey, key.TenantName, describeKeyAccess(key.KeyScope) + selectText(key.WebIdentity.Issuer == "", "", ", OIDC"), buckets, prefixes,
		formatTime(key.CreatedAt), formatTime(key.ExpiresAt), formatTime(key.LastUsedAt), cmp.Or(key.Label, "-"),
	}
}

func describeKeyAccess(scope admin.KeyScope) string {
	switch {
	case scope.IsRoot:
		return "root"
	case scope.IsReadOnly:
		return "read-only"
	case scope.IsAppendOnly:
		return "append-only"
	}
	return "read-write" + selectText(scope.MayConfigure, ", configuration", "") + selectText(scope.MayBypassLocks, ", lock bypass", "")
}

func revokeKey(in *invocation) error {
	key, err := in.client.FetchKey(in.Context(), in.arguments[0])
	if rpc.GetCode(err) == rpc.CodeNotFound && !in.isFlagTrue("dry-run") {
		// An earlier command may have timed out after its commit. The controllers know such a key, and wait for the nodes again.
		return in.applyChange(controlapi.AdminChange{RevokeAccessKey: in.arguments[0]},
			in.arguments[0]+" is revoked, and the revocation is in force.")
	}
	if err != nil {
		return err
	}
	result, err := in.commitChange(controlapi.AdminChange{RevokeAccessKey: key.AccessKey})
	if err != nil {
		return err
	}
	plan := struct {
		admin.Key
		// RemainingKeys is read after the revocation, so that the root key can add no other.
		RemainingKeys []admin.Key `json:"keys_created_by_root_keys,omitempty"`
	}{Key: key}
	if key.IsRoot {
		if plan.RemainingKeys, err = in.client.ListKeys(in.Context(), key.TenantName); err != nil {
			return fmt.Errorf("%s List the keys that it has created: %w", result.selectMessage("The key is revoked."), err)
		}
		plan.RemainingKeys = slices.DeleteFunc(plan.RemainingKeys, func(other admin.Key) bool { return !other.IsCreatedByRootKey })
	}
	return in.printOutcome(result, plan, func(writer io.Writer) {
		fmt.Fprintln(writer, keyHeader)
		writeRow(writer, listKeyCells(key)...)
		if len(plan.RemainingKeys) > 0 {
			fmt.Fprintln(writer, "\nRoot keys of this tenant have created these keys, which stay valid. After a leak, revoke them too.\n"+keyHeader)
		}
		for _, remaining := range plan.RemainingKeys {
			writeRow(writer, listKeyCells(remaining)...)
		}
	}, "Revoked "+key.AccessKey+".")
}

func (in *invocation) printNewKey(key admin.Key, err error) error {
	if err != nil {
		return err
	}
	return printResult(in.Command, key, func(writer io.Writer) {
		writeRow(writer, "tenant", key.TenantName)
		writeRow(writer, "tenant_id", key.TenantID)
		writeRow(writer, "access_key", key.AccessKey)
		if key.RoleARN != "" {
			writeRow(writer, "role_arn", key.RoleARN)
		}
		if !key.ExpiresAt.IsZero() {
			writeRow(writer, "expires_at", key.ExpiresAt.Format(time.RFC3339))
		}
		if key.SecretKey != "" {
			writeRow(writer, "secret_key", key.SecretKey)
			fmt.Fprintln(writer, "\nStore the secret key now: no command shows it again.")
		}
	})
}

func newBucketCommand() *cobra.Command {
	return newGroupCommand("bucket", "List the buckets of all tenants, and recover dropped ones",
		newAdminCommand("list [TENANT]", "List the buckets", func(in *invocation) error {
			buckets, err := in.client.ListBuckets(in.Context(), in.Flags().Arg(0))
			if err != nil {
				return err
			}
			return printList(in.Command, "buckets", buckets, bucketHeader, listBucketCells)
		}),
		newAdminCommand("dropped", "List the buckets on the disks that a restore of the controllers has dropped", listDroppedBuckets),
		newAdminCommand("recover ID NAME TENANT", "Give a dropped bucket a name and an owner", recoverBucket),
	)
}

func listBucketCells(bucket admin.Bucket) []any {
	state := bucket.State
	if !bucket.PurgeAfter.IsZero() {
		state += " from " + bucket.PurgeAfter.Format(time.RFC3339)
	}
	return []any{bucket.Name, bucket.ID, bucket.TenantName, bucket.Policy, state}
}
