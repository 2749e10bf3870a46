package cli

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/seed"
	"ringstore/internal/transport/rpc"
)

const (
	maxSeedTenantCount = 100_000
	// seedGCPercent spares collections of a small heap, because nearly every allocation of the encoders is short-lived.
	seedGCPercent = 300
)

func newSeedCommand() *cobra.Command {
	return newGroupCommand("seed", "Fill a new cluster with many small test objects, before its nodes first start",
		newSeedPlanCommand(), newSeedBucketsCommand(), newSeedDevicesCommand())
}

func newSeedPlanCommand() *cobra.Command {
	command := newCommand("plan", "Print a dataset, with new access keys, for the other subcommands and for bench --dataset")
	command.Example = "  ringstore seed plan --objects 1200000000 --tenants 300 --cold-share 0.3 --slices 30 > dataset.json"
	dataset, flags := bench.Dataset{Seed: rand.Uint64()}, command.Flags()
	objectCount := flags.Int64("objects", 1_000_000, "lowest number of objects")
	tenantCount := flags.Int("tenants", 1, "number of tenants, each with a hot and a cold bucket")
	coldShare := flags.Float64("cold-share", 0, "fraction of the objects in cold buckets, from 0 to 1")
	flags.Int64Var(&dataset.ObjectBytes, "size", 64, fmt.Sprintf("bytes of each object, at most %d", bench.MaxDatasetObjectBytes))
	flags.IntVar(&dataset.SliceCount, "slices", 1, "number of generators that can use the objects at once")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *tenantCount > maxSeedTenantCount {
			return newUsageError("tenants=%d exceeds %d", *tenantCount, maxSeedTenantCount)
		}
		for range *tenantCount {
			key := controlapi.GenerateAccessKey(0)
			dataset.Tenants = append(dataset.Tenants, bench.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
		}
		if err := dataset.SetObjectCount(*objectCount, *coldShare); err != nil {
			return newUsageError("%w", err)
		}
		return writeJSON(command.OutOrStdout(), dataset)
	}
	return command
}

// runSeedStep loads file, of which cluster is a part, and calls run with a connection of role and the dataset at path.
func runSeedStep(
	command *cobra.Command, path string, file config.File, cluster *config.Cluster, role rpc.Role,
	run func(*member.Connection, *bench.Dataset) error,
) error {
	dataset, err := bench.ReadDataset(path)
	if err != nil {
		return err
	}
	if err := loadConfig(command, file); err != nil {
		return err
	}
	connection, err := member.Connect(command.Context(), *cluster, role, "")
	if err != nil {
		return err
	}
	defer connection.Close()
	return run(connection, dataset)
}

func newSeedBucketsCommand() *cobra.Command {
	command := newCommand("buckets DATASET_FILE", "With an administrator's --config: create the tenants and buckets of a dataset")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var file config.Admin
		run := func(connection *member.Connection, dataset *bench.Dataset) error {
			if err := seed.CreateBuckets(command.Context(), connection, dataset); err != nil {
				return err
			}
			tenantCount, bucketCount := len(dataset.Tenants), len(dataset.ListBuckets())
			return printMessage(command, map[string]int{"tenants": tenantCount, "buckets": bucketCount},
				fmt.Sprintf("The cluster has the %d tenants and %d buckets of the dataset.", tenantCount, bucketCount))
		}
		return runSeedStep(command, arguments[0], &file, &file.Cluster, rpc.RoleAdmin, run)
	}
	return command
}

func newSeedDevicesCommand() *cobra.Command {
	command := newCommand("devices DATASET_FILE", "With a node's --config: format its devices with their share of a dataset")
	var options seed.Options
	addAllowEmptyFlag(command, &options.AllowEmpty)
	command.Flags().DurationVar(&options.BucketTimeout, "wait", 0, "`timeout` of the wait for the buckets of the dataset")
	command.Flags().IntVar(&options.ShardEntryCount, "shard-entries", 0,
		"objects in each listing shard, equal on all nodes (default: that of a grown index)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.ShardEntryCount < 0 {
			return newUsageError("shard-entries=%d is negative", options.ShardEntryCount)
		}
		debug.SetGCPercent(seedGCPercent)
		var file config.Node
		run := func(connection *member.Connection, dataset *bench.Dataset) error {
			options.Dataset, options.Devices = dataset, file.Devices
			result, err := seed.WriteDevices(command.Context(), connection, options)
			if err != nil {
				return err
			}
			return printMessage(command, result, fmt.Sprintf("Stored %d replicas, %d fragments, %d records and %d listing entries in %.1f s.",
				result.ReplicaCount, result.FragmentCount, result.RecordCount, result.ListingEntryCount, result.HashSeconds+result.WriteSeconds))
		}
		return runSeedStep(command, arguments[0], &file, &file.Cluster, rpc.RoleNode, run)
	}
	return command
}
