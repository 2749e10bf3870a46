package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/domain/stream"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
)

func TestSimulationWithReplication(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 16, runReplicationSimulation, "site.deleted", "site.repeated", "site.failover", "request.import.apply_changes")
}

func TestSimulationWithReplicationReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 1, runReplicationSimulation)
}

var (
	modeReplica  = controlapi.LinkMode{}
	modeFenced   = controlapi.LinkMode{IsPaused: true}
	modePrimary  = controlapi.LinkMode{IsPrimary: true, IsPaused: true}
	modeAdopting = controlapi.LinkMode{IsPrimary: true}
)

// siteModel is the client of both sites of a sitePair. Site 0 is the first primary.
type siteModel struct {
	*gateway
	objects *object.Service
	// written holds the key of each acknowledged version that no client has tried to delete.
	written map[object.VersionID]string
	// isDeleted holds the acknowledged deletions at a primary.
	isDeleted map[object.VersionID]bool
	// isPresent is false for a version that a site has listed, and later not.
	isPresent [2]map[object.VersionID]bool
	keyByID   map[object.VersionID]string
	// retagged holds, for each site and key, the versions whose tags a client has changed, or may have changed.
	retagged [2]map[string][]object.VersionID
}

func newSiteModel(c *cluster, keyCount int, documents map[string][]byte) *siteModel {
	documents[object.VersioningDocument] = machine.Encode(object.VersioningEnabled)
	c.sites = &sitePair{
		cluster: c, buckets: [2]catalog.BucketID{c.createBucket("site-0", documents), c.createBucket("site-1", documents)},
		bodies: map[string][][]byte{}, maxDelay: 40 * time.Millisecond,
	}
	for index := range keyCount {
		c.sites.names = append(c.sites.names, fmt.Sprint("key-", index))
	}
	m := &siteModel{
		gateway: c.startGateway(func(*gateway) {}), written: map[object.VersionID]string{}, isDeleted: map[object.VersionID]bool{},
		isPresent: [2]map[object.VersionID]bool{{}, {}}, keyByID: map[object.VersionID]string{},
		retagged: [2]map[string][]object.VersionID{{}, {}},
	}
	m.objects = c.newUnobservedObjects(m.clients)
	m.linkSite(0, "link")
	m.linkSite(1, "link")
	return m
}

func (m *siteModel) linkSite(site int, id string) {
	m.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.sites.buckets[site], Start: &catalog.Import{
		SourceBucket: fmt.Sprint("site-", 1-site), Concurrency: 16, Credential: &catalog.AccessKey{}, IsPaused: site == 0,
		Link: &catalog.Link{ID: id, TimestampParity: int64(site), IsPrimary: site == 0, BeganAsReplica: site == 1},
	}}})
}

func (m *siteModel) getImport(site int) *catalog.Import {
	return m.getMap().FindBucket(m.sites.buckets[site]).Import
}

func (m *siteModel) setMode(site int, mode controlapi.LinkMode) bool {
	mode.PreviousRun = m.getImport(site).Run
	return m.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.sites.buckets[site], LinkMode: &mode}})
}

// changeMode also waits for every process to learn it, as the barrier of a restricting change does.
func (m *siteModel) changeMode(site int, mode controlapi.LinkMode) {
	if !m.setMode(site, mode) {
		m.reportViolation("site=%d has refused mode=%+v", site, mode)
	}
	m.world.RunFor(10 * time.Second)
}

func (m *siteModel) makeTarget(site int, name string) object.Target {
	return object.Target{Bucket: m.sites.buckets[site], Name: name, Authorizer: registertest.Authorizer{}}
}

func (m *siteModel) putVersion(site int, name string) (object.VersionID, error) {
	body := bytes.Repeat(fmt.Append(nil, name, len(m.sites.bodies[name])), 1+m.world.Random.IntN(40))
	m.sites.bodies[name] = append(m.sites.bodies[name], body)
	output, err := m.objects.Put(object.PutInput{
		Target: m.makeTarget(site, name), Payload: object.Payload{Reader: bytes.NewReader(body), Size: int64(len(body))},
	})
	if err == nil {
		m.written[output.VersionID] = name
	}
	return output.VersionID, err
}

func (m *siteModel) putMarker(site int, name string) (object.VersionID, error) {
	output, err := m.objects.Delete(object.DeleteInput{Target: m.makeTarget(site, name)})
	if err == nil {
		m.written[output.VersionID] = name
	}
	return output.VersionID, err
}

