package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

const (
	verifyConcurrency      = 16
	inspectionAttemptCount = 2
	// DefaultFindingLimit bounds the lists of objects in a result.
	DefaultFindingLimit = 100
	// DefaultVerifyRatePerDevice is in object bytes per second. A device reads 3 times that for hot objects, and 1.5 times for cold ones.
	DefaultVerifyRatePerDevice = 16 << 20
	verifySaveInterval         = 2 * time.Second
	verifyRequestInterval      = 10 * time.Second
	verifyRetryDelay           = time.Second
)

// VerifyOptions configures VerifyObjects. The zero VerifyOptions verifies all objects, and names none.
type VerifyOptions struct {
	// Bucket is empty for all buckets. Prefix requires Bucket.
	Bucket, Prefix string
	// BytesPerSecond limits the total size of the objects, each counted once. 0 selects DefaultVerifyRatePerDevice,
	// and math.MaxInt no limit.
	BytesPerSecond int
	// FindingLimit bounds each list of the result.
	FindingLimit int
	// ReportPath names the fixity report, which must not exist. StatePath names the file that holds the progress until
	// every partition is verified; it defaults to a file beside the report. Both are optional.
	ReportPath, StatePath string
	// ReportProgress, if not nil, is called after each partition, one call at a time. It counts the partitions of this run.
	ReportProgress func(doneCount, totalCount int)
}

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
	// ReportPath ends in ".partial" while a partition is unreadable.
	ReportPath           string `json:"report,omitempty"`
	ReportedVersionCount int64  `json:"reported_versions,omitempty"`
	// StatePath is set if the state was kept, because a partition is unreadable.
	StatePath string `json:"state,omitempty"`
}

// ImpairedObject names an object that is degraded, unavailable or lost.
type ImpairedObject struct {
	Bucket string        `json:"bucket"`
	Key    string        `json:"key"`
	Health repair.Health `json:"health"`
}

type verifier struct {
	options   VerifyOptions
	inspector *repair.Inspector
	maps      catalog.Source
	silence   *silenceFilter
	// The selected keys are [lower, upper). upper is empty for all buckets.
	lower, upper catalog.Key
	partitions   []ring.PartitionID
	stop         context.CancelCauseFunc

	// mutex makes the counts, the cursors and the report advance together. Nothing changes them once the context has ended.
	mutex sync.Mutex
	verifyState
	files *verifyFiles
}

// VerifyObjects makes the nodes read every copy that a chosen record references, and orders a survey of each
// partition in which one is missing or corrupt. It resumes from options.StatePath if that file exists.
func (c *Client) VerifyObjects(ctx context.Context, options VerifyOptions) (*Verification, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	v, err := newVerifier(connection.Environment, options)
	if err != nil {
		return nil, err
	}
	if v.files, err = openVerifyFiles(options, &v.verifyState); err != nil {
		return nil, err
	}
	defer v.files.close()

	ctx, v.stop = context.WithCancelCause(ctx)
	defer v.stop(nil)
	go func() {
		v.verifyPartitions(ctx, connection.Environment.Runtime)
		v.stop(errAllPartitionsVisited)
	}()
	go func() {
		// A long run must not delay the repair of what it has found. The last call below reports a lasting failure.
		_ = PollUntil(ctx, verifyRequestInterval, func() (bool, error) { return false, v.sendRequests(c, false) })
	}()
	saveErr := PollUntil(ctx, verifySaveInterval, func() (bool, error) {
		err := v.saveState()
		return err != nil, err
	})
	// Reads in progress are abandoned, so an interruption saves the state at once.
	v.stop(saveErr)
	saveErr = v.saveState()
	requestErr := v.sendRequests(c, true)
	if cause := context.Cause(ctx); !errors.Is(cause, errAllPartitionsVisited) {
		return nil, v.files.explainResumption(cause)
	}
	if err := cmp.Or(saveErr, requestErr); err != nil {
		return nil, v.files.explainResumption(err)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.keepWorstObjects()
	v.Result.PartitionCount = len(v.partitions)
	v.Result.SilentNodes = listNodeNames(v.maps.Current(), slices.Collect(maps.Keys(v.SilentDevices)))
	return &v.Result, v.files.finish(&v.verifyState)
}

var errAllPartitionsVisited = errors.New("all partitions were visited")

func newVerifier(environment catalog.Environment, options VerifyOptions) (*verifier, error) {
	m := environment.Maps.Current()
	if options.Prefix != "" && (options.Bucket == "" || catalog.MakeObjectKey(1, options.Prefix).Kind() != catalog.KindObject) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "prefix=%.64q needs a bucket, and at most %d bytes of UTF-8", options.Prefix,
			catalog.MaxNameLength)
	}
	v := &verifier{options: options, maps: environment.Maps, lower: repair.FirstCursor}
	scope := verifyScope{ClusterID: m.ClusterID, Bucket: options.Bucket, Prefix: options.Prefix}
	var bucket *catalog.Bucket
	if options.Bucket != "" {
		var err error
		if bucket, err = FindBucket(m, options.Bucket); err != nil {
			return nil, err
		}
		start, _ := catalog.MakeObjectRange(bucket.ID)
		scope.BucketID, v.lower = bucket.ID, start+catalog.Key(options.Prefix)
		v.upper = v.lower.PrefixEnd()
	}
	for placement := range m.AllPlacements() {
		if bucket == nil || placement.Partition.Policy() == bucket.Policy {
			v.partitions = append(v.partitions, placement.Partition)
		}
	}
	v.verifyState = makeVerifyState(scope)
	deviceCount := 0
	for device := range m.AllDevices() {
		if !device.IsDrained && !m.IsDeviceDown(device.ID) {
			deviceCount++
		}
	}
	v.silence = &silenceFilter{Transport: environment.Transport}
	environment.Transport = v.silence
	v.inspector = newInspector(environment)
	if options.BytesPerSecond != math.MaxInt {
		rate := cmp.Or(options.BytesPerSecond, max(deviceCount, 1)*DefaultVerifyRatePerDevice)
		v.inspector = v.inspector.WithThrottle(repair.NewThrottle(environment.Runtime, rate))
	}
	return v, nil
}

