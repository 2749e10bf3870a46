package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
)

const (
	verifyConcurrency      = 16
	inspectionAttemptCount = 2
	// DefaultFindingLimit bounds the lists of objects in a result.
	DefaultFindingLimit = 100
)

// Verification is the result of reading every referenced copy.
type Verification struct {
	PartitionCount int `json:"partitions"`
	// ObjectCount counts the keys that a GET finds. The other counts also cover keys that have only
	// noncurrent versions, trashed versions or open uploads.
	ObjectCount            int64 `json:"objects"`
	MisplacedObjectCount   int64 `json:"misplaced_objects"`
	DegradedObjectCount    int64 `json:"degraded_objects"`
	UnavailableObjectCount int64 `json:"unavailable_objects"`
	LostObjectCount        int64 `json:"lost_objects"`
	CorruptCopyCount       int64 `json:"corrupt_copies"`
	ByteCount              int64 `json:"bytes"`
	// UnreadablePartitionCount counts the partitions whose objects may be missing from all other counts.
	UnreadablePartitionCount int      `json:"unreadable_partitions"`
	PartitionErrors          []string `json:"partition_errors"`
	SilentNodes              []string `json:"silent_nodes"`
	// Impaired holds the worst objects.
	Impaired []ImpairedObject `json:"impaired"`
}

// ImpairedObject names an object that is degraded, unavailable or lost.
type ImpairedObject struct {
	Bucket string        `json:"bucket"`
	Key    string        `json:"key"`
	Health repair.Health `json:"health"`
}

type verifier struct {
	inspector    *repair.Inspector
	maps         catalog.Source
	findingLimit int

	mutex         sync.Mutex
	result        Verification
	silentDevices map[ring.DeviceID]struct{}
	// requests holds what the controllers must learn of each partition with an incomplete object.
	requests map[ring.PartitionID]controlapi.SurveyReportKind
}

// VerifyCluster makes the nodes read every copy that a chosen record references, and orders a survey of each
// partition in which one is missing or corrupt.
// findingLimit bounds each list of the result. reportProgress is called after each partition, one call at a time.
func (c *Client) VerifyCluster(ctx context.Context, findingLimit int, reportProgress func(doneCount, totalCount int)) (*Verification, error) {
	inspector, environment, err := c.connectInspector(ctx)
	if err != nil {
		return nil, err
	}
	v := &verifier{
		inspector: inspector, maps: environment.Maps, findingLimit: findingLimit, silentDevices: map[ring.DeviceID]struct{}{},
		requests: map[ring.PartitionID]controlapi.SurveyReportKind{},
		result:   Verification{PartitionErrors: []string{}, Impaired: []ImpairedObject{}},
	}
	var partitions []ring.PartitionID
	for placement := range environment.Maps.Current().AllPlacements() {
		partitions = append(partitions, placement.Partition)
	}
	sched.ForEach(environment.Runtime, len(partitions), verifyConcurrency, func(index int) {
		err := v.verifyPartition(ctx, partitions[index])
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if err != nil {
			if v.result.UnreadablePartitionCount++; len(v.result.PartitionErrors) < v.findingLimit {
				v.result.PartitionErrors = append(v.result.PartitionErrors, partitions[index].String()+": "+err.Error())
			}
		}
		v.result.PartitionCount++
		reportProgress(v.result.PartitionCount, len(partitions))
	})
	v.keepWorstObjects()
	v.result.SilentNodes = listNodeNames(environment.Maps.Current(), slices.Collect(maps.Keys(v.silentDevices)))
	return &v.result, cmp.Or(c.requestSurveys(v.requests), ctx.Err())
}

func (c *Client) requestSurveys(requests map[ring.PartitionID]controlapi.SurveyReportKind) error {
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(requests)), controlapi.MaxSurveyListLength) {
		exchange := &controlapi.SurveyExchange{}
		for _, partition := range batch {
			exchange.Reports = append(exchange.Reports, controlapi.SurveyReport{Kind: requests[partition], Partition: partition})
		}
		if _, err := c.ExchangeSurveys(exchange); err != nil {
			return fmt.Errorf("order the repair of partition_count=%d: %w", len(requests), err)
		}
	}
	return nil
}

// retryInspection repeats inspect, which fails if the placement changes while it runs.
func retryInspection(ctx context.Context, inspect func() error) error {
	attemptCount := 0
	return PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		err := inspect()
		attemptCount++
		return err == nil || attemptCount == inspectionAttemptCount, err
	})
}

func (v *verifier) verifyPartition(ctx context.Context, partition ring.PartitionID) (err error) {
	for cursor := repair.FirstCursor; cursor != "" && err == nil && ctx.Err() == nil; {
		err = retryInspection(ctx, func() error {
			placement, _ := v.maps.Current().FindPlacement(partition)
			next, err := v.inspector.InspectPage(placement, cursor, repair.ReadContents, func(objects []repair.Object) {
				for index := range objects {
					v.addObject(partition, &objects[index])
				}
				cursor = objects[len(objects)-1].Key.Next()
			})
			if err == nil {
				cursor = next
			}
			return err
		})
	}
	return err
}

func (v *verifier) addObject(partition ring.PartitionID, inspected *repair.Object) {
	m := v.maps.Current()
	health := inspected.ComputeHealth(m)
	// A record that does not decode is unavailable.
	summary, _ := object.Summarize(inspected.Record.State)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if summary.Current != nil {
		v.result.ObjectCount++
	}
	for _, device := range listSilentDevices(m, inspected) {
		v.silentDevices[device] = struct{}{}
	}
	for _, status := range inspected.Blobs {
		v.result.ByteCount += int64(status.Ref.Size)
		v.result.CorruptCopyCount += int64(status.CountCorruptCopies())
	}
	switch health {
	case repair.Misplaced:
		v.result.MisplacedObjectCount++
	case repair.Degraded:
		v.result.DegradedObjectCount++
	case repair.Unavailable:
		v.result.UnavailableObjectCount++
	case repair.Lost:
		v.result.LostObjectCount++
	}
	if health == repair.Misplaced {
		v.requests[partition] = cmp.Or(v.requests[partition], controlapi.SurveyRequested)
	}
	if health >= repair.Degraded {
		v.requests[partition] = controlapi.SurveyRefuted
		v.addImpaired(ImpairedObject{m.FindBucket(inspected.Key.Bucket()).Name, inspected.Key.Name(), health})
	}
}

func (v *verifier) addImpaired(added ImpairedObject) {
	if v.result.Impaired = append(v.result.Impaired, added); len(v.result.Impaired)/2 > v.findingLimit {
		v.keepWorstObjects()
	}
}

func (v *verifier) keepWorstObjects() {
	slices.SortFunc(v.result.Impaired, func(a, b ImpairedObject) int {
		return cmp.Or(cmp.Compare(b.Health, a.Health), cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key))
	})
	v.result.Impaired = v.result.Impaired[:min(len(v.result.Impaired), v.findingLimit)]
}