func (m *siteModel) deleteVersion(site int, name string, id object.VersionID) error {
	delete(m.written, id)
	_, err := m.objects.Delete(object.DeleteInput{Target: m.makeTarget(site, name), VersionID: id})
	if err == nil {
		m.isDeleted[id], m.isPresent[site][id] = true, false
		m.Counts["site.deleted"]++
	}
	return err
}

// listSite requires that no version returns to a site.
func (m *siteModel) listSite(site int, name string) ([]object.Info, error) {
	list, err := m.objects.ListVersions(m.makeTarget(site, name), "", object.MaxPageSize)
	if err != nil {
		return nil, err
	}
	isListed := map[object.VersionID]bool{}
	for _, info := range list.Versions {
		if isPresent, found := m.isPresent[site][info.VersionID]; found && !isPresent || isListed[info.VersionID] {
			m.reportViolation("site=%d key=%s has the revived or repeated version_id=%s", site, name, info.VersionID)
		}
		m.keyByID[info.VersionID], m.isPresent[site][info.VersionID], isListed[info.VersionID] = name, true, true
	}
	for id := range m.isPresent[site] {
		if m.keyByID[id] == name {
			m.isPresent[site][id] = isListed[id]
		}
	}
	return list.Versions, nil
}

// repeatMessage acts as a Sender that was paused since message.
func (m *siteModel) repeatMessage(message siteMessage) error {
	_, err := importer.ApplyChanges(m.getEnvironment(), m.getMap().FindBucket(message.destination), siteAccessKeyID, message.encoded)
	return err
}

// runRandomAction writes to both sites after the failover.
func (m *siteModel) runRandomAction() {
	site, name := m.world.Random.IntN(2), sim.DrawElement(m.world, m.sites.names...)
	versions, _ := m.listSite(site, name)
	// A replica refuses the action, so it gets only some.
	if bucket := m.getEnvironment().Maps.Current().FindBucket(m.sites.buckets[site]); bucket == nil || bucket.Import.FindLink() == nil ||
		!bucket.Import.Link.IsPrimary && !m.world.DrawBool(0.2) {
		site = 0
		versions, _ = m.listSite(site, name)
	}
	switch action := m.world.Random.IntN(40); {
	case action == 0 && !m.getImport(1).Link.IsPrimary && len(m.written) > 8:
		if m.setMode(1, modePrimary) {
			m.Counts["site.failover"]++
		}
	case action < 8 && len(m.sites.messages) > 0:
		if m.repeatMessage(sim.DrawElement(m.world, m.sites.messages...)) == nil {
			m.Counts["site.repeated"]++
		}
	case action < 16 && len(versions) > 0:
		_ = m.deleteVersion(site, name, sim.DrawElement(m.world, versions...).VersionID)
	case action < 22 && len(versions) > 0:
		tags := []object.Tag{{Key: "parity", Value: fmt.Sprint(action % 2)}}
		id := sim.DrawElement(m.world, versions...).VersionID
		_, err := m.objects.PutTags(m.makeTarget(site, name), id, tags)
		mayHaveEffect := err == nil || object.GetCode(err) == object.CodeServiceUnavailable
		if mayHaveEffect && !slices.Contains(m.retagged[site][name], id) {
			m.retagged[site][name] = append(m.retagged[site][name], id)
		}
	case action < 28:
		_, _ = m.putMarker(site, name)
	default:
		_, _ = m.putVersion(site, name)
	}
}

func (m *siteModel) runTaskUntil(check func() error) {
	m.runUntil(importTimeout, func() (err error) {
		m.runTask(func() { err = check() })
		return err
	})
}

// waitForSite waits until the run of site is done, and the other site has delivered its changes.
func (m *siteModel) waitForSite(site int) {
	m.waitForSiteExcept(site, func(string) bool { return false })
}

// isExpectedTagConflict reports whether cause is a conflict of tags that both sites have edited. Over 16 edits stand for the whole key.
func (m *siteModel) isExpectedTagConflict(cause string) bool {
	var name string
	var id object.VersionID
	_, err := fmt.Sscanf(cause, "key=%q version_id=%24s", &name, &id)
	isEdited := func(site int) bool {
		return slices.Contains(m.retagged[site][name], id) || len(m.retagged[site][name]) > 16
	}
	return err == nil && strings.Contains(cause, "both sites may have changed the tags") && isEdited(0) && isEdited(1)
}

