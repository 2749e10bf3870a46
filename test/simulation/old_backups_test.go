package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// unobservedBucket has a model of its own, like an imported bucket.
const unobservedBucket = "unobserved"

// singleVersionKey has only a null version when versioning is enabled.
const singleVersionKey = "single"

// After a restore of any earlier backup without the nodes' catalogs, no version disappears or returns without a new command,
// and each DELETE takes effect.
func TestSimulationWithOldBackups(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 25, runOldBackupSimulation, outdatedStates...)
}

// backupModel changes the catalog of three kinds of bucket, and writes to them.
type backupModel struct {
	*gateway
	objects *object.Service
	imports *importModel
	links   *siteModel
	bucket  catalog.BucketID
	// names holds the keys of bucket, singleVersionKey first.
	names []string
}

func (m *backupModel) makeTarget(bucket catalog.BucketID, name string) object.Target {
	return object.Target{Bucket: bucket, Name: name, Authorizer: registertest.Authorizer{}}
}

func (m *backupModel) requireSuccess(send func() error) {
	m.runTask(func() {
		if err := send(); err != nil {
			m.reportViolation("a request has failed without a fault: %w", err)
		}
	})
}

func (m *backupModel) putKey(name string) {
	m.requireSuccess(func() error {
		body := fmt.Append(nil, m.world.Now())
		_, err := m.objects.Put(object.PutInput{
			Target: m.makeTarget(m.bucket, name), Payload: object.Payload{Reader: bytes.NewReader(body), Size: int64(len(body))},
		})
		return err
	})
}

func (m *backupModel) putRandomKeys() {
	for range 4 {
		m.putKey(sim.DrawElement(m.world, m.names[1:]...))
	}
}

func (m *backupModel) storeDocument(name string, document []byte) {
	change := &controlapi.BucketConfiguration{Bucket: m.bucket, IfRevision: m.getMap().FindBucket(m.bucket).Revision, Name: name, Document: document}
	testutil.MustSucceed(m.cluster.controllers.applyCommand(state.Command{ChangeBucket: &controlapi.BucketChange{Configure: change}}))
}

// planHistories returns sequences of steps, each of which withdraws every order that it gives.
func (m *backupModel) planHistories() [][]func() {
	rules := &lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "withdrawn", IsEnabled: true, ExpirationDays: 1, NoncurrentDays: 1}}}
	purge := &controlapi.PurgeSelector{Bucket: m.bucket}
	var replicated object.VersionID
	plainSteps := [][]func(){
		{func() { m.storeDocument(object.VersioningDocument, machine.Encode(object.VersioningEnabled)) }},
		{func() { m.storeDocument(object.LifecycleDocument, machine.Encode(rules)) }, func() { m.storeDocument(object.LifecycleDocument, nil) }},
		{func() { m.applyChange(controlapi.AdminChange{OrderPurge: purge}) }, func() { m.applyChange(controlapi.AdminChange{CancelPurge: purge}) }},
	}
	plain := []func(){func() { m.putKey(singleVersionKey) }, m.putRandomKeys}
	for _, index := range m.world.Random.Perm(len(plainSteps)) {
		plain = append(append(plain, plainSteps[index]...), m.putRandomKeys)
	}
	return [][]func(){plain, {
		func() { m.imports.waitForRun() },
		func() {
			m.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.imports.bucket, Finishes: true}})
		},
		func() {
			for _, name := range slices.Sorted(maps.Keys(m.importSource.histories)) {
				m.runTask(func() { m.imports.deleteImported(name, m.importSource.histories[name][0].ID) })
			}
		},
	}, {
		func() {
			m.requireSuccess(func() (err error) {
				replicated, err = m.links.putVersion(0, siteKey)
				return err
			})
			m.links.waitForSite(1)
		},
		func() { m.links.changeMode(1, modePrimary) },
		func() {
			m.requireSuccess(func() error {
				_, err := m.links.putVersion(0, siteKey)
				return err
			})
			m.requireSuccess(func() error { return m.links.deleteVersion(0, siteKey, replicated) })
		},
	}}
}

func (m *backupModel) listKey(bucket catalog.BucketID, name string) (described []string) {
	m.runUntil(time.Minute, func() (err error) {
		m.runTask(func() {
			var list object.VersionList
			list, err = m.objects.ListVersions(m.makeTarget(bucket, name), "", object.MaxPageSize)
			described = nil
			for _, version := range list.Versions {
				described = append(described, fmt.Sprint(version.LastModified.UnixMilli(), "/", version.ETag))
			}
		})
		return err
	})
	return described
}

