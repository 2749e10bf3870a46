package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

const importTimeout = 5 * time.Minute

func TestSimulationWithImport(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 24, runImportSimulation, "import.deleted", "import.repeated", "import.skipped", "request.import.run_batch")
}

func TestSimulationWithImportReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 1, runImportSimulation)
}

// isImported accepts a bucket that a restore has dropped.
func isImported(m *catalog.Map, id catalog.BucketID) bool {
	bucket := m.FindBucket(id)
	return bucket != nil && (bucket.Import != nil || bucket.Name == unobservedBucket)
}

// importModel is an imported bucket and a client that deletes its versions.
type importModel struct {
	*gateway
	objects *object.Service
	bucket  catalog.BucketID
	// isDeleted is false for a version whose DELETE has an unknown outcome.
	isDeleted map[object.VersionID]bool
}

// newImportModel fills the source, and starts the first run.
func newImportModel(c *cluster, keyCount, maxVersionCount int) *importModel {
	c.importSource = newImportSource(c.world)
	m := &importModel{gateway: c.startGateway(func(*gateway) {}), isDeleted: map[object.VersionID]bool{}}
	m.objects, m.bucket = c.newUnobservedObjects(m.clients), c.createBucket("imported", nil)
	for index := range keyCount {
		for range sim.DrawElement(c.world, 1, 1, 3, maxVersionCount) {
			c.importSource.addVersion(fmt.Sprintf("key-%02d", index), sim.DrawElement(c.world, 0, 1, 1, 1, 3))
		}
	}
	m.startRun()
	return m
}

func (m *importModel) startRun() bool {
	return m.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{
		Bucket: m.bucket, Start: &catalog.Import{SourceBucket: "source", Concurrency: 48, Credential: &catalog.AccessKey{}},
		MissingDocuments: map[string][]byte{object.VersioningDocument: machine.Encode(object.VersioningEnabled)},
	}})
}

func (m *importModel) makeTarget(name string) object.Target {
	return object.Target{Bucket: m.bucket, Name: name, Authorizer: registertest.Authorizer{}}
}

// listImported requires a subsequence of the source's versions, without any that was deleted before the call.
func (m *importModel) listImported(name string) ([]object.Info, error) {
	wasDeleted := maps.Clone(m.isDeleted)
	list, err := m.objects.ListVersions(m.makeTarget(name), "", object.MaxPageSize)
	remaining := m.importSource.histories[name]
	for _, info := range slices.Backward(list.Versions) {
		index := slices.IndexFunc(remaining, func(version object.SourceVersion) bool { return version.ID == info.VersionID })
		if index < 0 || !object.MatchesListing(&info, remaining[index]) || wasDeleted[info.VersionID] {
			m.reportViolation("key=%s has a revived, repeated, misplaced or wrong version=%+v", name, info)
			break
		}
		remaining = remaining[index+1:]
	}
	return list.Versions, err
}

func (m *importModel) deleteImported(name string, id object.VersionID) {
	m.isDeleted[id] = false
	if _, err := m.objects.Delete(object.DeleteInput{Target: m.makeTarget(name), VersionID: id}); err == nil {
		m.isDeleted[id] = true
		m.Counts["import.deleted"]++
	}
}

func (m *importModel) runRandomAction() {
	name := sim.DrawElement(m.world, slices.Sorted(maps.Keys(m.importSource.histories))...)
	switch m.world.Random.IntN(12) {
	case 0:
		if m.startRun() {
			m.Counts["import.repeated"]++
		}
	case 1, 2:
		m.importSource.addVersion(name, sim.DrawElement(m.world, 0, 1, 2))
	default:
		if versions, _ := m.listImported(name); len(versions) > 0 {
			m.deleteImported(name, sim.DrawElement(m.world, versions...).VersionID)
		}
	}
}

// waitForRun reads the disks, so that no request of its own starts a driver.
func (m *importModel) waitForRun() importer.Counts {
	var progress importer.Progress
	m.runUntil(importTimeout, func() error {
		progress = m.readProgress()
		if !progress.IsDone {
			return fmt.Errorf("the import is not done: progress=%+v", progress)
		}
		return nil
	})
	return progress.Report.Counts
}

// readProgress returns the zero value until the current run has stored any.
func (m *importModel) readProgress() (progress importer.Progress) {
	imported := m.getMap().FindBucket(m.bucket).Import
	if record := m.disks.getKey(catalog.MakeIndexKey(catalog.QueueBucket, uint64(imported.ID), "import")).chosen; record.IsLive() {
		if _, err := progress.UnmarshalMsg(record.State.Value[1:]); err != nil || progress.Run != imported.Run {
			return importer.Progress{}
		}
	}
	return progress
}

// checkComplete requires the bytes of every version that no client has tried to delete.
func (m *importModel) checkComplete() {
	m.runTask(func() {
		for _, name := range slices.Sorted(maps.Keys(m.importSource.histories)) {
			versions, err := m.listImported(name)
			for _, version := range m.importSource.histories[name] {
				if _, mayBeDeleted := m.isDeleted[version.ID]; err == nil && !mayBeDeleted {
					err = m.checkVersion(name, version, versions)
				}
			}
			if err != nil {
				m.reportViolation("key=%s: %w", name, err)
			}
		}
	})
}

func (m *importModel) checkVersion(name string, version object.SourceVersion, listed []object.Info) error {
	if !slices.ContainsFunc(listed, func(info object.Info) bool { return info.VersionID == version.ID }) {
		return fmt.Errorf("version_id=%s is missing", version.ID)
	}
	if version.IsDeleteMarker {
		return nil
	}
	output, err := m.objects.Get(object.GetInput{Target: m.makeTarget(name), VersionID: version.ID})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	if data, _ := output.Body.Bytes(); !bytes.Equal(data, slices.Concat(m.importSource.partsByID[version.ID]...)) {
		return fmt.Errorf("version_id=%s has wrong bytes", version.ID)
	}
	return nil
}

func runImportSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, drawOptions(world))
	w, m := startWorkload(c, false), newImportModel(c, 7, 20)
	c.importSource.failureRate, c.importSource.maxDelay = 0.05, sim.DrawElement(world, 5*time.Millisecond, c.TimeScale)
	isClientActive := true
	m.Go(func() {
		for ; !c.IsStopped(); m.Sleep(world.DrawDuration(c.TimeScale)) {
			m.runRandomAction()
		}
		isClientActive = false
	})
	c.StartMessageFaults()
	w.injectFaults(faultCount)
	c.Stop()
	c.declareDestroyedHosts()
	c.importSource.failureRate = 0
	c.runUntil(repairTimeout, func() error {
		if isClientActive {
			return fmt.Errorf("a request to bucket_id=%d has not returned", m.bucket)
		}
		return cmp.Or(c.checkNodesAreActive(), w.checkWorkersReturned())
	})
	m.startRun()
	counts := m.waitForRun()
	if counts.CountProblems()+counts.Extra > 0 || counts.Imported+counts.Unchanged+counts.Deleted != int64(c.importSource.versionCount) {
		c.reportViolation("the last run has counts=%+v for version_count=%d", counts, c.importSource.versionCount)
	}
	c.Counts["import.skipped"] = int(counts.Deleted)
	c.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.bucket, Finishes: true}})
	c.checkConvergence(w.checkWorkersReturned)
	m.checkComplete()
	c.history.checkLinearizability()
	return c.collectResult()
}

func newImportScenario(t *testing.T, keyCount int) (*scenario, *importModel) {
	s := newScenario(t, ring.Hot)
	return s, newImportModel(s.cluster, keyCount, 3)
}

func TestImportResumesAfterAllNodesCrash(t *testing.T) {
	s, m := newImportScenario(t, 60)
	s.importSource.maxDelay = 500 * time.Millisecond
	var marker string
	s.runUntil(importTimeout, func() error {
		marker = m.readProgress().Marker
		if marker < "key-10" {
			return fmt.Errorf("marker=%q", marker)
		}
		return nil
	})
	eventScenario{scenario: s}.crashAllNodes()
	// A run that started again would report this version.
	s.importSource.addVersion(marker, 1)
	s.importSource.isDown = true
	s.world.RunFor(10 * time.Minute)
	if progress := m.readProgress(); progress.IsDone || progress.LastError == "" {
		t.Fatalf("progress=%+v during an outage of the source", progress)
	}
	s.importSource.isDown = false
	if counts := m.waitForRun(); counts.KeyCount != 60 || counts.Imported+counts.Unchanged != int64(s.importSource.versionCount-1) {
		t.Fatalf("counts=%+v, expected key_count=60 and version_count=%d", counts, s.importSource.versionCount-1)
	}
	m.startRun()
	m.waitForRun()
	m.checkComplete()
}

func TestImportOutlastsOutageOfSource(t *testing.T) {
	s, m := newImportScenario(t, 30)
	s.importSource.maxDelay = 500 * time.Millisecond
	s.runUntil(importTimeout, func() error {
		if m.readProgress().Report.Counts.Imported == 0 {
			return errors.New("no version is imported")
		}
		return nil
	})
	s.importSource.isDown = true
	s.world.RunFor(5 * time.Minute)
	s.importSource.isDown = false
	if counts := m.waitForRun(); counts.CountProblems() > 0 {
		t.Fatalf("counts=%+v, expected no problem", counts)
	}
	m.checkComplete()
}

func TestRepeatedImportOutlivesTombstones(t *testing.T) {
	s, m := newImportScenario(t, 4)
	m.waitForRun()
	m.runTask(func() {
		for _, name := range slices.Sorted(maps.Keys(s.importSource.histories)) {
			for _, version := range s.importSource.histories[name] {
				m.deleteImported(name, version.ID)
			}
		}
	})
	eventScenario{scenario: s}.waitUntilTombstonesAreReclaimed()
	s.skipTime(24 * time.Hour)
	s.world.RunFor(time.Minute)
	m.startRun()
	if counts := m.waitForRun(); counts.Deleted != int64(s.importSource.versionCount) {
		t.Fatalf("counts=%+v, expected deleted_count=%d", counts, s.importSource.versionCount)
	}
	m.checkComplete()
	s.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.bucket, Finishes: true}})
	if m.startRun() {
		t.Fatal("a finished import has started another run")
	}
	s.runUntil(10*time.Minute, func() error {
		for name := range s.importSource.histories {
			if s.disks.getKey(catalog.MakeObjectKey(m.bucket, name)).chosen.IsLive() {
				return fmt.Errorf("the record of the deleted key=%s is live", name)
			}
		}
		return nil
	})
}

func TestCorruptSourceVersionStopsOnlyItsKey(t *testing.T) {
	s, m := newImportScenario(t, 3)
	s.importSource.addVersion("corrupt", 1)
	s.importSource.corruptID = s.importSource.addVersion("corrupt", 1).ID
	for range machine.SpillVersionCount + 2 {
		s.importSource.addVersion("corrupt", 1)
	}
	if counts := m.waitForRun(); counts.Failed != machine.SpillVersionCount+3 || counts.Imported+counts.Failed != int64(s.importSource.versionCount) {
		t.Fatalf("counts=%+v, expected the corrupt version and its successors to fail", counts)
	}
	s.importSource.corruptID = ""
	m.startRun()
	m.waitForRun()
	m.checkComplete()
}