func (v *verifier) saveState() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.files.save(&v.verifyState)
}

// update calls change under the mutex, unless ctx has ended.
func (v *verifier) update(ctx context.Context, change func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if ctx.Err() == nil {
		change()
	}
}

// sendRequests skips the unfinished partitions unless isLast, because each request makes a survey in progress obsolete.
func (v *verifier) sendRequests(client *Client, isLast bool) error {
	v.mutex.Lock()
	requests := maps.Clone(v.Requests)
	maps.DeleteFunc(requests, func(partition ring.PartitionID, _ controlapi.SurveyReportKind) bool {
		_, isUnfinished := v.Cursors[partition]
		return isUnfinished && !isLast
	})
	v.mutex.Unlock()
	if err := client.requestSurveys(requests); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for partition := range requests {
		delete(v.Requests, partition)
	}
	return nil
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

// verifyPartitions visits the partitions that an earlier run has left unfinished, and then those that none has started.
func (v *verifier) verifyPartitions(ctx context.Context, runtime sched.Runtime) {
	var remaining []ring.PartitionID
	var resumedCount, doneCount int
	v.update(ctx, func() {
		resumedCount = len(v.Cursors)
		remaining = append(slices.Sorted(maps.Keys(v.Cursors)), v.partitions[min(v.StartedCount, len(v.partitions)):]...)
	})
	takenCount := 0
	sched.ForEach(runtime, len(remaining), verifyConcurrency, func(int) {
		var partition ring.PartitionID
		var cursor catalog.Key
		v.update(ctx, func() {
			partition = remaining[takenCount]
			if takenCount >= resumedCount {
				v.Cursors[partition] = []byte(v.lower)
				v.StartedCount++
			}
			cursor = catalog.Key(v.Cursors[partition])
			takenCount++
		})
		err := v.verifyPartition(ctx, partition, cursor)
		v.update(ctx, func() {
			if err == nil {
				delete(v.Cursors, partition)
			} else {
				v.Result.UnreadablePartitionCount++
			}
			if err != nil && len(v.Result.PartitionErrors) < v.options.FindingLimit {
				v.Result.PartitionErrors = append(v.Result.PartitionErrors, partition.String()+": "+err.Error())
			}
			doneCount++
			if v.options.ReportProgress != nil {
				v.options.ReportProgress(doneCount, len(remaining))
			}
		})
	})
}

func (v *verifier) verifyPartition(ctx context.Context, partition ring.PartitionID, cursor catalog.Key) (err error) {
	for progressAt := time.Now(); cursor != "" && err == nil && ctx.Err() == nil; {
		start := cursor
		var awaited ring.List
		err = retryInspection(ctx, func() (err error) {
			cursor, awaited, err = v.verifyPage(ctx, partition, start)
			if cursor != start {
				// A paced page can outlast several ring changes, so only attempts without progress count.
				return nil
			}
			return err
		})
		switch {
		case cursor != start:
			progressAt = time.Now()
		case time.Since(progressAt) > silenceTimeout:
			v.silence.recordTimeout(v.maps.Current(), awaited)
		default:
			sched.SleepContext(ctx, verifyRetryDelay)
		}
	}
	return err
}

// verifyPage records the objects from cursor on, up to the first one that depends on the awaited devices.
func (v *verifier) verifyPage(
	ctx context.Context, partition ring.PartitionID, cursor catalog.Key,
) (_ catalog.Key, awaited ring.List, _ error) {
	placement, _ := v.maps.Current().FindPlacement(partition)
	next, err := v.inspector.InspectRange(placement, cursor, v.upper, repair.ReadContents, func(objects []repair.Object) {
		for index := 0; index < len(objects) && len(awaited) == 0; index++ {
			awaited = v.silence.listAwaitedDevices(v.maps.Current(), &objects[index])
			if len(awaited) == 0 {
				cursor = objects[index].Key.Next()
				v.recordObject(ctx, partition, &objects[index])
			}
		}
	})
	if err == nil && len(awaited) == 0 {
		cursor = next
	}
	return cursor, awaited, err
}

func (v *verifier) recordObject(ctx context.Context, partition ring.PartitionID, inspected *repair.Object) {
	m := v.maps.Current()
	health := inspected.ComputeHealth(m)
	var versions []repair.ObjectVersion
	if v.options.ReportPath != "" {
		versions = v.inspector.ListVersions(inspected)
	}
	for _, version := range versions {
		// ListVersions reads manifests again. The totals must show a failure that the report shows.
		if !version.IsDeleted {
			health = max(health, version.Health)
		}
	}
	v.update(ctx, func() {
		v.addObject(m, partition, inspected, health)
		v.Cursors[partition] = []byte(inspected.Key.Next())
		for _, version := range versions {
			v.Result.ReportedVersionCount++
			v.files.appendRow(makeFixityRow(m, inspected.Key, version, time.Now()))
		}
	})
}

func (v *verifier) addObject(m *catalog.Map, partition ring.PartitionID, inspected *repair.Object, health repair.Health) {
	// A record that does not decode is unavailable.
	summary, _ := object.Summarize(inspected.Record.State)
	bucket := m.FindBucket(inspected.Key.Bucket())
	if summary.Current != nil && bucket != nil {
		v.Result.ObjectCount++
	}
	for _, device := range listSilentDevices(m, inspected) {
		v.SilentDevices[device] = true
	}
	for _, status := range inspected.Blobs {
		v.Result.ByteCount += status.Ref.ContentSize()
		v.Result.CorruptCopyCount += int64(status.CountCorruptCopies())
	}
	switch health {
	case repair.Misplaced:
		v.Result.MisplacedObjectCount++
	case repair.Degraded:
		v.Result.DegradedObjectCount++
	case repair.Unavailable:
		v.Result.UnavailableObjectCount++
	case repair.Lost:
		v.Result.LostObjectCount++
	}
	v.requestSurvey(partition, health)
	for _, status := range inspected.Blobs {
		if status.Ref.IsAnchored {
			anchored := repair.Object{Blobs: []*blob.Status{status}}
			v.requestSurvey(status.Placement.Partition, anchored.ComputeHealth(m))
		}
	}
	if health >= repair.Degraded {
		name := cmp.Or(bucket, &catalog.Bucket{Name: fmt.Sprintf("(dropped bucket %d)", inspected.Key.Bucket())}).Name
		v.addImpaired(ImpairedObject{Bucket: name, Key: inspected.Key.Name(), Health: health})
	}
}

func (v *verifier) requestSurvey(partition ring.PartitionID, health repair.Health) {
	if health == repair.Misplaced {
		v.Requests[partition] = cmp.Or(v.Requests[partition], controlapi.SurveyRequested)
	}
	if health >= repair.Degraded {
		v.Requests[partition] = controlapi.SurveyRefuted
	}
}

func (v *verifier) addImpaired(added ImpairedObject) {
	v.Result.Impaired = append(v.Result.Impaired, added)
	if len(v.Result.Impaired)/2 > v.options.FindingLimit {
		v.keepWorstObjects()
	}
}

func (v *verifier) keepWorstObjects() {
	slices.SortFunc(v.Result.Impaired, func(a, b ImpairedObject) int {
		return cmp.Or(cmp.Compare(b.Health, a.Health), cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key))
	})
	v.Result.Impaired = v.Result.Impaired[:min(len(v.Result.Impaired), v.options.FindingLimit)]
}
