package object

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

const (
	importRun = catalog.Revision(1)
	// sourceDate is in 1990, before the start of the simulated clock.
	sourceDate = 631152000000
)

func runWithImport(t *testing.T, versioning Versioning, test func(f *fixture)) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(func(bucket *catalog.Bucket) {
			bucket.Import, bucket.Configurations = &catalog.Import{Run: importRun}, map[string][]byte{}
			if versioning != Unversioned {
				bucket.Configurations[LockDocument] = EncodeInitialLock()
			}
		})
		test(f)
	})
}

func (f *fixture) setImport(updated catalog.Import) {
	f.updateBucket(func(bucket *catalog.Bucket) { bucket.Import = &updated })
}

// makeSourceVersion returns a version whose bytes are those of makeSourceContents.
func makeSourceVersion(id VersionID, modifiedAt int64) SourceVersion {
	data := fmt.Append(nil, id, modifiedAt)
	return SourceVersion{ID: id, ModifiedAt: modifiedAt, Size: int64(len(data)), ETag: fmt.Sprintf("%x", md5.Sum(data))}
}

func makeSourceContents(data []byte) *SourceContents {
	return &SourceContents{OpenRange: func(offset, length int64) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(data[offset:][:length])), nil
	}}
}

// makeHistory has versions and delete markers of one millisecond.
func makeHistory(count int) (history []SourceVersion) {
	for index := range count {
		history = append(history, makeSourceVersion(VersionID(fmt.Sprint("source-", index)), sourceDate))
		if index%5 == 3 {
			history[index] = SourceVersion{ID: history[index].ID, ModifiedAt: sourceDate, IsDeleteMarker: true}
		}
	}
	return history
}

// selectEncryption stands for a default that the document "encryption" changes.
func (f *fixture) selectEncryption(bucket *catalog.Bucket) Encryption {
	return Encryption{KeyName: string(bucket.Configurations["encryption"]), IsRequired: f.target.Encryption.IsRequired}
}

func (f *fixture) openImport() *KeyImport {
	f.t.Helper()
	k, err := f.node.OpenImport(f.target, importRun, f.selectEncryption)
	checkCode(f.t, err, "")
	return k
}

func putSourceVersion(k *KeyImport, history []SourceVersion, index int) error {
	pending, err := k.PlanVersion(history, index)
	if version := history[index]; err == nil && !version.IsDeleteMarker {
		return k.PutVersion(pending, makeSourceContents(fmt.Append(nil, version.ID, version.ModifiedAt)))
	} else if err == nil {
		return k.PutVersion(pending, nil)
	}
	return err
}

// importHistory expects the same result for each version that the key lacks.
func (f *fixture) importHistory(expected Code, history ...SourceVersion) {
	f.t.Helper()
	k := f.openImport()
	for index, version := range history {
		if k.FindVersion(version) == nil {
			checkCode(f.t, putSourceVersion(k, history, index), expected)
		}
	}
}

func (f *fixture) checkHistory(expected ...SourceVersion) {
	f.t.Helper()
	versions := f.listVersions()
	slices.Reverse(versions)
	if !slices.EqualFunc(versions, expected, func(info Info, version SourceVersion) bool {
		return info.VersionID == version.ID && MatchesListing(&info, version) && info.IsLatest == (version == expected[len(expected)-1])
	}) {
		f.t.Fatalf("versions=%+v, expected %+v", versions, expected)
	}
}

func TestImportKeepsIdentitiesAndOrder(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(40)
		history[0], history[7].ModifiedAt = makeSourceVersion(NullVersion, sourceDate), sourceDate-5000
		history[7] = makeSourceVersion(history[7].ID, history[7].ModifiedAt)
		history = append(history, makeSourceVersion(machine.FormatVersionID((sourceDate+9)*1000+7, 5), sourceDate+9))
		f.importHistory("", history...)
		f.checkHistory(history...)
		if len(f.readValue().Pages) == 0 {
			t.Fatal("the key has no page")
		}
		for _, version := range history {
			if version.IsDeleteMarker {
				f.checkHead(version.ID, CodeMethodNotAllowed)
			} else {
				f.checkContents(GetInput{VersionID: version.ID}, fmt.Append(nil, version.ID, version.ModifiedAt))
			}
		}
		f.checkHead("source-unknown", CodeNoSuchVersion)
		list, err := f.gateway.ListVersions(f.target, history[2].ID, 10)
		checkCode(t, err, "")
		if len(list.Versions) != 2 {
			t.Fatalf("versions=%+v follow the third oldest, expected 2", list.Versions)
		}
	})
}

