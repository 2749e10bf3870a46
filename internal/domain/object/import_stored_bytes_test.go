package object

import (
	"fmt"
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

func TestCompletedUploadOfAnImportHasItsOwnETag(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		version := makeHistory(1)[0].MakeDescriptor()
		upload, err := f.openImport().openUpload(&version, makeSourceContents(nil))
		checkCode(t, err, "")
		id := machine.FormatUploadID(upload.ID)
		output, err := f.completeUpload(id, f.uploadPart(id, 1, []byte("part")))
		checkCode(t, err, "")
		checkEqual(t, "etag", output.ETag, f.checkHead("", "").ETag)
	})
}

func TestSilentDevicesProveNoLossOfStoredBytes(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(1)
		f.importHistory("", history...)
		k := f.openImport()
		isLost, err := k.CheckStoredBytes(history[0])
		checkCode(t, err, "")
		checkEqual(t, "is_lost", isLost, false)
		f.killHolders(3)
		_, err = k.CheckStoredBytes(history[0])
		checkCode(t, err, CodeServiceUnavailable)
	})
}

func TestVersionWithoutCopiesIsLostUnlessItWasDeleted(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(1)
		f.importHistory("", history...)
		k := f.openImport()
		address := blob.Address{Partition: f.partition, Owner: f.key, CopyID: blob.CopyID{Blob: f.readValue().Versions[0].Blob.ID}}
		for _, node := range f.cluster.Nodes {
			node.Process.Go(func() {
				batch := &storage.Batch{}
				batch.DeleteBlob(address.StorageKey())
				if err := storage.CommitAndWait(node.Process, node.Store, batch); err != nil {
					t.Error(err)
				}
			})
		}
		f.runtime.Sleep(lifecycleDay)
		isLost, err := k.CheckStoredBytes(history[0])
		checkCode(t, err, "")
		checkEqual(t, "is_lost", isLost, true)
		f.deleteVersion(history[0].ID)
		_, err = k.CheckStoredBytes(history[0])
		checkCode(t, err, CodeImportStale)
	})
}

func TestImportedPartsKeepTheirChecksumAlgorithms(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history, k := makeHistory(1), f.openImport()
		contents := makeSourceContents(fmt.Append(nil, history[0].ID, history[0].ModifiedAt))
		contents.IsETagOpaque, contents.PartSizes = true, []int64{5, history[0].Size - 5}
		contents.PartAlgorithms = []checksum.Algorithm{checksum.SHA256, checksum.CRC32}
		checkCode(t, k.PutVersion(testutil.MustSucceed(k.PlanVersion(history, 0)), contents), "")
		version := f.readValue().Versions[0]
		checkEqual(t, "algorithm", version.Checksum.Algorithm, DefaultChecksumAlgorithm)
		for index, part := range testutil.MustSucceed(f.openRequest().readVersionParts(&version)) {
			checkEqual(t, "part_algorithm", part.Checksum.Algorithm, contents.PartAlgorithms[index])
		}
	})
}
