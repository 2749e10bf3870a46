package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

func TestSimulationWithLocksAndUnreadableVersions(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 12, runProtectionSimulation, "protection.hold", "protection.retention", "protection.completed", "protection.reported")
}

// protection is what one site has acknowledged for a version, and what no client has tried to release since.
type protection struct {
	isHeld                           bool
	complianceUntil, governanceUntil int64
}

// protectedVersion is an acknowledged PUT.
type protectedVersion struct {
	name         string
	id           object.VersionID
	isUnreadable bool
	protections  [2]protection
	// hasUnknownEdit means that an edit may still take effect. hasDeletion is true after any attempt, and isDeleted after a success.
	hasUnknownEdit         bool
	hasDeletion, isDeleted [2]bool
}

// protectionModel checks two invariants:
//   - Each acknowledged change is applied at the other site or stays queued, a version that keeps failing delays no other, and
//     COMPLETED implies that the version and its legal hold have arrived.
//   - No site loses a version under a protection that it has acknowledged, and after a failback both sites have that protection.
type protectionModel struct {
	*siteModel
	versions []*protectedVersion
}

func isUnreadableSize(size int64) bool { return size%7 == 0 }

// readVersion returns nil if site lacks v.
func (m *protectionModel) readVersion(site int, v *protectedVersion) (*object.GetOutput, error) {
	output, err := m.objects.Head(object.GetInput{Target: m.makeTarget(site, v.name), VersionID: v.id})
	if object.GetCode(err) == object.CodeNoSuchVersion {
		return nil, nil
	}
	return &output, err
}

func (m *protectionModel) addVersion(site int) {
	name := sim.DrawElement(m.world, m.sites.names...)
	if id, err := m.putVersion(site, name); err == nil {
		bodies := m.sites.bodies[name]
		m.versions = append(m.versions, &protectedVersion{name: name, id: id, isUnreadable: isUnreadableSize(int64(len(bodies[len(bodies)-1])))})
	}
}

// noteOutcome reports whether err is nil. A refusal has no effect, but any other failure may have one later.
func (v *protectedVersion) noteOutcome(err error) bool {
	code := object.GetCode(err)
	v.hasUnknownEdit = v.hasUnknownEdit || err != nil && (code == "" || code.HTTPStatus() >= 500)
	return err == nil
}

func (m *protectionModel) changeHold(site int, v *protectedVersion, isOn bool) {
	if !isOn {
		v.protections[0].isHeld, v.protections[1].isHeld = false, false
	}
	if v.noteOutcome(m.objects.PutLegalHold(m.makeTarget(site, v.name), v.id, isOn)) && isOn && !v.hasUnknownEdit {
		v.protections[site].isHeld = true
		m.Counts["protection.hold"]++
	}
}

func (m *protectionModel) changeRetention(site int, v *protectedVersion) {
	// The dates outlast the skips of a run.
	until := m.world.Now().AddDate(20, 0, m.world.Random.IntN(100)).UnixMilli()
	retention := object.Retention{Mode: sim.DrawElement(m.world, object.Governance, object.Governance, object.Compliance), RetainUntil: until}
	own, bypasses := &v.protections[site], m.world.DrawBool(0.4)
	if bypasses {
		own.governanceUntil = 0
	}
	switch isStored := v.noteOutcome(m.objects.PutRetention(m.makeTarget(site, v.name), v.id, retention, bypasses)); {
	case isStored && retention.Mode == object.Compliance:
		own.complianceUntil = until
	case isStored && !v.hasUnknownEdit:
		own.governanceUntil = until
		m.Counts["protection.retention"]++
	}
}

func (m *protectionModel) deleteProtectedVersion(site int, v *protectedVersion) {
	v.hasDeletion[site], v.protections[site].governanceUntil = true, 0
	_, err := m.objects.Delete(object.DeleteInput{Target: m.makeTarget(site, v.name), VersionID: v.id, BypassGovernance: true})
	v.isDeleted[site] = v.noteOutcome(err) || v.isDeleted[site]
}

// checkCompletion applies while site 0 is the only primary.
func (m *protectionModel) checkCompletion(v *protectedVersion) {
	own, err := m.readVersion(0, v)
	if err != nil || own == nil || own.ReplicationStatus != "COMPLETED" || v.hasUnknownEdit {
		return
	}
	m.Counts["protection.completed"]++
	copied, err := m.readVersion(1, v)
	if err == nil && (copied == nil || own.Lock.LegalHold == object.LegalHoldOn && copied.Lock.LegalHold != object.LegalHoldOn) {
		m.reportViolation("version_id=%s is COMPLETED with lock=%+v, but the replica has %+v", v.id, own.Lock, copied)
	}
}

// runRandomAction lets a replica, which is site 1 unless hasFailedOver, change only retentions.
func (m *protectionModel) runRandomAction(hasFailedOver bool) {
	site, action := m.world.Random.IntN(2), m.world.Random.IntN(10)
	if !hasFailedOver && action > 2 {
		site = 0
	}
	if action > 7 || len(m.versions) == 0 {
		m.addVersion(site)
		return
	}
	v := sim.DrawElement(m.world, m.versions...)
	switch {
	case action <= 2:
		m.changeRetention(site, v)
	case action <= 5:
		m.changeHold(site, v, action < 5)
	case action == 6:
		m.deleteProtectedVersion(site, v)
	}
	if !hasFailedOver {
		m.checkCompletion(v)
	}
}

