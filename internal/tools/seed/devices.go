// Package seed fills the devices of a new cluster with the objects of a bench.Dataset, before its nodes first start.
//
// Each node computes its own records, copies and listing shards from the dataset and the catalog, and contacts only the controllers.
//
// It cannot damage data:
//   - It refuses a cluster in which any device has started, and a directory that holds a device.
//   - A directory becomes a device only once it is complete.
//   - All that it writes is at or below register.InitialCheckpoint, so every write of a client supersedes it.
package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/tools/bench"
)

// runsPerThread evens out the threads. Each run ends with partly filled tables.
const runsPerThread = 8

// Options configures WriteDevices.
type Options struct {
	Dataset *bench.Dataset
	Devices []config.Device
	// AllowEmpty stands for the marker config.EmptyMarkerName in each directory.
	AllowEmpty bool
	// BucketTimeout bounds the wait for a CreateBuckets that runs at the same time.
	BucketTimeout time.Duration
	// ShardEntryCount defaults to listing.InitialShardEntryCount. It must be equal on all nodes.
	ShardEntryCount int
}

// Result describes what a node has stored.
type Result struct {
	ReplicaCount      int     `json:"replicas"`
	FragmentCount     int     `json:"fragments"`
	RecordCount       int     `json:"records"`
	ListingEntryCount int     `json:"listing_entries"`
	HashSeconds       float64 `json:"hash_seconds"`
	WriteSeconds      float64 `json:"write_seconds"`
}

// WriteDevices formats and fills the devices of the node of connection, except those that an earlier call has completed.
func WriteDevices(ctx context.Context, connection *member.Connection, options Options) (result Result, _ error) {
	waitContext, cancel := context.WithTimeout(ctx, options.BucketTimeout)
	defer cancel()
	planned := options.Dataset.ListBuckets()
	// After a timeout, fetchInputs names the missing bucket.
	_, _ = connection.Follower.WaitUntil(waitContext, func(m *catalog.Map) bool {
		return !slices.ContainsFunc(planned, func(b *bench.DatasetBucket) bool { return m.FindBucketByName(b.Name) == nil })
	})
	in, err := fetchInputs(connection, options.Dataset)
	if err != nil {
		return result, err
	}
	ids, err := resolveDevices(in.catalog, ring.NodeID(connection.Credentials.Peer().ID), options)
	if err != nil {
		return result, err
	}
	start, assigned := time.Now(), newAssignment(in.catalog, ids)
	err = assigned.addShards(in.catalog, in.buckets, cmp.Or(options.ShardEntryCount, listing.InitialShardEntryCount))
	if err := cmp.Or(err, assigned.addObjects(ctx, in.catalog, in.buckets)); err != nil {
		return result, err
	}
	result.HashSeconds, start = time.Since(start).Seconds(), time.Now()
	for index, setting := range options.Devices {
		partitions := assigned.byDevice[ids[index]]
		storageOptions := makeStorageOptions(in.catalog, ids[index], setting)
		err := storage.Create(storageOptions, func(loader *storage.Loader) error {
			if err := writePartitions(ctx, loader, in, partitions); err != nil {
				return err
			}
			_, err := fetchUnstartedMap(connection.Follower)
			return err
		})
		if errors.Is(err, storage.ErrAlreadyFormatted) && isSeeded(storageOptions, partitions) {
			err = nil
		}
		if err != nil {
			return result, err
		}
		result.addPartitions(partitions)
	}
	result.WriteSeconds = time.Since(start).Seconds()
	return result, nil
}

// isSeeded reports whether an earlier call has completed the device. It changes nothing.
func isSeeded(options storage.Options, partitions []*partitionContents) bool {
	options.ReadOnly = true
	device, err := storage.Open(options)
	if err != nil {
		return false
	}
	defer device.Close()
	checkpoints, err := register.ReadStoredCheckpoints(device)
	return err == nil && !slices.ContainsFunc(partitions, func(contents *partitionContents) bool {
		return contents.holdsRecords() && checkpoints[contents.placement.Partition] != register.InitialCheckpoint
	})
}

func fetchInputs(connection *member.Connection, dataset *bench.Dataset) (_ *inputs, err error) {
	in := &inputs{datasetDigest: dataset.ComputeDigest()}
	if in.catalog, err = fetchUnstartedMap(connection.Follower); err != nil {
		return nil, err
	}
	if in.buckets, err = resolveBuckets(in.catalog, dataset); err != nil || in.catalog.MasterKey == 0 {
		return in, err
	}
	keys := keyring.NewCache(connection.Environment, connection.Client)
	in.keyring = keys
	return in, keys.WaitForCurrentKey()
}

// resolveDevices returns the ID of each of options.Devices.
func resolveDevices(m *catalog.Map, node ring.NodeID, options Options) (ids []ring.DeviceID, _ error) {
	for _, setting := range options.Devices {
		entry := m.FindDeviceByName(node, setting.Name)
		if entry == nil {
			return nil, fmt.Errorf("node_id=%d has no device=%q in the cluster", node, setting.Name)
		}
		for _, directory := range setting.ListDirectories() {
			if !options.AllowEmpty && !config.HasEmptyMarker(directory) {
				return nil, fmt.Errorf("directory=%q lacks the file %s, which permits formatting it", directory, config.EmptyMarkerName)
			}
		}
		ids = append(ids, entry.ID)
	}
	return ids, nil
}

func makeStorageOptions(m *catalog.Map, id ring.DeviceID, setting config.Device) storage.Options {
	return storage.Options{
		Directory: setting.Directory, IndexDirectory: setting.IndexDirectory, CapacityBytes: uint64(setting.CapacityBytes),
		ClusterID: m.ClusterID, DeviceID: uint32(id), DeviceNonce: m.FindDevice(id).Nonce,
		PermitsFormat5: func() bool { return true },
	}
}

// writePartitions gives each run consecutive elements of partitions, which ascend.
func writePartitions(ctx context.Context, loader *storage.Loader, in *inputs, partitions []*partitionContents) error {
	threadCount := runtime.GOMAXPROCS(0)
	runs := slices.Collect(slices.Chunk(partitions, 1+len(partitions)/(threadCount*runsPerThread)))
	return runTasks(ctx, threadCount, len(runs), func(index int) error {
		return loader.WriteRun(func(addBatch func(*storage.Batch) error) error {
			e := &encoder{inputs: in, addBatch: addBatch}
			for _, contents := range runs[index] {
				if err := cmp.Or(ctx.Err(), e.writePartition(contents)); err != nil {
					return fmt.Errorf("write partition=%v: %w", contents.placement.Partition, err)
				}
			}
			return nil
		})
	})
}

func (r *Result) addPartitions(partitions []*partitionContents) {
	for _, contents := range partitions {
		if contents.placement.Partition.Policy() == ring.Hot {
			r.ReplicaCount += len(contents.objects)
		} else {
			r.FragmentCount += len(contents.objects)
		}
		if contents.holdsRecords() {
			r.RecordCount += len(contents.objects)
		}
		for _, shard := range contents.shards {
			r.ListingEntryCount += shard.endIndex - shard.startIndex
		}
	}
}
