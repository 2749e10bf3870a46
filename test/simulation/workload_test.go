package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
)

const (
	workloadGatewayCount = 3
	workersPerGateway    = 2
	// multiExtentSize exceeds the extent size of both policies.
	multiExtentSize = 8<<20 + 100
	// pagedVersionCount exceeds the number of versions from which a record spills to a page.
	pagedVersionCount = 18

	plainBucket     = "plain"
	versionedBucket = "versioned"
	// transientBucket is deleted or purged, and created again.
	transientBucket = "transient"
)

// workload issues random operations until the faults stop.
type workload struct {
	*cluster
	gateways []*gateway
	// actions and bucketNames repeat each element by its weight in this run.
	actions     []func(*gateway, catalog.Key)
	bucketNames []string
	// keyCount is the number of names in a bucket, apart from the expiring ones.
	keyCount int
	uploads  []*upload
	// activeWorkers counts the workers of each gateway that have not returned.
	activeWorkers    map[*gateway]int
	needsMultiExtent bool
	// needsPagedDelete makes the next action in the versioned bucket a deletePagedVersion.
	needsPagedDelete bool
	// isIdle makes the workers skip their operations.
	isIdle bool
}

func startWorkload(c *cluster, needsMultiExtent bool) *workload {
	w := &workload{
		cluster: c, activeWorkers: map[*gateway]int{}, keyCount: sim.DrawElement(c.world, 1, 4, 12), needsMultiExtent: needsMultiExtent,
	}
	for _, name := range []string{plainBucket, versionedBucket, transientBucket} {
		c.createBucket(name, w.drawConfigurations(name))
		w.bucketNames = append(w.bucketNames, slices.Repeat([]string{name}, sim.DrawElement(c.world, 1, 1, 8))...)
	}
	for _, action := range []struct {
		weight int
		run    func(*gateway, catalog.Key)
	}{
		{8, w.putObject}, {8, w.getObject}, {3, w.deleteObject}, {6, w.advanceUpload}, {1, w.changeLegalHold},
		{1, w.listBucket}, {1, w.changeBucket}, {2, w.restoreKey},
		{1, func(g *gateway, key catalog.Key) { g.listVersions(key) }},
		{1, func(g *gateway, key catalog.Key) { g.copyObject(w.drawKey(g.current.FindBucket(key.Bucket())), key) }},
	} {
		for range action.weight * sim.DrawElement(c.world, 1, 1, 4) {
			w.actions = append(w.actions, action.run)
		}
	}
	for range workloadGatewayCount {
		w.gateways = append(w.gateways, c.startGateway(w.startWorkers))
	}
	return w
}

func (w *workload) drawConfigurations(name string) map[string][]byte {
	rule := lifecycle.Rule{
		ID: "expire", IsEnabled: true, Filter: lifecycle.Filter{Prefix: expiringPrefix}, ExpirationDays: 1, NoncurrentDays: 1, AbortUploadDays: 2,
	}
	documents := w.makeNotificationDocuments()
	if name != transientBucket && w.world.DrawBool(0.5) {
		documents[object.LifecycleDocument] = testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{
			Rules: append(w.listTransitionRules(), rule),
		}))
	}
	if name == versionedBucket || name == transientBucket && w.world.DrawBool(0.3) {
		documents[object.VersioningDocument] = testutil.MustSucceed(new(object.Configuration).EncodeVersioning(object.VersioningEnabled))
		if w.world.DrawBool(0.6) {
			documents[object.LockDocument] = object.EncodeInitialLock()
		}
	}
	return documents
}

func (w *workload) startWorkers(g *gateway) {
	for range workersPerGateway {
		w.activeWorkers[g]++
		g.Go(func() {
			for !w.IsStopped() {
				if !w.isIdle {
					w.runAction(g)
				}
				// Workers wake at multiples of one period, so that their operations overlap.
				period := w.TimeScale / 2
				g.Sleep(period*time.Duration(1+w.world.Random.IntN(2)) - w.world.Now().Sub(sim.StartTime)%period +
					w.world.DrawDuration(8*time.Millisecond))
			}
			w.activeWorkers[g]--
		})
	}
}

func (w *workload) checkWorkersReturned() error {
	for index, g := range w.gateways {
		if w.activeWorkers[g] > 0 {
			return fmt.Errorf("a request of gateway_index=%d has not returned", index)
		}
	}
	return nil
}

