package seed

import (
	"context"
	"runtime"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
)

// hashTaskObjectCount is the number of names that one task hashes.
const hashTaskObjectCount = 1 << 20

// partitionContents is what one device stores of one partition. Its lists are in the order of their keys.
type partitionContents struct {
	placement ring.Placement
	// position is that of the device on the list of the partition.
	position int
	shards   []shardReference
	objects  []objectReference
}

type objectReference struct{ bucketIndex, objectIndex uint32 }

// shardReference is a listing shard with the objects in [startIndex, endIndex) of a bucket.
type shardReference struct {
	index                                         *listing.InitialIndex
	bucketIndex, shardIndex, startIndex, endIndex int
}

func (p *partitionContents) holdsRecords() bool { return p.position < len(p.placement.Primaries()) }

func (p *partitionContents) holdsCopies() bool { return p.position < len(p.placement.BlobPrimaries()) }

func (p *partitionContents) isVoter() bool { return p.position < len(p.placement.Voters()) }

// assignment holds the partitions of the devices of one node, which is on each list at most once.
type assignment struct {
	byDevice map[ring.DeviceID][]*partitionContents
	// withCopies is indexed by policy and partition index. It holds nil where the node stores no object.
	withCopies [ring.PolicyCount][]*partitionContents
}

func newAssignment(m *catalog.Map, devices []ring.DeviceID) *assignment {
	a := &assignment{byDevice: map[ring.DeviceID][]*partitionContents{}}
	for policy, policyRing := range m.Rings {
		if policyRing == nil {
			continue
		}
		a.withCopies[policy] = make([]*partitionContents, policyRing.PartitionCount())
		for index := range policyRing.PartitionCount() {
			placement, _ := m.FindPlacement(ring.MakePartitionID(ring.Policy(policy), index))
			// No move can end before a node has started, so all nodes see the same current list.
			placement.Next = nil
			position := slices.IndexFunc(placement.Current, func(device ring.DeviceID) bool { return slices.Contains(devices, device) })
			if position < 0 {
				continue
			}
			device, contents := placement.Current[position], &partitionContents{placement: placement, position: position}
			a.byDevice[device] = append(a.byDevice[device], contents)
			if contents.holdsCopies() {
				a.withCopies[policy][index] = contents
			}
		}
	}
	return a
}

func (a *assignment) findContents(partition ring.PartitionID) *partitionContents {
	return a.withCopies[partition.Policy()][partition.Index()]
}

// addObjects hashes the name of every object of the dataset, because the hash of a partition has no inverse.
func (a *assignment) addObjects(ctx context.Context, m *catalog.Map, buckets []bucket) error {
	type match struct {
		partition   ring.PartitionID
		objectIndex uint32
	}
	type task struct {
		bucketIndex, startIndex int
		matches                 []match
	}
	var tasks []task
	for bucketIndex := range buckets {
		for startIndex := 0; startIndex < buckets[bucketIndex].ObjectCount; startIndex += hashTaskObjectCount {
			tasks = append(tasks, task{bucketIndex: bucketIndex, startIndex: startIndex})
		}
	}
	err := runTasks(ctx, runtime.GOMAXPROCS(0), len(tasks), func(index int) error {
		var matches []match
		b, startIndex := buckets[tasks[index].bucketIndex], tasks[index].startIndex
		b.VisitNames(startIndex, min(startIndex+hashTaskObjectCount, b.ObjectCount), func(objectIndex int, name []byte) {
			if partition := m.LocateObjectName(b.entry, name); a.findContents(partition) != nil {
				matches = append(matches, match{partition, uint32(objectIndex)})
			}
		})
		tasks[index].matches = matches
		return nil
	})
	for _, finished := range tasks {
		for _, found := range finished.matches {
			contents := a.findContents(found.partition)
			contents.objects = append(contents.objects, objectReference{uint32(finished.bucketIndex), found.objectIndex})
		}
	}
	return err
}

// addShards divides each bucket into the fewest equal shards of at most maxEntryCount objects.
func (a *assignment) addShards(m *catalog.Map, buckets []bucket, maxEntryCount int) error {
	for bucketIndex, b := range buckets {
		shardCount := (b.ObjectCount + maxEntryCount - 1) / maxEntryCount
		getStartIndex := func(shardIndex int) int { return shardIndex * b.ObjectCount / shardCount }
		var splitNames []string
		for shardIndex := 1; shardIndex < shardCount; shardIndex++ {
			splitNames = append(splitNames, string(b.AppendName(nil, getStartIndex(shardIndex))))
		}
		index := listing.NewInitialIndex(b.entry.ID, splitNames)
		for shardIndex := range shardCount {
			placement, err := m.Locate(index.MakeShardKey(shardIndex))
			if err != nil {
				return err
			}
			if contents := a.findContents(placement.Partition); contents != nil {
				contents.shards = append(contents.shards,
					shardReference{index, bucketIndex, shardIndex, getStartIndex(shardIndex), getStartIndex(shardIndex + 1)})
			}
		}
	}
	return nil
}
