package object

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

// listVersions pages through all versions of the key.
func (f *fixture) listVersions() (versions []Info) {
	f.t.Helper()
	for marker := VersionID(""); ; marker = versions[len(versions)-1].VersionID {
		list, err := f.gateway.ListVersions(f.target, marker, 23)
		checkCode(f.t, err, "")
		versions = append(versions, list.Versions...)
		if !list.IsTruncated {
			return versions
		}
	}
}

type modelVersion struct {
	id VersionID
	// data is nil for a delete marker.
	data []byte
	tags []Tag
}

func (f *fixture) checkModel(model []modelVersion) {
	f.t.Helper()
	versions := f.listVersions()
	checkEqual(f.t, "version_count", len(versions), len(model))
	for index, expected := range model {
		if actual := versions[index]; actual.VersionID != expected.id || actual.IsLatest != (index == 0) ||
			actual.IsDeleteMarker != (expected.data == nil) || !slices.Equal(actual.Tags, expected.tags) {
			f.t.Fatalf("versions[%d]=%+v, expected %+v", index, actual, expected)
		}
	}
	if len(model) == 0 || model[0].data == nil {
		f.checkHead("", CodeNoSuchKey)
	} else {
		f.checkContents(GetInput{}, model[0].data)
	}
}

func TestVersionsMatchModel(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		var model []modelVersion
		addVersion := func(added modelVersion) {
			model = slices.Insert(slices.DeleteFunc(model, func(other modelVersion) bool { return other.id == added.id }), 0, added)
		}
		for step := range 300 {
			switch step % 70 {
			case 3:
				f.updateBucket(setVersioning(VersioningEnabled))
			case 65:
				f.updateBucket(setVersioning(VersioningSuspended))
			}
			index := int(f.runtime.Uint64() % uint64(max(len(model), 1)))
			switch choice := f.runtime.Uint64() % 10; {
			case choice < 6 || len(model) == 0 || step < 3:
				data := f.makeData(8)
				addVersion(modelVersion{id: cmp.Or(f.putObject(data).VersionID, NullVersion), data: data})
			case choice == 6:
				addVersion(modelVersion{id: f.deleteVersion("").VersionID})
			case choice == 7:
				checkEqual(t, "is_delete_marker", f.deleteVersion(model[index].id).IsDeleteMarker, model[index].data == nil)
				f.deleteVersion(model[index].id)
				f.checkHead(model[index].id, CodeNoSuchVersion)
				model = slices.Delete(model, index, index+1)
			case model[index].data == nil:
				f.checkHead(model[index].id, CodeMethodNotAllowed)
			default:
				model[index].tags = []Tag{{Key: strconv.Itoa(step)}}
				_, err := f.gateway.PutTags(f.target, model[index].id, model[index].tags)
				checkCode(t, err, "")
				f.checkContents(GetInput{VersionID: model[index].id}, model[index].data)
			}
			f.checkModel(model)
		}
		if value := f.readValue(); len(value.Pages) == 0 || len(value.Versions) > 2*machine.SpillVersionCount {
			t.Fatalf("page_count=%d record_version_count=%d for %d versions", len(value.Pages), len(value.Versions), len(model))
		}
		for f.classifyBlobs(); len(model) > 0; f.checkModel(model) {
			f.deleteVersion(model[0].id)
			model = model[1:]
		}
		checkEqual(t, "is_live", f.readRecord().IsLive(), false)
	})
}

func TestConcurrentWritersLoseNoVersion(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		ids := make([]VersionID, 300)
		sched.ForEach(f.runtime, len(ids), 32, func(index int) { ids[index] = f.putObject([]byte(strconv.Itoa(index))).VersionID })
		checkEqual(t, "version_count", len(f.listVersions()), len(ids))
		sched.ForEach(f.runtime, len(ids), 32, func(index int) {
			f.checkContents(GetInput{VersionID: ids[index]}, []byte(strconv.Itoa(index)))
			f.deleteVersion(ids[index])
		})
		checkEqual(t, "is_live", f.readRecord().IsLive(), false)
	})
}

func TestLockOfPagedVersion(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setLock(LockConfiguration{}))
		id := f.putObject([]byte("locked")).VersionID
		for range machine.SpillVersionCount {
			f.putObject(nil)
		}
		checkEqual(t, "page_count", len(f.readValue().Pages), 1)
		_, err := f.gateway.GetRetention(f.target, id)
		checkCode(t, err, CodeNoSuchObjectLockConfiguration)
		expected := Retention{Mode: Governance, RetainUntil: f.gateway.maps.ClusterTime().Add(time.Hour).UnixMilli()}
		checkCode(t, f.gateway.PutRetention(f.target, id, expected, false), "")
		checkCode(t, f.gateway.PutRetention(f.target, id, Retention{Mode: Governance, RetainUntil: expected.RetainUntil - 1}, false), CodeAccessDenied)
		checkCode(t, f.gateway.PutLegalHold(f.target, id, true), "")
		retention, retentionErr := f.gateway.GetRetention(f.target, id)
		isHeld, holdErr := f.gateway.GetLegalHold(f.target, id)
		checkCode(t, cmp.Or(retentionErr, holdErr), "")
		checkEqual(t, "has_lock", retention == expected && isHeld, true)

		bypass := DeleteInput{Target: f.target, VersionID: id, BypassGovernance: true}
		_, err = f.gateway.Delete(bypass)
		checkCode(t, err, CodeAccessDenied)
		checkCode(t, f.gateway.PutLegalHold(f.target, id, false), "")
		_, err = f.gateway.Delete(DeleteInput{Target: f.target, VersionID: id})
		checkCode(t, err, CodeAccessDenied)
		_, err = f.gateway.Delete(bypass)
		checkCode(t, err, "")
		f.checkHead(id, CodeNoSuchVersion)
	})
}

func makeLargestAttributes() Attributes {
	largest := Attributes{Headers: []Header{{Name: "h", Value: strings.Repeat("a", machine.MaxHeadersSize-1)}}}
	for index := range machine.MaxTagCount {
		key := strconv.Itoa(index) + strings.Repeat("€", machine.MaxTagKeyLength-1)
		largest.Tags = append(largest.Tags, Tag{Key: key, Value: strings.Repeat("€", machine.MaxTagValueLength)})
	}
	largest.ACL = make([]byte, machine.MaxACLSize)
	return largest
}

func TestLargestAttributesFitInRecord(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		largest := makeLargestAttributes()
		for range machine.SpillVersionCount {
			f.putObject(nil)
		}
		for _, version := range f.listVersions() {
			_, err := f.gateway.PutTags(f.target, version.VersionID, largest.Tags)
			checkCode(t, err, "")
		}
		for range 20 {
			_, err := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(nil), Attributes: largest})
			checkCode(t, err, "")
		}
		for _, version := range f.listVersions()[:10] {
			f.deleteVersion(version.VersionID)
		}
		f.updateBucket(setState(catalog.BucketPurging))
		f.executeRemovals()
		checkEqual(t, "trash_count", len(f.listTrash()), machine.SpillVersionCount+10)
	})
}
