package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const (
	siteLifecycleDay = 20 * time.Second
	// siteExpirationDayCount exceeds the time for which the sites of a seeded run diverge.
	siteExpirationDayCount = 8
)

// shiftClock gives the writes of a site's clients the dates of that site's clock. It accepts a nil p.
func (p *sitePair) shiftClock(input register.Input) register.Input {
	if p == nil || input.Caller != rpc.RoleGateway {
		return input
	}
	if site := slices.Index(p.buckets[:], input.Key.Bucket()); site >= 0 {
		input.ReferenceTime = input.ReferenceTime.Add(p.clockOffsets[site])
	}
	return input
}

// modelWrite is an acknowledged PUT, or a DELETE without a version ID.
type modelWrite struct {
	id        object.VersionID
	writtenAt time.Time
	isDeleted bool
	// wasSeen means that the site has listed the write.
	wasSeen [2]bool
	// mayBeAbsent means that it has expired as a noncurrent version before a client deleted its successor, or at both sites.
	mayBeAbsent bool
	// hasExpiredBeforeDelete means that the site had had the write and had expired it when a client there deleted another of the key.
	// wasUndeleted means that the write was current at the site after its latest such delete. A failback resets both.
	hasExpiredBeforeDelete, wasUndeleted [2]bool
}

// historyModel knows the order that the writes of two sites must have, without their dates: the order of the acknowledgments, except
// that all writes of a former primary precede those of its successor.
type historyModel struct {
	*siteModel
	primary int
	// writes holds the writes of each key, oldest first.
	writes map[string][]*modelWrite
	// divergedCounts is nil unless both sites are primaries. It holds the number of writes of each key that the new one has not made.
	divergedCounts map[string]int
	linkCount      int
}

func newHistoryModel(m *siteModel) *historyModel {
	m.applyChange(controlapi.AdminChange{ChangeSettings: []string{
		fmt.Sprint("lifecycle-day=", siteLifecycleDay), "trash-retention=1h", "tenant-breaker-minimum=100000", "cluster-breaker-minimum=100000",
	}})
	return &historyModel{siteModel: m, writes: map[string][]*modelWrite{}}
}

// setRule deletes the rule of site if both counts are 0.
func (m *historyModel) setRule(site int, expirationDayCount, noncurrentDayCount int32) {
	bucket := m.getMap().FindBucket(m.sites.buckets[site])
	change := &controlapi.BucketConfiguration{Bucket: bucket.ID, IfRevision: bucket.Revision, Name: object.LifecycleDocument}
	if expirationDayCount+noncurrentDayCount > 0 {
		change.Document = testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{Rules: []lifecycle.Rule{
			{ID: "expire", IsEnabled: true, ExpirationDays: expirationDayCount, NoncurrentDays: noncurrentDayCount},
		}}))
	}
	m.admin.Run(time.Minute, func() {
		testutil.MustSucceed(m.admin.controller.ChangeBucket(controlapi.BucketChange{Configure: change}))
	})
	m.world.RunFor(3 * time.Second)
}

// runRequest requires success, because the model's runs have no faults within a site.
func (m *historyModel) runRequest(send func() error) {
	m.runTask(func() {
		if err := send(); err != nil {
			m.reportViolation("a request has failed: %w", err)
		}
	})
}

func (m *historyModel) addWrite(put func(int, string) (object.VersionID, error), site int, name string) object.VersionID {
	write, index := &modelWrite{writtenAt: m.world.Now()}, len(m.writes[name])
	m.runRequest(func() (err error) {
		write.id, err = put(site, name)
		return err
	})
	if site != m.primary {
		index = m.divergedCounts[name]
		m.divergedCounts[name]++
	}
	write.wasSeen[site], m.writes[name] = true, slices.Insert(m.writes[name], index, write)
	return write.id
}

func containsVersion(versions []object.Info, id object.VersionID) bool {
	return slices.ContainsFunc(versions, func(info object.Info) bool { return info.VersionID == id })
}

// listVersions requires distinct IDs.
func (m *historyModel) listVersions(site int, name string) (versions []object.Info) {
	m.runRequest(func() error {
		list, err := m.objects.ListVersions(m.makeTarget(site, name), "", object.MaxPageSize)
		versions = list.Versions
		return err
	})
	for index, info := range versions {
		if containsVersion(versions[:index], info.VersionID) {
			m.reportViolation("site=%d key=%s has version_id=%s twice", site, name, info.VersionID)
		}
	}
	for _, write := range m.writes[name] {
		write.wasSeen[site] = write.wasSeen[site] || containsVersion(versions, write.id)
	}
	return versions
}

// excuseExpiredWrites notes the writes that both sites lack, or that site has had and lacks. site may be -1.
func (m *historyModel) excuseExpiredWrites(site int, name string) {
	listed := [2][]object.Info{m.listVersions(0, name), m.listVersions(1, name)}
	for _, write := range m.writes[name] {
		isAbsent := [2]bool{!containsVersion(listed[0], write.id), !containsVersion(listed[1], write.id)}
		write.mayBeAbsent = write.mayBeAbsent || isAbsent[0] && isAbsent[1] || site >= 0 && write.wasSeen[site] && isAbsent[site]
		if site >= 0 && write.wasSeen[site] && isAbsent[site] && !write.isDeleted {
			write.hasExpiredBeforeDelete[site] = true
		}
		if site >= 0 {
			write.wasUndeleted[site] = !isAbsent[site] && listed[site][0].VersionID == write.id
		}
	}
}