func (m *backupModel) listAllKeys() (described []string) {
	namesByBucket := map[catalog.BucketID][]string{
		m.bucket: m.names, m.imports.bucket: slices.Sorted(maps.Keys(m.importSource.histories)),
		m.sites.buckets[0]: m.sites.names, m.sites.buckets[1]: m.sites.names,
	}
	for _, bucket := range slices.Sorted(maps.Keys(namesByBucket)) {
		for _, name := range namesByBucket[bucket] {
			described = append(described, fmt.Sprint(m.getMap().FindBucket(bucket).Name, "/", name, m.listKey(bucket, name)))
		}
	}
	return described
}

// outdatedStates names what a backup can hold although a later change has ended it.
var outdatedStates = []string{"backup.lifecycle", "backup.purge", "backup.import", "backup.link", "backup.unversioned"}

// drawBackup returns one of backups that holds the outdated state with name.
func (m *backupModel) drawBackup(backups []*state.State, name string) *state.State {
	m.Counts[name]++
	return sim.DrawElement(m.world, slices.DeleteFunc(backups, func(backup *state.State) bool {
		findBucket := backup.Map().FindBucket
		return !map[string]bool{
			"backup.lifecycle": object.HasLifecycle(findBucket(m.bucket)), "backup.purge": findBucket(m.bucket).State == catalog.BucketPurging,
			"backup.import": findBucket(m.imports.bucket).Import.IsOpen(), "backup.link": findBucket(m.sites.buckets[1]).Import.IsReplica(),
			"backup.unversioned": findBucket(m.bucket).Configurations[object.VersioningDocument] == nil,
		}[name]
	})...)
}

// checkWrites requires that a DELETE hides each key, and that it and a PUT spare its history.
func (m *backupModel) checkWrites() {
	for _, name := range m.names {
		before, target := m.listKey(m.bucket, name), m.makeTarget(m.bucket, name)
		m.requireSuccess(func() error {
			if _, err := m.objects.Delete(object.DeleteInput{Target: target}); err != nil {
				return err
			}
			if _, err := m.objects.Head(object.GetInput{Target: target}); object.GetCode(err) != object.CodeNoSuchKey {
				m.reportViolation("HEAD of key=%s has error=%v after its DELETE", name, err)
			}
			return nil
		})
		m.putKey(name)
		if after := m.listKey(m.bucket, name); !slices.Equal(after[min(2, len(after)):], before) {
			m.reportViolation("key=%s has versions=%v after a DELETE and a PUT, expected two above %v", name, after, before)
		}
	}
}

func runOldBackupSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, clusterOptions{
		policy: sim.DrawElement(world, ring.Hot, ring.Cold), partitionCount: 2, timeScale: time.Second, clusterVersion: rpc.SupportedClusterVersion,
		settings: []string{"node-down-after=2s", "checkpoint-interval=1s", "lifecycle-day=1h", "purge-grace=1h"}, recordsEvidence: true,
	})
	m := &backupModel{
		gateway: c.startGateway(func(*gateway) {}), imports: newImportModel(c, 3, 3), links: newSiteModel(c, 1, map[string][]byte{}),
		bucket: c.createBucket(unobservedBucket, nil), names: []string{singleVersionKey, "first", "second", "third"},
	}
	m.objects = c.newUnobservedObjects(m.clients)
	var backups []*state.State
	for histories := m.planHistories(); len(histories) > 0; {
		world.RunFor(5 * time.Second)
		backups = append(backups, testutil.MustSucceed(state.Decode(c.controllers.state.Snapshot().Encode())))
		index := world.Random.IntN(len(histories))
		histories[index][0]()
		histories[index] = histories[index][1:]
		histories = slices.DeleteFunc(histories, func(steps []func()) bool { return len(steps) == 0 })
	}
	expected := m.listAllKeys()
	c.restoreWithoutNodeCatalogs(m.drawBackup(backups, outdatedStates[seed%uint64(len(outdatedStates))]))
	world.RunFor(30 * time.Second)
	c.applyChange(controlapi.AdminChange{ConfirmBuckets: []catalog.BucketID{m.imports.bucket}})
	c.skipTime(3 * time.Hour)
	world.RunFor(time.Minute)
	if actual := m.listAllKeys(); !slices.Equal(actual, expected) {
		c.reportViolation("keys=%v after the restore, expected %v", actual, expected)
	}
	m.checkWrites()
	return c.collectResult()
}

func TestRestoredLinkSendsNothingUntilItIsConfirmed(t *testing.T) {
	s := newSiteScenario(t)
	s.restoreWithoutNodeCatalogs(testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode())))
	s.applyChange(controlapi.AdminChange{ConfirmBuckets: s.sites.buckets[1:]})
	(&importModel{gateway: s.gateway, bucket: s.sites.buckets[1]}).waitForRun()
	id := s.writeVersion(s.putVersion, 0, "")
	s.world.RunFor(time.Minute)
	s.requireStatus(1, id, "absent")
	s.applyChange(controlapi.AdminChange{ConfirmBuckets: s.sites.buckets[:1]})
	s.waitForSite(1)
	s.requireStatus(1, id, "REPLICA")
}