// waitForSiteExcept also accepts deferred changes if isAccepted holds for all their causes.
func (m *siteModel) waitForSiteExcept(site int, isAccepted func(cause string) bool) {
	isRefused := func(cause string) bool { return !isAccepted(cause) }
	(&importModel{gateway: m.gateway, bucket: m.sites.buckets[site]}).waitForRun()
	m.world.RunFor(10 * time.Second)
	m.runUntil(importTimeout, func() error {
		status, err := m.fetchLinkStatus(1 - site)
		if err == nil && status.Deferred != nil && len(status.Deferred.Causes) > 0 && !slices.ContainsFunc(status.Deferred.Causes, isRefused) {
			status.EventCount -= status.Deferred.EventCount
		}
		if err == nil && (status.EventCount > 0 || status.HasGap) {
			err = fmt.Errorf("site=%d has status=%+v", 1-site, status)
		}
		return err
	})
}

// rejoinSite has the first steps of `replication failback`. Its operator accepts only the conflicts of tags that both sites have edited.
func (m *siteModel) rejoinSite() {
	m.changeMode(0, modeFenced)
	m.changeMode(1, modeAdopting)
	m.waitForSiteExcept(1, m.isExpectedTagConflict)
	m.changeMode(1, modePrimary)
	m.changeMode(0, modeReplica)
}

func describeVersions(versions []object.Info) (described []string) {
	for _, info := range versions {
		described = append(described, fmt.Sprint(info.VersionID, info.Tags))
	}
	return described
}

// checkSitesAreEqual also requires every acknowledged write and deletion.
func (m *siteModel) checkSitesAreEqual() error {
	missing := maps.Clone(m.written)
	for _, name := range m.sites.names {
		first, firstErr := m.listSite(0, name)
		second, secondErr := m.listSite(1, name)
		if err := cmp.Or(firstErr, secondErr); err != nil {
			return err
		}
		if !slices.EqualFunc(first, second, func(a, b object.Info) bool {
			delete(missing, a.VersionID)
			return a.VersionID == b.VersionID && a.ETag == b.ETag && slices.Equal(a.Tags, b.Tags) && a.Lock == b.Lock && !m.isDeleted[a.VersionID]
		}) {
			return fmt.Errorf("key=%s has a deleted version, or differs: %v and %v", name, describeVersions(first), describeVersions(second))
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("both sites lack versions=%v", missing)
	}
	return nil
}

func runReplicationSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, drawOptions(world))
	w, m := startWorkload(c, false), newSiteModel(c, 3, map[string][]byte{})
	c.sites.failureRate, c.sites.maxDelay = 0.05, sim.DrawElement(world, 40*time.Millisecond, c.TimeScale)
	world.RunFor(10 * time.Second)
	isClientActive := true
	m.Go(func() {
		for ; !c.IsStopped(); m.Sleep(world.DrawDuration(c.TimeScale / 4)) {
			m.runRandomAction()
		}
		isClientActive = false
	})
	c.StartMessageFaults()
	w.injectFaults(faultCount)
	c.Stop()
	c.declareDestroyedHosts()
	c.sites.failureRate, c.sites.maxDelay = 0, 40*time.Millisecond
	c.runUntil(repairTimeout, func() error {
		if isClientActive {
			return errors.New("a request to a replicated bucket has not returned")
		}
		return cmp.Or(c.checkNodesAreActive(), w.checkWorkersReturned())
	})
	if m.getImport(1).Link.IsPrimary {
		m.rejoinSite()
	}
	m.runTaskUntil(m.checkSitesAreEqual)
	for _, bucket := range c.sites.buckets {
		c.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: bucket, Finishes: true}})
	}
	c.checkConvergence(w.checkWorkersReturned)
	c.history.checkLinearizability()
	return c.collectResult()
}

// siteScenario has one key, with Object Lock.
type siteScenario struct {
	*siteModel
	t *testing.T
	s *scenario
}

const siteKey = "key-0"

func newSiteScenario(t *testing.T) siteScenario {
	s := newScenario(t, ring.Hot)
	m := newSiteModel(s.cluster, 1, map[string][]byte{object.LockDocument: object.EncodeInitialLock()})
	s.world.RunFor(10 * time.Second)
	return siteScenario{m, t, s}
}

func (s siteScenario) requireResult(expected object.Code, send func() error) {
	s.t.Helper()
	var err error
	s.runTask(func() { err = send() })
	if object.GetCode(err) != expected || expected == "" && err != nil {
		s.t.Fatalf("error=%v, expected code=%q", err, expected)
	}
}

func (s siteScenario) writeVersion(put func(int, string) (object.VersionID, error), site int, expected object.Code) (id object.VersionID) {
	s.t.Helper()
	s.requireResult(expected, func() (err error) {
		id, err = put(site, siteKey)
		return err
	})
	return id
}

