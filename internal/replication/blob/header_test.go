package blob

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// testHeader is stored as each element of testHeaderBodies, which is indexed by the format version.
var (
	testHeader = Header{
		ID: ID{9}, Extent: 3, Fragment: 1, ExtentSize: 4096, Digests: []uint64{10, 11}, TrashedAt: 0x0102,
		Origin: Origin{
			UploadStartVersion: version.Version{Ballot: version.Ballot{Epoch: 5, Counter: 6, Device: 7}, Sequence: 300},
			Class:              Streamed, CreatedAt: 0x0304, Upload: &catalog.UploadID{8},
		},
	}
	testHeaderKey    = Address{Owner: catalog.MakeObjectKey(1, "key"), CopyID: testHeader.CopyID()}.StorageKey()
	testHeaderBodies = [...]string{
		1: "01010201" + "00001000" + "00000005" + "00000006" + "00000007" + "000000000000012c" + "0000000000000304" + "0000000000000102" +
			testHeaderSuffix,
		2: "02010201" + "8020" + "05" + "06" + "07" + "ac02" + "8406" + "8202" + testHeaderSuffix,
	}
)

const testHeaderSuffix = "000000000000000a" + "000000000000000b" + "08000000000000000000000000000000"

func appendHeaderChecksum(body []byte) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(body), xxh3.HashSeed(body, xxh3.Hash(testHeaderKey)))
}

func TestEveryHeaderFormatIsRead(t *testing.T) {
	for formatVersion := 1; formatVersion < len(testHeaderBodies); formatVersion++ {
		body, _ := hex.DecodeString(testHeaderBodies[formatVersion])
		header, err := decodeHeader(testHeaderKey, appendHeaderChecksum(body))
		if err != nil || !reflect.DeepEqual(header, testHeader) {
			t.Errorf("format_version=%d: header=%+v error=%v", formatVersion, header, err)
		}
		for size := range len(body) {
			_, err := decodeHeader(testHeaderKey, appendHeaderChecksum(body[:size]))
			if rpc.GetCode(err) != rpc.CodeCorrupt {
				t.Errorf("format_version=%d size=%d: error=%v, expected corruption", formatVersion, size, err)
			}
		}
		if formatVersion == headerFormatVersion && !slices.Equal(EncodeHeader(testHeaderKey, &testHeader), appendHeaderChecksum(body)) {
			t.Errorf("encoded=%x, expected the body %x", EncodeHeader(testHeaderKey, &testHeader), body)
		}
	}
	_, err := decodeHeader(testHeaderKey, appendHeaderChecksum([]byte{encryptedHeaderFormatVersion + 1}))
	if rpc.GetCode(err) != rpc.CodeInternal {
		t.Errorf("a later format version gave error=%v", err)
	}
}

func TestHeaderKeepsExtremeValues(t *testing.T) {
	expected := testHeader
	expected.Origin.CreatedAt, expected.TrashedAt, expected.ExtentSize = -1, math.MaxInt64, math.MaxUint32
	expected.Origin.UploadStartVersion = version.Version{Ballot: version.Highest.Ballot, Sequence: math.MaxUint64}
	header, err := decodeHeader(testHeaderKey, EncodeHeader(testHeaderKey, &expected))
	if err != nil || !reflect.DeepEqual(header, expected) {
		t.Errorf("header=%+v error=%v, expected %+v", header, err, expected)
	}
}
