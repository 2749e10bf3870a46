package keyring

import (
	"bytes"
	"encoding/hex"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
)

func makeRecoveryKey(seed byte) *RecoveryKey { return &RecoveryKey{Root: encryption.Key{seed}} }

func TestMasterKeyDerivesExactlyTheEarlierGenerations(t *testing.T) {
	recoveryKey := makeRecoveryKey(1)
	generations := []uint32{1, 2, 3, 4, 255, 256, 1799504000, 1799504001, 1 << 31, math.MaxUint32}
	for _, held := range generations {
		encoded := recoveryKey.DeriveMasterKey(held).Encode("cluster")
		key, payload := mustSucceed(DecodeMasterKey(encoded, "cluster")), mustSucceed(decodeBlock(masterKeyBlockType, "cluster", encoded))
		for _, requested := range generations {
			original := recoveryKey.DeriveMasterKey(requested)
			derived, err := key.DeriveTenantKey(original.ID(), 7)
			isEqual := derived == mustSucceed(original.DeriveTenantKey(original.ID(), 7))
			if isEqual != (requested <= held) || isEqual != (err == nil) {
				t.Errorf("held=%d requested=%d: is_equal=%t error=%v", held, requested, isEqual, err)
			}
			for depth, ancestor := 0, recoveryKey.Root; requested > held && depth < treeHeight; depth++ {
				ancestor = deriveChild(ancestor, isRightChild(requested, depth))
				if bytes.Contains(payload, ancestor[:]) {
					t.Errorf("generation=%d holds the ancestor at depth=%d of generation=%d", held, depth+1, requested)
				}
			}
		}
	}
}

// The expected key was computed with Python's hmac module. Stored objects depend on it.
func TestTenantKeyMatchesItsSpecification(t *testing.T) {
	key := makeRecoveryKey(1).DeriveMasterKey(1799504000)
	derived := mustSucceed(key.DeriveTenantKey(key.ID(), 7))
	const expected = "11b41402-1799504000 578d51cca288c7f547ce5dd6aaeb34aa8d3c80b61056cb5b6c96866005c5e96f"
	if actual := key.String() + " " + hex.EncodeToString(derived[:]); actual != expected {
		t.Errorf("the ID and the tenant key are %s", actual)
	}
}

func TestFileOnlyGainsGenerations(t *testing.T) {
	path := filepath.Join(t.TempDir(), "master.key")
	keys := []MasterKey{makeRecoveryKey(1).DeriveMasterKey(5), makeRecoveryKey(1).DeriveMasterKey(9), makeRecoveryKey(2).DeriveMasterKey(7),
		makeRecoveryKey(1).DeriveMasterKey(6), {}}
	file := mustSucceed(OpenFile(path, "cluster"))
	for _, key := range keys {
		testutil.RequireNoError(t, os.RemoveAll(path))
		testutil.RequireNoError(t, file.Merge(key))
	}
	stored := mustSucceed(OpenFile(path, "cluster")).Key()
	if stored.ID() != keys[1].ID() || !stored.CoversKey(keys[2].ID()) || len(stored.prefixes) != 2 {
		t.Errorf("stored=%v prefix_count=%d, expected %v and %v", stored, len(stored.prefixes), keys[1], keys[2])
	}
	if foreign := makeRecoveryKey(3).DeriveMasterKey(1); stored.CoversKey(foreign.ID()) {
		t.Errorf("stored=%v covers %v of another recovery key", stored, foreign)
	}
}

func TestWrongFilesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "master.key")
	key := makeRecoveryKey(1).DeriveMasterKey(5)
	for expected, content := range map[string][]byte{
		`cluster_id="other"`: key.Encode("other"),
		"checksum":           bytes.Replace(key.Encode("cluster"), []byte("AAAAAAAA"), []byte("AAAAAAAB"), 1),
		"PEM block":          encodeBlock(recoveryKeyBlockType, "cluster", make([]byte, encryption.KeySize)),
		"multiple":           encodeBlock(masterKeyBlockType, "cluster", make([]byte, encryption.KeySize)),
	} {
		testutil.RequireNoError(t, pki.WriteSecretFile(path, content))
		if _, err := OpenFile(path, "cluster"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
	if _, err := CreateRecoveryKey(path, "cluster"); err == nil {
		t.Error("a new recovery key has replaced a file")
	}
}

func TestSealedSecretBelongsToItsAccessKey(t *testing.T) {
	key := makeRecoveryKey(1).DeriveMasterKey(5)
	sealed := mustSucceed(key.SealSecret(key.ID(), &catalog.AccessKey{ID: "first", Secret: "the-secret"}))
	if secret, err := makeRecoveryKey(1).DeriveMasterKey(6).OpenSecret(sealed); secret != "the-secret" || sealed.Secret != "" {
		t.Errorf("secret=%q error=%v sealed=%+v", secret, err, sealed)
	}
	sealed.ID = "second"
	if _, err := key.OpenSecret(sealed); err == nil {
		t.Error("the secret opens under another access key")
	}
}
