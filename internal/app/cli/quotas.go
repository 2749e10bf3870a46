package cli

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/admin"
)

func newQuotaCommand() *cobra.Command {
	return newGroupCommand("quota", "Limit the storage and traffic of tenants and buckets",
		newQuotaSetCommand(), newAdminCommand("list", "List the quotas", listQuotas))
}

func newQuotaSetCommand() *cobra.Command {
	var sizeText, bandwidthText string
	var objectCount, requestRate int64
	command := newSelectorCommand("set", "Change the limits of a tenant or bucket", func(in *invocation, bucketName, tenantName string) error {
		if !slices.ContainsFunc([]string{"max-size", "max-objects", "max-request-rate", "max-bandwidth"}, in.Flags().Changed) {
			return newUsageError("pass --max-size, --max-objects, --max-request-rate or --max-bandwidth")
		}
		byteCount, err := humanize.ParseBytes(sizeText)
		if err != nil || byteCount > math.MaxInt64 {
			return newUsageError("--max-size=%q is not a size such as 500GB or 2TiB", sizeText)
		}
		// ParseBytes ignores case, and would read the bits of 100Mb as bytes.
		bandwidth, err := humanize.ParseBytes(strings.TrimSuffix(bandwidthText, "/s"))
		if err != nil || bandwidth > math.MaxInt64 || strings.Contains(bandwidthText, "b") {
			return newUsageError("--max-bandwidth=%q is not a number of bytes per second such as 100MB or 1GiB", bandwidthText)
		}
		applyFlag := func(name string, limit *int64, value int64) {
			if in.Flags().Changed(name) {
				*limit = value
			}
		}
		err = in.client.EditQuota(in.Context(), bucketName, tenantName, func(quota *catalog.Quota) {
			applyFlag("max-size", &quota.MaxByteCount, int64(byteCount))
			applyFlag("max-objects", &quota.MaxObjectCount, objectCount)
			applyFlag("max-request-rate", &quota.MaxRequestsPerSecond, requestRate)
			applyFlag("max-bandwidth", &quota.MaxBytesPerSecond, int64(bandwidth))
		})
		if err != nil {
			return err
		}
		return listQuotas(in)
	})
	command.Flags().StringVar(&sizeText, "max-size", "0", "`size` such as 500GB or 2TiB; 0 removes the limit")
	command.Flags().Int64Var(&objectCount, "max-objects", 0, "`count` of objects; 0 removes the limit")
	command.Flags().Int64Var(&requestRate, "max-request-rate", 0, "`count` of requests per second at all gateways; 0 removes the limit")
	command.Flags().StringVar(&bandwidthText, "max-bandwidth", "0", "`size` per second at all gateways, such as 100MB; 0 removes the limit")
	return command
}

func listQuotas(in *invocation) error {
	quotas, err := in.client.ListQuotas(in.Context())
	if err != nil {
		return err
	}
	const header = "TENANT\tBUCKET\tMAX SIZE\tMAX OBJECTS\tMAX REQUEST RATE\tMAX BANDWIDTH"
	return printList(in.Command, "quotas", quotas, header, func(quota admin.Quota) []any {
		return []any{
			quota.TenantName, quota.BucketName,
			selectText(quota.MaxByteCount > 0, formatBytes(quota.MaxByteCount), ""),
			selectText(quota.MaxObjectCount > 0, fmt.Sprint(quota.MaxObjectCount), ""),
			selectText(quota.MaxRequestsPerSecond > 0, fmt.Sprint(quota.MaxRequestsPerSecond, "/s"), ""),
			selectText(quota.MaxBytesPerSecond > 0, formatBytes(quota.MaxBytesPerSecond)+"/s", ""),
		}
	})
}