// checkDelivery applies while site 0 is the only primary. isReported means that its queue has events.
func (m *protectionModel) checkDelivery(isReported bool) error {
	for _, v := range m.versions {
		copied, err := m.readVersion(1, v)
		isMissing := copied == nil && !v.hasDeletion[0]
		lacksHold := copied != nil && v.protections[0].isHeld && copied.Lock.LegalHold != object.LegalHoldOn
		switch {
		case err != nil:
			return err
		case !v.isUnreadable && (isMissing || lacksHold):
			return fmt.Errorf("version_id=%s is readable, and missing=%t lacks_hold=%t at the replica", v.id, isMissing, lacksHold)
		case isMissing || copied != nil && v.isDeleted[0]:
			m.Counts["protection.reported"]++
			if !isReported {
				return fmt.Errorf("version_id=%s differs at the replica, and the queue is empty", v.id)
			}
		}
	}
	return nil
}

func (p protection) isCoveredBy(lock object.Lock) bool {
	isCompliance := lock.Retention.Mode == object.Compliance
	return (!p.isHeld || lock.LegalHold == object.LegalHoldOn) && max(lock.Retention.RetainUntil, lock.GovernanceUntil) >= p.governanceUntil &&
		(p.complianceUntil == 0 || isCompliance && lock.Retention.RetainUntil >= p.complianceUntil)
}

// checkProtections applies after a failback.
func (m *protectionModel) checkProtections() error {
	for _, v := range m.versions {
		for site := range 2 {
			stored, err := m.readVersion(site, v)
			switch own, other := v.protections[site], v.protections[1-site]; {
			case err != nil:
				return err
			case stored == nil && (own != protection{} || !slices.Contains(v.hasDeletion[:], true)):
				return fmt.Errorf("site=%d lacks version=%+v", site, v)
			case stored == nil || slices.Contains(v.isDeleted[:], true) && own.isCoveredBy(stored.Lock):
			case !own.isCoveredBy(stored.Lock) || !other.isCoveredBy(stored.Lock):
				return fmt.Errorf("site=%d has lock=%+v for version=%+v", site, stored.Lock, v)
			case stored.Lock.Retention.Mode == object.Compliance && !v.hasUnknownEdit &&
				stored.Lock.Retention.RetainUntil > max(own.complianceUntil, other.complianceUntil):
				return fmt.Errorf("site=%d has lock=%+v, which no client has requested for version=%+v", site, stored.Lock, v)
			}
		}
	}
	return nil
}

// finishRun lets site finish its backfill, and the other site repeat its queue. A delete that a lock refuses remains there.
func (m *protectionModel) finishRun(site int) {
	(&importModel{gateway: m.gateway, bucket: m.sites.buckets[site]}).waitForRun()
	m.world.RunFor(time.Minute)
}

func runProtectionSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, drawOptions(world))
	w := startWorkload(c, false)
	m := &protectionModel{siteModel: newSiteModel(c, 3, map[string][]byte{object.LockDocument: object.EncodeInitialLock()})}
	c.sites.failureRate, c.sites.readErrors = 0.05, map[object.VersionID]error{}
	cause := sim.DrawElement(world, importer.ErrUnreadable, errSourceUnavailable)
	c.sites.beforeRead = func(_ siteClient, version object.SourceVersion) {
		if isUnreadableSize(version.Size) {
			c.sites.readErrors[version.ID] = cause
		}
	}
	world.RunFor(10 * time.Second)
	isClientActive := true
	m.Go(func() {
		for ; !c.IsStopped(); m.Sleep(world.DrawDuration(c.TimeScale / 4)) {
			m.runRandomAction(false)
		}
		isClientActive = false
	})
	c.StartMessageFaults()
	w.injectFaults(faultCount)
	c.Stop()
	c.declareDestroyedHosts()
	c.sites.failureRate = 0
	c.runUntil(repairTimeout, func() error {
		if isClientActive {
			return errors.New("a request to a replicated bucket has not returned")
		}
		return cmp.Or(c.checkNodesAreActive(), w.checkWorkersReturned())
	})
	c.runUntil(importTimeout, func() error {
		status, err := m.fetchLinkStatus(0)
		if err == nil {
			m.runTask(func() { err = m.checkDelivery(status.EventCount > 0) })
		}
		return err
	})

	c.sites.beforeRead, c.sites.readErrors = nil, nil
	m.changeMode(1, modePrimary)
	for range 30 {
		m.runTask(func() { m.runRandomAction(true) })
	}
	m.changeMode(0, modeFenced)
	m.changeMode(1, modeAdopting)
	m.finishRun(1)
	m.changeMode(1, modePrimary)
	m.changeMode(0, modeReplica)
	m.finishRun(0)
	m.runTaskUntil(m.checkProtections)
	return c.collectResult()
}