func (s siteScenario) removeVersion(site int, id object.VersionID) {
	s.t.Helper()
	s.requireResult("", func() error { return s.deleteVersion(site, siteKey, id) })
}

func (s siteScenario) setLegalHold(id object.VersionID, isOn bool) {
	s.t.Helper()
	s.requireResult("", func() error { return s.objects.PutLegalHold(s.makeTarget(0, siteKey), id, isOn) })
}

// requireStatus takes "absent" for a version that site lacks.
func (s siteScenario) requireStatus(site int, id object.VersionID, expected string) {
	s.t.Helper()
	s.world.RunFor(30 * time.Second)
	var output object.GetOutput
	var err error
	s.runTask(func() {
		output, err = s.objects.Head(object.GetInput{Target: s.makeTarget(site, siteKey), VersionID: id})
	})
	if object.GetCode(err) == object.CodeNoSuchVersion {
		output.ReplicationStatus = "absent"
	}
	if output.ReplicationStatus != expected {
		s.t.Fatalf("site=%d replication_status=%q error=%v, expected %q", site, output.ReplicationStatus, err, expected)
	}
}

func (s siteScenario) readChosenValue(site int) (value machine.Value) {
	if err := value.DecodeRecord(s.disks.getKey(catalog.MakeObjectKey(s.sites.buckets[site], siteKey)).chosen); err != nil {
		s.t.Fatal(err)
	}
	return value
}

func (s siteScenario) repeatAllMessages(expected object.Code) {
	s.t.Helper()
	s.world.RunFor(time.Minute)
	for _, message := range slices.Clone(s.sites.messages) {
		s.requireResult(expected, func() error { return s.repeatMessage(message) })
	}
}

func TestReplicatorPausedForDaysRevivesNothing(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	marker := s.writeVersion(s.putMarker, 0, "")
	s.world.RunFor(time.Second)
	// The replica learns of the deletion without ever having held the marker.
	s.removeVersion(0, marker)
	s.world.RunFor(10 * time.Second)
	s.sites.isCut = false
	s.waitForSite(1)
	s.skipTime(72 * time.Hour)
	s.repeatAllMessages("")
	s.runTaskUntil(s.checkSitesAreEqual)
}

func TestFailbackKeepsWritesAndDeletionsOfBothSites(t *testing.T) {
	s := newSiteScenario(t)
	first, second := s.writeVersion(s.putVersion, 0, ""), s.writeVersion(s.putVersion, 0, "")
	s.requireStatus(0, second, "COMPLETED")
	s.writeVersion(s.putVersion, 1, object.CodeInvalidBucketState)
	s.writeVersion(s.putMarker, 1, object.CodeInvalidBucketState)
	s.changeMode(1, modePrimary)
	s.removeVersion(0, first)
	s.removeVersion(1, second)
	s.writeVersion(s.putVersion, 1, "")
	unreplicated := s.writeVersion(s.putVersion, 0, "")
	s.repeatAllMessages(object.CodeInvalidBucketState)
	s.requireStatus(0, unreplicated, "PENDING")
	// A comparison at a primary accepts no changes.
	s.changeMode(1, controlapi.LinkMode{IsPrimary: true, IsDryRun: true})
	s.requireStatus(1, unreplicated, "absent")
	s.rejoinSite()
	s.runTaskUntil(s.checkSitesAreEqual)
}

// Site 0 must not fetch what it has deleted, even if its event never arrives.
func TestFormerPrimaryRemembersItsOwnDeletions(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.requireStatus(1, id, "REPLICA")
	s.changeMode(1, modePrimary)
	s.removeVersion(0, id)
	s.changeMode(0, modeReplica)
	s.waitForSite(0)
	s.requireStatus(0, id, "absent")
}

func TestMirroredDeleteRespectsLocksPausesAndTrash(t *testing.T) {
	s := newSiteScenario(t)
	free, held := s.writeVersion(s.putVersion, 0, ""), s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	retention := object.Retention{Mode: object.Governance, RetainUntil: s.world.Now().Add(time.Hour).UnixMilli()}
	s.requireResult("", func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), held, retention, false) })
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.world.RunFor(10 * time.Second)
	s.removeVersion(0, held)
	s.removeVersion(0, free)
	s.requireStatus(1, free, "REPLICA")
	s.applyChange(controlapi.AdminChange{ResumeRemovals: true})
	s.runUntil(time.Minute, func() error {
		value := s.readChosenValue(1)
		if len(value.Trash) != 1 || value.Trash[0].FormatID() != free || value.Trash[0].TrashedBy != machine.MirrorDelete {
			return fmt.Errorf("trash=%+v, expected version_id=%s", value.Trash, free)
		}
		return nil
	})
	s.requireDeferral("Object Lock")
	s.requireStatus(1, held, "REPLICA")
}

