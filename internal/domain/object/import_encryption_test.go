package object

import (
	"errors"
	"io"
	"testing"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

func putSourceContents(k *KeyImport, version SourceVersion, contents *SourceContents) error {
	pending, err := k.PlanVersion([]SourceVersion{version}, 0)
	if err != nil {
		return err
	}
	return k.PutVersion(pending, contents)
}

func (f *fixture) publishMasterKey() {
	f.node.SetKeyring(f.enableEncryption())
	f.cluster.Publisher.Publish(catalogtest.Apply(f.cluster.Map(), catalog.Delta{MasterKey: 1}))
	f.runtime.Sleep(10 * f.cluster.Publisher.MaxDelay)
}

func TestImportCommitsNoPlaintextOnceEncryptionIsEnabled(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		version, contents := SourceVersion{ID: "parts", ModifiedAt: sourceDate, Size: 3000, ETag: "opaque"}, makeSourceContents(f.makeData(3000))
		contents.PartSizes, contents.IsETagOpaque = []int64{2000, 1000}, true
		interrupted := *contents
		interrupted.OpenRange = func(_, _ int64) (io.ReadCloser, error) { return nil, io.ErrClosedPipe }
		if err := putSourceContents(f.openImport(), version, &interrupted); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("error=%v, expected an interrupted upload", err)
		}
		paused := f.openImport()
		f.publishMasterKey()
		checkCode(t, putSourceContents(paused, version, contents), CodeImportStale)
		checkCode(t, putSourceContents(f.openImport(), version, contents), "")
		if len(f.readValue().Versions[0].Attributes.Envelope) == 0 {
			t.Error("the version has continued the plaintext upload")
		}
	})
}

func TestImportKeepsTheKindOfEncryption(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		putVersion := func(required encryption.Mode) error {
			contents := makeSourceContents(nil)
			contents.IsETagOpaque, contents.RequiredEncryption = true, required
			return putSourceContents(f.openImport(), SourceVersion{ID: "id", ModifiedAt: sourceDate, ETag: "opaque"}, contents)
		}
		checkCode(t, putVersion(encryption.ModeCluster), CodeInvalidRequest)
		f.publishMasterKey()
		checkCode(t, putVersion(encryption.ModeService), CodeInvalidRequest)
		checkCode(t, putVersion(encryption.ModeCluster), "")
	})
}