func (m *historyModel) deleteWrite(site int, name string, id object.VersionID) {
	m.runRequest(func() error { return m.deleteVersion(site, name, id) })
	for _, write := range m.writes[name] {
		write.isDeleted = write.isDeleted || write.id == id
	}
	m.excuseExpiredWrites(site, name)
}

func (m *historyModel) failOver() {
	m.primary, m.divergedCounts = 1-m.primary, map[string]int{}
	m.changeMode(m.primary, modePrimary)
	for name, writes := range m.writes {
		m.divergedCounts[name] = len(writes)
	}
}

// failBack has the steps of `replication failback --stay-replica`, except the wait for the backlog before its backfill.
func (m *historyModel) failBack() {
	former := 1 - m.primary
	m.changeMode(former, modeFenced)
	for _, name := range m.sites.names {
		m.excuseExpiredWrites(-1, name)
	}
	before := m.listBothSites()
	m.changeMode(m.primary, modeAdopting)
	m.sites.isCut = false
	m.waitForAdoption(before)
	m.changeMode(m.primary, modePrimary)
	m.changeMode(former, modeReplica)
	m.waitForSite(former)
	m.divergedCounts = nil
	for _, writes := range m.writes {
		for _, write := range writes {
			write.hasExpiredBeforeDelete, write.wasUndeleted = [2]bool{}, [2]bool{}
		}
	}
}

// switchRoles has the last steps of `replication failback`.
func (m *historyModel) switchRoles() {
	former := m.primary
	m.changeMode(former, modeFenced)
	m.primary = 1 - former
	m.waitForSite(m.primary)
	m.changeMode(m.primary, modePrimary)
	m.changeMode(former, modeReplica)
	m.waitForSite(former)
}

// restoreTrash runs at site what `trash restore --all` does.
func (m *historyModel) restoreTrash(site int) {
	node := m.hosts[0].node
	for _, name := range m.sites.names {
		node.Run(time.Minute, func() {
			key := catalog.MakeObjectKey(m.sites.buckets[site], name)
			output := testutil.MustSucceed(m.newUnobservedObjects(m.newClients(node)).Restore(key, false, object.RestoreCondition{}))
			m.Counts["site.restored"] += len(output.Restored)
		})
	}
}

// replaceLink unlinks the replica, deletes its versions, and links the primary to it again.
func (m *historyModel) replaceLink() {
	replica := 1 - m.primary
	m.changeMode(replica, modePrimary)
	for _, name := range m.sites.names {
		// A rule can add a marker after the listing, and `replication link` refuses a replica that is not empty.
		for versions := m.listVersions(replica, name); len(versions) > 0 && m.violation == nil; versions = m.listVersions(replica, name) {
			for _, info := range versions {
				m.runRequest(func() error {
					_, err := m.objects.Delete(object.DeleteInput{Target: m.makeTarget(replica, name), VersionID: info.VersionID})
					return err
				})
			}
		}
	}
	m.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.sites.buckets[replica], Finishes: true}})
	m.linkCount++
	for _, site := range []int{replica, m.primary} {
		m.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.sites.buckets[site], Start: &catalog.Import{
			SourceBucket: fmt.Sprint("site-", 1-site), Concurrency: 16, Credential: &catalog.AccessKey{}, IsPaused: true,
			Link: &catalog.Link{ID: fmt.Sprint("link-", m.linkCount), TimestampParity: int64(site), IsPrimary: site == m.primary,
				BeganAsReplica: site == replica},
		}}})
	}
	m.changeMode(replica, modeReplica)
	m.waitForSite(replica)
}

// findOrderViolation compares versions, the listing of a key at one site, with writes.
func (m *historyModel) findOrderViolation(versions []object.Info, writes []*modelWrite) error {
	remaining := slices.DeleteFunc(slices.Clone(versions), func(info object.Info) bool { return info.IsExpiry })
	isCurrent := true
	for _, write := range slices.Backward(writes) {
		isDue := m.world.Now().Sub(write.writtenAt) >= siteExpirationDayCount*siteLifecycleDay
		switch {
		case len(remaining) > 0 && remaining[0].VersionID == write.id:
			if write.isDeleted || isCurrent && !isDue && versions[0].VersionID != write.id {
				return fmt.Errorf("version_id=%s is deleted and present, or hidden and not due", write.id)
			}
			remaining, isCurrent = remaining[1:], false
		case isCurrent && !write.isDeleted && !write.mayBeAbsent && !isDue:
			return fmt.Errorf("version_id=%s is the newest write, is not due, and is not current", write.id)
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("version_id=%s is out of order", remaining[0].VersionID)
	}
	return nil
}

// checkHistories requires of both sites the same versions, in the order of the model, and that the newest write is current unless
// it is due.
func (m *historyModel) checkHistories() {
	m.runUntil(time.Minute, func() error {
		for _, name := range m.sites.names {
			first, second := m.listVersions(0, name), m.listVersions(1, name)
			err := cmp.Or(m.findOrderViolation(first, m.writes[name]), m.findOrderViolation(second, m.writes[name]))
			if err == nil && !slices.Equal(describeVersions(first), describeVersions(second)) {
				err = fmt.Errorf("the sites differ")
			}
			if err != nil {
				return fmt.Errorf("key=%s has %v and %v: %w", name, describeVersions(first), describeVersions(second), err)
			}
		}
		return nil
	})
}
