package object

import (
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
)

func TestUploadRemovalsStateTheSizeOfTheirParts(t *testing.T) {
	for _, orderRemoval := range []func(*catalog.Bucket){setRule(lifecycle.Rule{AbortUploadDays: 1}), setState(catalog.BucketPurging)} {
		runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
			const partSize = 7
			// The first upload receives its part in a page, and the last one in the record.
			first := f.createUpload(checksum.None)
			for len(f.readValue().UploadPages) == 0 {
				f.createUpload(checksum.None)
			}
			for _, id := range []string{first, f.createUpload(checksum.None)} {
				f.uploadPart(id, 1, f.makeData(partSize))
			}
			f.updateBucket(orderRemoval)
			f.runtime.Sleep(2 * lifecycleDay)
			removals, err := f.node.PlanRemovals(f.key, f.readRecord())
			checkCode(t, err, "")
			var byteCount int64
			for _, removal := range removals {
				byteCount += removal.Size
				if removal.Size > 0 {
					understated := removal
					understated.Size--
					checkCode(t, f.node.ExecuteRemoval(understated, f.makePermit()), CodePreconditionFailed)
				}
				checkCode(t, f.node.ExecuteRemoval(removal, f.makePermit()), "")
			}
			checkEqual(t, "byte_count", byteCount, 2*partSize)
		})
	}
}