func (w *workload) runAction(g *gateway) {
	name := sim.DrawElement(w.world, w.bucketNames...)
	if bucket := g.current.FindBucketByName(name); bucket != nil {
		action := sim.DrawElement(w.world, w.actions...)
		if w.needsPagedDelete && name == versionedBucket {
			w.needsPagedDelete, action = false, w.deletePagedVersion
		}
		action(g, w.drawKey(bucket))
		return
	}
	// Another gateway may have created it.
	_, _ = g.controller.ChangeBucket(controlapi.BucketChange{
		Create: &controlapi.BucketCreation{Tenant: tenantID, Name: name, Policy: w.options.policy, Configurations: w.drawConfigurations(name)},
	})
}

// drawKey prefers low indexes, so that some keys are contended and others outlive checkpoints and moves.
func (w *workload) drawKey(bucket *catalog.Bucket) catalog.Key {
	prefix, count := "key-", w.keyCount
	if bucket.Name == transientBucket {
		count = 2
	} else if bucket.Configurations[object.LifecycleDocument] != nil && w.world.DrawBool(0.3) {
		prefix, count = expiringPrefix, 3
	}
	return catalog.MakeObjectKey(bucket.ID, fmt.Sprint(prefix, w.world.Random.IntN(1+w.world.Random.IntN(count))))
}

// drawVersion returns one of the last versions that were written to key, or the zero version.
func (w *workload) drawVersion(key catalog.Key, skipRate float64) (selected modelVersion) {
	for _, o := range slices.Backward(w.history.operations[key]) {
		if o.added.id != "" {
			selected = o.added
			if !w.world.DrawBool(skipRate) {
				break
			}
		}
	}
	return selected
}

func (w *workload) drawSize() (size int, class string) {
	threshold := w.options.getStreamingThreshold()
	switch choice := w.world.Random.IntN(8); {
	case choice == 0 && w.needsMultiExtent:
		w.needsMultiExtent = false
		return multiExtentSize, "multi_extent"
	case choice == 0:
		return threshold + 1 + w.world.Random.IntN(64), "streamed"
	case choice == 1:
		return threshold - w.world.Random.IntN(64), "buffered"
	}
	return 16 + w.world.Random.IntN(200), "small"
}

func hasObjectLock(g *gateway, key catalog.Key) bool {
	return g.current.FindBucket(key.Bucket()).Configurations[object.LockDocument] != nil
}

func (w *workload) putObject(g *gateway, key catalog.Key) {
	var input object.PutInput
	if w.world.DrawBool(0.2) {
		input.Conditions.IfMatch = w.drawVersion(key, 0.2).etag
	} else if w.world.DrawBool(0.1) {
		input.Conditions.IfNoneMatch = "*"
	}
	if hasObjectLock(g, key) && w.world.DrawBool(0.4) {
		input.Attributes.Lock.Retention = object.Retention{
			Mode: object.Compliance, RetainUntil: w.getClusterTime() + w.world.DrawDuration(10*time.Second).Milliseconds(),
		}
	}
	size, class := w.drawSize()
	if g.putObject(key, size, input).code == "" {
		w.Counts["put."+class]++
	}
}

func (w *workload) getObject(g *gateway, key catalog.Key) {
	g.getObject(key, sim.DrawElement(w.world, "", "", "", w.drawVersion(key, 0.7).id), sim.DrawElement(w.world, 0, 0, 0, 30))
}

func (w *workload) deleteObject(g *gateway, key catalog.Key) {
	g.deleteObject(key, sim.DrawElement(w.world, "", w.drawVersion(key, 0.7).id))
}

// deletePagedVersion adds versions until the record spills, and deletes an early one. The other actions rarely get that far.
func (w *workload) deletePagedVersion(g *gateway, key catalog.Key) {
	var ids []object.VersionID
	for attempt := 0; attempt < 2*pagedVersionCount && len(ids) < pagedVersionCount && !w.IsStopped(); attempt++ {
		if o := g.putObject(key, 16, object.PutInput{}); o.code == "" {
			ids = append(ids, o.added.id)
		}
	}
	if len(ids) == pagedVersionCount {
		g.deleteObject(key, sim.DrawElement(w.world, ids[:pagedVersionCount/2]...))
	}
}

// changeLegalHold spares the transient bucket, whose purge must be able to finish.
func (w *workload) changeLegalHold(g *gateway, key catalog.Key) {
	if hasObjectLock(g, key) && g.current.FindBucket(key.Bucket()).Name != transientBucket {
		g.putLegalHold(key, w.drawVersion(key, 0.7).id, w.world.DrawBool(0.7))
	}
}