func TestImportRevivesNoDeletedVersion(t *testing.T) {
	for _, count := range []int{3, machine.MaxRemovedSourceCount + 20} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			runWithImport(t, VersioningEnabled, func(f *fixture) {
				history := makeHistory(count)
				f.importHistory("", history...)
				deletions := f.makeDeletions(f.listVersions())
				f.gateway.DeleteMany(deletions)
				f.checkHistory()
				listedIndex := slices.IndexFunc(history, func(version SourceVersion) bool { return new(f.readValue()).HasRemovedSource(version.ID) })
				f.deleteVersion(history[listedIndex].ID)
				if len(f.executeRemovals()) > 0 || !f.readRecord().IsLive() {
					t.Fatal("the record of the deleted key can be reclaimed during the import")
				}
				// The mark no longer shows whether the oldest ones were deleted.
				foldedCount := max(count-machine.MaxRemovedSourceCount, 0)
				k, countsByCode := f.openImport(), map[Code]int{}
				for index := range history {
					countsByCode[GetCode(putSourceVersion(k, history, index))]++
				}
				checkEqual(t, "deleted_count", countsByCode[CodeImportDeleted], count-foldedCount)
				checkEqual(t, "conflict_count", countsByCode[CodeImportConflict], foldedCount)
				f.setImport(catalog.Import{State: catalog.ImportFinished})
				f.executeRemovals()
				if f.readRecord().IsLive() {
					t.Fatal("the record of the deleted key outlives the import")
				}
			})
		})
	}
}

func TestImportOfNullVersionYieldsToClients(t *testing.T) {
	runWithImport(t, Unversioned, func(f *fixture) {
		first, second := makeSourceVersion(NullVersion, sourceDate), makeSourceVersion(NullVersion, sourceDate+1)
		f.importHistory(CodeInvalidBucketState, makeSourceVersion("a", sourceDate))
		f.importHistory("", second)
		f.importHistory(CodeImportConflict, first)
		third := makeSourceVersion(NullVersion, sourceDate+2)
		f.importHistory("", third)
		f.checkHistory(third)
		now := f.node.maps.ReferenceTime().UnixMilli()
		f.putObject([]byte("local"))
		f.importHistory(CodeImportConflict, makeSourceVersion(NullVersion, now+6000))
		f.checkContents(GetInput{}, []byte("local"))
		f.deleteVersion("")
		f.importHistory(CodeImportDeleted, makeSourceVersion(NullVersion, sourceDate+3))
		for _, offset := range []time.Duration{-2 * time.Minute, 5 * time.Second, time.Hour} {
			f.importHistory(CodeImportConflict, makeSourceVersion(NullVersion, now+offset.Milliseconds()))
		}
		f.checkHistory()
	})
}

func TestImportedVersionStaysBelowLaterClientWrite(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(3)
		f.deleteVersion("")
		f.importHistory("", history[1:]...)
		f.importHistory("", history...)
		f.checkHead("", CodeNoSuchKey)
		f.deleteVersion(f.listVersions()[0].VersionID)
		f.checkHistory(history...)
		f.putVersions(machine.SpillVersionCount+1, 0)
		history = append(history, makeSourceVersion("late", sourceDate+1))
		f.importHistory("", history...)
		if versions := f.listVersions(); len(versions) != machine.SpillVersionCount+5 || versions[machine.SpillVersionCount+1].VersionID != "late" {
			t.Fatalf("versions=%+v, expected the late one between those of the client and the earlier imported ones", versions)
		}
		f.putVersions(256, 0)
		f.importHistory("", append(history, makeSourceVersion("later", sourceDate+2))...)
		checkEqual(t, "version_id", f.listVersions()[256+machine.SpillVersionCount+1].VersionID, "later")
	})
}

func TestDelayedDeleteSparesSuccessorOfSameDate(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history, h := makeHistory(2), f.openRequest()
		f.importHistory("", history[0])
		selector, err := h.parseVersionID(history[0].ID)
		checkCode(t, err, "")
		f.deleteVersion(history[0].ID)
		checkCode(t, putSourceVersion(f.openImport(), history, 1), "")
		_, err = h.commitWithPaging(&mutation{key: f.key, command: machine.Command{Delete: &machine.DeleteCommand{Selector: selector}}})
		checkCode(t, err, "")
		f.checkHistory(history[1])
	})
}

