package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
)

// stopLeader begins an outage of the controllers, which startLeader ends.
func (c *controllers) stopLeader() {
	if c.leader != nil {
		c.leader.process.Kill()
		c.leader = nil
	}
}

// restoreControllers loses the state of all controllers, and restores an old backup with the catalog of the nodes.
func (o *operator) restoreControllers() bool {
	o.healFaults()
	o.runUntil(progressTimeout, func() error {
		if !slices.ContainsFunc(o.drawHosts(), func(h *host) bool { return h.node.current.Revision == o.getMap().Revision }) {
			return errors.New("no node has the current catalog")
		}
		return nil
	})
	o.controllers.stopLeader()
	o.runLoad(o.world.DrawDuration(8 * o.TimeScale))
	clusterTime := o.getClusterTime()
	encoded := testutil.MustSucceed(state.PrepareRestore(testutil.MustSucceed(state.Decode(o.backup)), o.getMap()))
	o.controllers.state = state.New()
	testutil.MustSucceed(o.controllers.applyCommand(state.Command{Restore: encoded}))
	o.controllers.revisions = append(o.controllers.revisions, o.getMap())
	// The history judges locks by the controllers' time, so the step precedes the first request.
	o.applyChange(controlapi.AdminChange{StepClusterTime: time.Duration(clusterTime-o.getClusterTime()) * time.Millisecond})
	o.controllers.startLeader(1)
	o.runLoad(o.world.DrawDuration(4 * o.TimeScale))
	o.requireChange(controlapi.AdminChange{ResumeRemovals: true})
	return true
}

func (o *operator) configureBucket(id catalog.BucketID, name string, document []byte) {
	configuration := &controlapi.BucketConfiguration{Bucket: id, Name: name, Document: document}
	o.client.runTask(func() {
		configuration.IfRevision = o.getMap().FindBucket(id).Revision
		_, err := o.client.controller.ChangeBucket(controlapi.BucketChange{Configure: configuration})
		if err != nil && !errors.Is(err, controlapi.ErrNotInForce) {
			o.reportViolation("configure bucket_id=%d name=%s: %w", id, name, err)
		}
	})
}

// writeVersions fills a new bucket under a random sequence of versioning states.
func (o *operator) writeVersions() (keys []catalog.Key) {
	bucket := o.createBucket(fmt.Sprint("restored-", o.getMap().Revision), nil)
	for index := range 4 {
		keys = append(keys, catalog.MakeObjectKey(bucket, fmt.Sprint(expiringPrefix, index)))
	}
	// The purge of an empty bucket would finish before its cancellation.
	o.client.runTask(func() { o.client.requireCode(o.client.putObject(keys[0], 100, object.PutInput{}), "") })
	states := []object.Versioning{object.Unversioned, object.VersioningEnabled, object.VersioningSuspended}
	for _, versioning := range states[:1+o.world.Random.IntN(len(states))] {
		if versioning != object.Unversioned {
			o.configureBucket(bucket, object.VersioningDocument, testutil.MustSucceed(new(object.Configuration).EncodeVersioning(versioning)))
		}
		o.client.runTask(func() {
			for range 1 + o.world.Random.IntN(8) {
				if key := sim.DrawElement(o.world, keys...); key == keys[0] || o.world.DrawBool(0.7) {
					o.client.putObject(key, 100, object.PutInput{})
				} else {
					o.client.deleteObject(key, "")
				}
			}
		})
	}
	return keys
}

func (o *operator) listAllVersions(keys []catalog.Key) (versions []modelVersion) {
	o.client.runTask(func() {
		for _, key := range keys {
			versions = append(versions, o.client.requireCode(o.client.listVersions(key), "").found...)
		}
	})
	return versions
}

// removeByMistake lets a purge order or a lifecycle rule work on bucket for a while, and withdraws it.
func (o *operator) removeByMistake(bucket catalog.BucketID) {
	isPurge := o.world.DrawBool(0.5)
	if isPurge {
		o.requireChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: bucket}})
	} else {
		rule := lifecycle.Rule{ID: "mistake", IsEnabled: true, ExpirationDays: o.world.Random.Int32N(2), NoncurrentDays: 1}
		document := testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
		o.configureBucket(bucket, object.LifecycleDocument, document)
	}
	o.world.RunFor(o.world.DrawDuration(15 * time.Second))
	o.requireChange(controlapi.AdminChange{PauseRemovals: true})
	if isPurge {
		o.requireChange(controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: bucket}})
	} else {
		o.configureBucket(bucket, object.LifecycleDocument, nil)
	}
}

// rewriteKey writes or deletes key, and returns its ETag or "".
func (o *operator) rewriteKey(key catalog.Key) (etag string) {
	o.client.runTask(func() {
		if o.world.DrawBool(0.7) {
			etag = o.client.requireCode(o.client.putObject(key, 100, object.PutInput{}), "").added.etag
		}
		if etag == "" || o.world.DrawBool(0.5) {
			etag = o.client.requireCode(o.client.deleteObject(key, ""), "").added.etag
		}
	})
	return etag
}

// restoreTrash requires that a restore is the inverse of a removal, and that a later write of a client wins.
func (o *operator) restoreTrash() bool {
	o.healFaults()
	retention := o.getMap().Settings.TrashRetention
	o.requireChange(controlapi.AdminChange{ChangeSettings: []string{"trash-retention=1h"}})
	keys := o.writeVersions()
	unchanged, rewritten := keys[:len(keys)-1], keys[len(keys)-1]
	expected := o.listAllVersions(unchanged)
	o.removeByMistake(keys[0].Bucket())
	if !slices.Equal(o.listAllVersions(unchanged), expected) {
		o.Counts["trash.changed_bucket"]++
	}
	expectedETag := o.rewriteKey(rewritten)
	for _, key := range keys {
		client := removal.Client{Environment: o.admin.getEnvironment(), Node: o.drawHosts()[0].id}
		var err error
		if !o.admin.Run(progressTimeout, func() { _, err = client.Restore(key, false) }) || err != nil {
			o.reportViolation("the restore of key=%v has not succeeded: error=%v", key, err)
		}
	}
	if current := append(o.listAllVersions([]catalog.Key{rewritten}), modelVersion{})[0]; current.etag != expectedETag {
		o.reportViolation("trash restore made version=%v of key=%v current, expected the client's etag=%q", current, rewritten, expectedETag)
	}
	actual := o.listAllVersions(unchanged)
	for _, version := range expected {
		if version.etag != "" && !slices.ContainsFunc(actual, func(other modelVersion) bool { return other.etag == version.etag }) {
			o.reportViolation("trash restore lost version=%v: versions=%v, expected %v", version, actual, expected)
		}
	}
	if !slices.Equal(actual, expected) {
		o.reportViolation("trash restore left versions=%v, expected %v", actual, expected)
	}
	// The checks at the end of a run expect every key with expiringPrefix to be gone. No rule would expire one
	// of these keys again, so the workload must not undelete it.
	o.history.lastExpiredKey = ""
	o.client.runTask(func() {
		for _, key := range keys {
			o.client.emptyKey(key)
		}
	})
	o.requireChange(controlapi.AdminChange{ResumeRemovals: true})
	o.requireChange(controlapi.AdminChange{ChangeSettings: []string{fmt.Sprint("trash-retention=", retention)}})
	return true
}
