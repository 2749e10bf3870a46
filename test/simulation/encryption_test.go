package simulation

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"strings"
	"testing"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
)

func TestEncryptedSimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 48, runEncryptedSimulation, strings.Fields(`
		policy.hot policy.cold encryption.cluster_key encryption.customer_key encryption.customer_part operation.get operation.copy
		operation.complete put.small put.buffered put.streamed put.multi_extent object.paging ring.move repair.lost_copy repair.corrupt_copy
		fault.rotate_master_key encryption.key_fetch`)...)
}

func TestEncryptedSimulationReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 4, runEncryptedSimulation)
}

// runEncryptedSimulation gives only the gateways a keyring, so repair, moves, expiry and restores run without keys.
func runEncryptedSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, drawOptions(world))
	c.enableEncryption()
	// Every fourth seed writes a blob of several extents.
	return runFaults(c, seed%4)
}

// selectEncryption gives half of the keys of an encrypted run a customer key of their own.
func (h *history) selectEncryption(key catalog.Key) object.Encryption {
	if customerKey := encryption.Key(sha256.Sum256([]byte(key))); h.keyring != nil && customerKey[0]%2 == 0 {
		return object.Encryption{CustomerKey: &customerKey}
	}
	return object.Encryption{}
}

// observeEncryptedCommand precedes the commit of a command of o. An ETag under a customer key depends on a random data key,
// so o and h.contents learn it here.
func (h *history) observeEncryptedCommand(o *operation, encoded []byte) {
	var command machine.Command
	if err := machine.Decode(encoded, &command); err != nil {
		panic(err)
	}
	if part := command.PutPart; part != nil && h.selectEncryption(o.key).CustomerKey != nil {
		etag := hex.EncodeToString(part.MD5[:])
		h.contents[etag], o.parts[0].ETag = h.contents[o.parts[0].ETag], etag
		h.Counts["encryption.customer_part"]++
	}
	if command.Put == nil || command.Put.Version.Upload != nil {
		return
	}
	version := &command.Put.Version
	customerKey := h.selectEncryption(o.key).CustomerKey
	if customerKey == nil {
		o.dataKey = testutil.MustSucceed(version.Attributes.Envelope.OpenWithKeyring(h.keyring))
		h.Counts["encryption.cluster_key"]++
		return
	}
	o.dataKey = testutil.MustSucceed(version.Attributes.Envelope.OpenWithCustomerKey(customerKey))
	h.contents[version.FormatETag()] = h.findMaskedContents(o.dataKey, version.MD5)
	if o.kind == kindPut {
		o.added.etag = version.FormatETag()
	}
	h.Counts["encryption.customer_key"]++
}

func (h *history) findMaskedContents(dataKey *encryption.DataKey, masked [md5.Size]byte) []byte {
	for etag, contents := range h.contents {
		if digest, err := hex.DecodeString(etag); err == nil && len(digest) == md5.Size && dataKey.MaskDigest([md5.Size]byte(digest)) == masked {
			return contents
		}
	}
	h.reportViolation("etag=%x belongs to no contents that a client has sent", masked)
	return nil
}

// checkNoPlaintext replaces checkStoredContents in an encrypted run. checkWriteRule still counts the fragments.
func (o *diskOracle) checkNoPlaintext(key catalog.Key, contents []byte) {
	if o.options.policy != ring.Cold || len(contents) == 0 || len(contents) > blob.MaxInlineSize {
		return
	}
	for _, stored := range o.getKey(key).blobs {
		if bytes.Contains(stored.readSmallContents(), contents) {
			o.reportViolation("the fragments of key=%v hold the plaintext of a PUT of size=%d", key, len(contents))
		}
	}
}

// encryptPrefix returns the first len(contents) bytes of the blob that holds contents.
func encryptPrefix(dataKey *encryption.DataKey, contents []byte) []byte {
	encrypter, prefix := dataKey.NewEncrypter(nil, bytes.NewReader(contents), int64(len(contents))), make([]byte, len(contents))
	defer encrypter.Release()
	testutil.MustSucceed(io.ReadFull(encrypter, prefix))
	return prefix
}