func TestPausedImportIsFenced(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history, paused := makeHistory(2), f.openImport()
		f.importHistory("", history[0])
		checkCode(t, putSourceVersion(paused, history, 0), CodeImportStale)
		for _, next := range []catalog.Import{
			{Run: importRun + 1}, {Run: importRun, IsPaused: true}, {Run: importRun, IsDryRun: true}, {Run: importRun, State: catalog.ImportFinished},
		} {
			f.setImport(catalog.Import{Run: importRun})
			paused = f.openImport()
			f.setImport(next)
			checkCode(t, putSourceVersion(paused, history, 1), CodeImportFenced)
			// The coordinator does not rely on the issuer's check.
			paused.request.authorizer = nil
			checkCode(t, putSourceVersion(paused, history, 1), CodeImportFenced)
		}
		f.setImport(catalog.Import{Run: importRun})
		k, err := f.gateway.OpenImport(f.target, importRun, f.selectEncryption)
		checkCode(t, err, "")
		if putSourceVersion(k, history, 1) == nil {
			t.Fatal("a gateway has imported a version")
		}
		f.checkHistory(history[0])
	})
}

func TestImportSuspendsLifecycle(t *testing.T) {
	runWithImport(t, Unversioned, func(f *fixture) {
		document, err := EncodeLifecycle(&lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "a", IsEnabled: true, ExpirationDays: 100}}})
		checkCode(t, err, "")
		f.updateBucket(func(bucket *catalog.Bucket) { bucket.Configurations = map[string][]byte{LifecycleDocument: document} })
		f.importHistory("", makeSourceVersion(NullVersion, sourceDate))
		for _, state := range []catalog.ImportState{catalog.ImportOpen, catalog.ImportAborted, catalog.ImportFinished} {
			f.setImport(catalog.Import{State: state})
			if count := f.executeRemovals()[ExpireVersion]; (count == 1) != (state == catalog.ImportFinished) {
				t.Fatalf("state=%d has expired_count=%d", state, count)
			}
		}
	})
}

func TestImportVerifiesAndResumesParts(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		f.node.SetKeyring(f.enableEncryption())
		data := f.makeData(3000)
		etag := combineMD5([]machine.Part{{MD5: md5.Sum(data[:2000])}, {MD5: md5.Sum(data[2000:])}})
		version := SourceVersion{ID: "parts", ModifiedAt: sourceDate, Size: 3000, ETag: fmt.Sprintf("%x-2", etag)}
		putContents := func(contents *SourceContents, partSizes ...int64) error {
			k := f.openImport()
			pending, err := k.PlanVersion([]SourceVersion{version}, 0)
			checkCode(t, err, "")
			contents.PartSizes = partSizes
			return k.PutVersion(pending, contents)
		}
		checkCode(t, putContents(makeSourceContents(data)), CodeBadDigest)
		checkCode(t, putContents(makeSourceContents(f.makeData(3000)), 2000, 1000), CodeBadDigest)
		contents := makeSourceContents(data)
		contents.Checksum = checksum.Value{Algorithm: checksum.CRC32, Digest: make([]byte, 4)}
		checkCode(t, putContents(contents, 2000, 1000), CodeBadDigest)
		for _, failingOffset := range []int64{2000, 0} {
			err := putContents(&SourceContents{OpenRange: func(offset, length int64) (io.ReadCloser, error) {
				if offset == failingOffset {
					return nil, io.ErrClosedPipe
				}
				return makeSourceContents(data).OpenRange(offset, length)
			}}, 2000, 1000)
			if errors.Is(err, io.ErrClosedPipe) != (failingOffset == 2000) {
				t.Fatalf("failing_offset=%d: %v", failingOffset, err)
			}
		}
		f.checkHistory(version)
		f.checkContents(GetInput{PartNumber: 2}, data[2000:])
		if value := f.readValue(); len(value.Uploads) > 0 || len(value.Versions[0].Attributes.Envelope) == 0 {
			t.Fatalf("value=%+v has an open upload or is not encrypted", value)
		}
	})
}

func TestDeleteBeforeImportIsRefusedOrRemembered(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		foreign, native := makeSourceVersion("foreign", sourceDate), makeSourceVersion(machine.FormatVersionID((sourceDate+9)*1000, 5), sourceDate+9)
		_, err := f.gateway.Delete(DeleteInput{Target: f.target, VersionID: foreign.ID})
		checkCode(t, err, CodeInvalidBucketState)
		f.deleteVersion(native.ID)
		f.importHistory("", foreign)
		f.importHistory(CodeImportDeleted, foreign, native)
		f.checkHistory(foreign)
		f.setImport(catalog.Import{State: catalog.ImportFinished})
		f.deleteVersion("unknown")
	})
}

func TestImportUsesNoOutdatedDefaultEncryption(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		paused := f.openImport()
		f.updateBucket(func(bucket *catalog.Bucket) {
			bucket.Configurations = map[string][]byte{LockDocument: EncodeInitialLock(), "encryption": []byte("new-key")}
		})
		checkCode(t, putSourceVersion(paused, makeHistory(1), 0), CodeImportStale)
		f.checkHistory()
	})
}
