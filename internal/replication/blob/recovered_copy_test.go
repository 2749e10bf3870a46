package blob

import (
	"bytes"
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// makeTrashedFragment returns the put of fragment 0 of a small cold blob that is filled with value, with its plain copy.
func makeTrashedFragment(value byte) *storage.Operation {
	header := Header{ID: ID{1}, ExtentSize: 1000, TrashedAt: 5, Origin: Origin{CreatedAt: 7}}
	var fragments stripe
	testutil.MustSucceed(0, fragments.readData(header.CopyID(), header.makeLayout(ring.Cold), bytes.NewReader(bytes.Repeat([]byte{value}, 1000))))
	testutil.MustSucceed(0, fragments.encodeParity(header.Format, header.CopyID()))
	header.Digests = fragments.computeDigests(header.Format, ring.Cold)
	key := Address{Partition: ring.MakePartitionID(ring.Cold, 0), Owner: catalog.MakeObjectKey(1, "a"), CopyID: header.CopyID()}.StorageKey()
	data := fragments.appendPlainCopy(slices.Clone(fragments[0].Data))
	return &storage.Operation{Kind: storage.OperationPutBlob, Key: key, Value: EncodeHeader(key, &header), Blob: storage.PreparedBlob{Data: data}}
}

func TestVerifyRecoveredCopy(t *testing.T) {
	put := makeTrashedFragment(1)
	if !VerifyRecoveredCopy(put) {
		t.Fatal("an intact copy is rejected")
	}
	if header := testutil.MustSucceed(decodeHeader(put.Key, put.Value)); header.TrashedAt != 0 || put.Blob.Stamp != 7 {
		t.Errorf("trashed_at=%d stamp=%d, expected 0 and 7", header.TrashedAt, put.Blob.Stamp)
	}
	for name, damageCopy := range map[string]func(*storage.Operation){
		"short key":      func(put *storage.Operation) { put.Key = put.Key[:3] },
		"flipped header": func(put *storage.Operation) { put.Value[5]++ },
		"flipped block":  func(put *storage.Operation) { put.Blob.Data[5]++ },
		"truncated":      func(put *storage.Operation) { put.Blob.Data = put.Blob.Data[:50] },
		"other digest":   func(put *storage.Operation) { put.Blob = makeTrashedFragment(2).Blob },
	} {
		put := makeTrashedFragment(1)
		damageCopy(put)
		if VerifyRecoveredCopy(put) {
			t.Errorf("damage=%q is accepted", name)
		}
	}
}
