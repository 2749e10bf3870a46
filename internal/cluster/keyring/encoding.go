package keyring

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

const (
	formatVersion   = 1
	checksumSize    = 8
	clusterIDHeader = "Cluster-ID"
)

func computeChecksum(clusterID string, body []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte(clusterID), body))
	return digest[:checksumSize]
}

// encodeBlock returns a PEM block with the bytes version(1) payload checksum(8).
func encodeBlock(blockType, clusterID string, payload []byte) []byte {
	body := append([]byte{formatVersion}, payload...)
	return pem.EncodeToMemory(&pem.Block{
		Type: blockType, Headers: map[string]string{clusterIDHeader: clusterID}, Bytes: append(body, computeChecksum(clusterID, body)...),
	})
}

func decodeBlock(blockType, clusterID string, encoded []byte) (payload []byte, err error) {
	block, _ := pem.Decode(encoded)
	if block == nil || block.Type != blockType || len(block.Bytes) <= checksumSize {
		return nil, fmt.Errorf("expected a PEM block of type=%q", blockType)
	}
	if found := block.Headers[clusterIDHeader]; found != clusterID {
		return nil, fmt.Errorf("the key belongs to cluster_id=%.64q, expected %q", found, clusterID)
	}
	body := block.Bytes[:len(block.Bytes)-checksumSize]
	if !bytes.HasSuffix(block.Bytes, computeChecksum(clusterID, body)) {
		return nil, errors.New("the key is corrupt: its checksum does not match")
	}
	if body[0] != formatVersion {
		return nil, fmt.Errorf("the key has the unknown format_version=%d", body[0])
	}
	return body[1:], nil
}

// mustSucceed is for library calls that fail only for another key size or type than this package passes.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("keyring: %v", err))
	}
	return value
}
