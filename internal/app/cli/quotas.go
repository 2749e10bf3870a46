package cli

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/admin"
)

func newQuotaCommand() *cobra.Command {
	return newGroupCommand("quota", "Limit the bytes and objects of tenants and buckets",
		newQuotaSetCommand(), newAdminCommand("list", "List the quotas", listQuotas))
}

func newQuotaSetCommand() *cobra.Command {
	var sizeText string
	var objectCount int64
	command := newSelectorCommand("set", "Change the limits of a tenant or bucket", func(in *invocation, bucketName, tenantName string) error {
		hasSize, hasCount := in.Flags().Changed("max-size"), in.Flags().Changed("max-objects")
		if !hasSize && !hasCount {
			return newUsageError("pass --max-size, --max-objects or both")
		}
		byteCount, err := humanize.ParseBytes(sizeText)
		if err != nil || byteCount > math.MaxInt64 {
			return newUsageError("--max-size=%q is not a size such as 500GB or 2TiB", sizeText)
		}
		err = in.client.EditQuota(in.Context(), bucketName, tenantName, func(quota *catalog.Quota) {
			if hasSize {
				quota.MaxByteCount = int64(byteCount)
			}
			if hasCount {
				quota.MaxObjectCount = objectCount
			}
		})
		if err != nil {
			return err
		}
		return listQuotas(in)
	})
	command.Flags().StringVar(&sizeText, "max-size", "0", "`size` such as 500GB or 2TiB; 0 removes the limit")
	command.Flags().Int64Var(&objectCount, "max-objects", 0, "`count` of objects; 0 removes the limit")
	return command
}

func listQuotas(in *invocation) error {
	quotas, err := in.client.ListQuotas(in.Context())
	if err != nil {
		return err
	}
	return printList(in.Command, "quotas", quotas, "TENANT\tBUCKET\tMAX SIZE\tMAX OBJECTS", func(quota admin.Quota) []any {
		return []any{
			quota.TenantName, quota.BucketName,
			selectText(quota.MaxByteCount > 0, formatBytes(quota.MaxByteCount), ""),
			selectText(quota.MaxObjectCount > 0, fmt.Sprint(quota.MaxObjectCount), ""),
		}
	})
}