// advanceUpload lets all workers race on at most two uploads.
func (w *workload) advanceUpload(g *gateway, key catalog.Key) {
	if len(w.uploads) == 0 || len(w.uploads) == 1 && w.world.DrawBool(0.1) {
		if created := g.createUpload(key); created != nil {
			w.uploads = append(w.uploads, created)
		}
		return
	}
	u := w.uploads[w.world.Random.IntN(min(2, len(w.uploads)))]
	var o *operation
	switch choice := w.world.Random.IntN(8); {
	case choice < 4 || u.etags == [2]string{}:
		size, _ := w.drawSize()
		o = g.uploadPart(u, 1+choice%2, size)
	case choice < 7:
		o = g.completeUpload(u)
	default:
		o = g.abortUpload(u)
	}
	if o.code == "" && o.kind != kindUploadPart || o.code == object.CodeNoSuchUpload || o.code == object.CodeNoSuchBucket {
		w.uploads = slices.DeleteFunc(w.uploads, func(other *upload) bool { return other == u })
	}
}

func (w *workload) listBucket(g *gateway, key catalog.Key) {
	if _, err := g.listObjects(key.Bucket(), 1+w.world.Random.IntN(8)); err == nil {
		w.Counts["operation.list_objects"]++
	}
}

// restoreKey mostly deletes the lifecycle rule for the duration of the restore, which the rule could prevent. With the
// rule, the restore runs concurrently with expiries.
func (w *workload) restoreKey(g *gateway, key catalog.Key) {
	client := removal.Client{Environment: w.admin.getEnvironment(), Node: sim.DrawElement(w.world, w.hosts...).id}
	if w.getMap().FindBucket(key.Bucket()).Name != transientBucket {
		// The trash retention is short, so most other keys have no trash.
		key = cmp.Or(w.history.lastExpiredKey, key)
	}
	if w.world.DrawBool(0.3) {
		g.deleteObject(key, "")
	}
	w.admin.Go(func() {
		keepsRules, undeletes := w.world.DrawBool(0.3), w.world.DrawBool(0.4)
		w.history.undeletedKeys[key] = w.history.undeletedKeys[key] || undeletes
		if rules := w.getMap().FindBucket(key.Bucket()).Configurations[object.LifecycleDocument]; rules != nil && !keepsRules {
			w.configureLifecycle(key.Bucket(), nil)
			defer w.configureLifecycle(key.Bucket(), rules)
		}
		// The history sees the writes of the node, whatever the reply is.
		_, _ = client.Restore(key, undeletes)
	})
}

// configureLifecycle repeats the change until the controllers have committed it. A nil document deletes the rules.
func (w *workload) configureLifecycle(id catalog.BucketID, document []byte) {
	// A fault may skip days, so no timeout applies.
	waitUntil(w.admin, math.MaxInt64, func() bool {
		bucket := w.getMap().FindBucket(id)
		if bytes.Equal(bucket.Configurations[object.LifecycleDocument], document) {
			return true
		}
		change := &controlapi.BucketConfiguration{Bucket: id, IfRevision: bucket.Revision, Name: object.LifecycleDocument, Document: document}
		_, err := w.admin.controller.ChangeBucket(controlapi.BucketChange{Configure: change})
		return err == nil
	})
}

// changeBucket ignores failures: the checks follow the changes that the controllers commit.
func (w *workload) changeBucket(g *gateway, key catalog.Key) {
	switch bucket := g.current.FindBucket(key.Bucket()); {
	case bucket.Name == versionedBucket && !hasObjectLock(g, key):
		document := testutil.MustSucceed(new(object.Configuration).EncodeVersioning(sim.DrawElement(w.world, object.VersioningEnabled,
			object.VersioningSuspended)))
		_, _ = g.controller.ChangeBucket(controlapi.BucketChange{
			Configure: &controlapi.BucketConfiguration{
				Bucket: bucket.ID, IfRevision: bucket.Revision, Name: object.VersioningDocument, Document: document,
			},
		})
	case bucket.Name != transientBucket:
	case bucket.State == catalog.BucketPurging:
		if w.world.DrawBool(0.5) {
			w.admin.Go(func() {
				_, _ = w.admin.controller.Administer(controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: bucket.ID}})
			})
		}
	case w.world.DrawBool(0.15):
		w.admin.Go(func() {
			_, _ = w.admin.controller.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: bucket.ID}})
		})
	default:
		for index := range 2 {
			g.emptyKey(catalog.MakeObjectKey(bucket.ID, fmt.Sprint("key-", index)))
		}
		g.deleteBucket(bucket)
	}
}
