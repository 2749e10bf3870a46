package object

import (
	"testing"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

// The command skips the gateway's check, as one does that races with the upload of the part.
func TestMachineKeepsPart(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		uploadID := f.createUpload(checksum.None)
		stored := f.uploadPart(uploadID, 1, []byte("original"))
		id, err := parseUploadID(uploadID)
		checkCode(t, err, "")
		m := &mutation{key: catalog.MakePartKey(f.key, id, 1), command: command{PutPart: &part{Number: 1}, KeepsPart: true}}
		_, err = f.openRequest().commitBuffered(m)
		checkCode(t, err, CodeAccessDenied)
		_, err = f.completeUpload(uploadID, stored)
		checkCode(t, err, "")
	})
}