func TestMirroredDeleteRespectsLegalHold(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.setLegalHold(id, true)
	s.waitForSite(1)
	// The replica never receives the release, because the version is absent when its event is delivered.
	s.sites.isCut = true
	s.setLegalHold(id, false)
	s.removeVersion(0, id)
	s.sites.isCut = false
	s.requireDeferral("legal hold")
	s.requireStatus(1, id, "REPLICA")
	s.requireResult("", func() error { return s.objects.PutLegalHold(s.makeTarget(1, siteKey), id, false) })
	s.requireStatus(1, id, "absent")
}

// The hold is on, off and on again. A backfill that has read "off" must not outlast the event that changes nothing.
func TestPausedBackfillKeepsNewLegalHold(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.setLegalHold(id, true)
	s.waitForSite(1)
	s.runTaskUntil(s.checkSitesAreEqual)
	s.s.dropRequests("stream.append")
	s.setLegalHold(id, false)
	s.sites.afterMetadataRead = func(reader siteClient) { reader.environment.Runtime.Sleep(8 * time.Second) }
	s.setMode(1, modeReplica)
	s.world.RunUntil(time.Minute, func() bool { return s.sites.afterMetadataRead == nil })
	s.setLegalHold(id, true)
	s.s.dropRequests()
	s.waitForSite(1)
	s.requireResult("", s.checkSitesAreEqual)
}

func TestGapStartsBackfillAndLongHistoryArrives(t *testing.T) {
	s := newSiteScenario(t)
	s.s.dropRequests("stream.append")
	var ids []object.VersionID
	for range 3 * machine.SpillVersionCount {
		ids = append(ids, s.writeVersion(s.putVersion, 0, ""))
	}
	s.requireResult("", func() error {
		return s.sites.newSender(s.follower, s.sites.buckets[0]).DeliverGap(s.getMap(), stream.Gap{})
	})
	s.runTaskUntil(s.checkSitesAreEqual)
	s.s.dropRequests()
	for _, id := range slices.Backward(ids[1:]) {
		s.removeVersion(0, id)
	}
	s.runTaskUntil(s.checkSitesAreEqual)
}

func TestFailbackInsertsVersionsBelowPages(t *testing.T) {
	s := newSiteScenario(t)
	s.changeMode(1, modePrimary)
	for range 3 * machine.SpillVersionCount {
		s.writeVersion(s.putVersion, 0, "")
		s.writeVersion(s.putMarker, 1, "")
	}
	s.rejoinSite()
	s.runTaskUntil(s.checkSitesAreEqual)
}

func TestRepeatedDeletionSparesRestoredVersion(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.removeVersion(0, id)
	s.runTaskUntil(s.checkSitesAreEqual)
	node := s.hosts[0].node
	node.Run(time.Minute, func() {
		testutil.MustSucceed(s.newUnobservedObjects(s.newClients(node)).Restore(catalog.MakeObjectKey(s.sites.buckets[1], siteKey), true,
			object.RestoreCondition{}))
	})
	s.repeatAllMessages("")
	s.requireStatus(1, id, "REPLICA")
}

func TestVersionFromBeforeLinkHasNoStatus(t *testing.T) {
	s := newSiteScenario(t)
	s.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: s.sites.buckets[0], Finishes: true}})
	s.world.RunFor(10 * time.Second)
	id := s.writeVersion(s.putVersion, 0, "")
	s.linkSite(0, "link")
	s.requireStatus(0, id, "")
	s.writeVersion(s.putVersion, 0, "")
	s.requireStatus(0, id, "COMPLETED")
}

func TestPurgeOfPrimaryLeavesReplica(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.applyChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: s.sites.buckets[0]}})
	s.skipTime(72 * time.Hour)
	s.runUntil(10*time.Minute, func() error {
		if len(s.readChosenValue(0).Versions) > 0 {
			return errors.New("the version is not purged")
		}
		return nil
	})
	s.requireStatus(1, id, "REPLICA")
}

func TestNewLinkRefusesMessagesOfPreviousOne(t *testing.T) {
	s := newSiteScenario(t)
	s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.linkSite(1, "other")
	s.repeatAllMessages(object.CodeInvalidBucketState)
}
