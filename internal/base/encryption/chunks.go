package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

// A blob is a sequence of sealed chunks: ChunkSize bytes of ciphertext, fewer in the last one, and then their tag.
// An empty blob has no chunk. These values are part of the stored format.
const (
	ChunkSize       = 64 << 10
	SealedChunkSize = ChunkSize + tagSize

	tagSize   = 16
	saltSize  = 16
	partLabel = "ringstore part "
	etagLabel = "ringstore etag "
)

// GetCiphertextSize returns the size of a blob with plaintextSize bytes of contents.
func GetCiphertextSize(plaintextSize int64) int64 {
	return plaintextSize + (plaintextSize+ChunkSize-1)/ChunkSize*tagSize
}

// GetPlaintextSize is the inverse of GetCiphertextSize.
func GetPlaintextSize(ciphertextSize int64) int64 {
	return ciphertextSize - (ciphertextSize+SealedChunkSize-1)/SealedChunkSize*tagSize
}

// DataKey is the random key of one version or multipart upload. It either encrypts one plaintext without a salt,
// or any number of parts, each with a salt of its own.
type DataKey struct{ key Key }

// String keeps the key out of logs and error messages.
func (k DataKey) String() string { return k.key.String() }

// GenerateSalt returns the salt for one transfer of a part.
func GenerateSalt() []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	return salt
}

// MaskDigest returns a value that identifies digest under k, and reveals nothing about it without k.
func (k *DataKey) MaskDigest(digest [md5.Size]byte) [md5.Size]byte {
	return [md5.Size]byte(k.deriveKey(etagLabel, digest[:]))
}

func (k *DataKey) deriveKey(label string, context []byte) []byte {
	key := k.key
	return mustSucceed(hkdf.Expand(sha256.New, key[:], label+string(context), KeySize))
}

func (k *DataKey) newChunkCipher(salt []byte) cipher.AEAD {
	key := k.key[:]
	if len(salt) > 0 {
		key = k.deriveKey(partLabel, salt)
	}
	return mustSucceed(cipher.NewGCM(mustSucceed(aes.NewCipher(key))))
}

// chunkNonce is index(8, big-endian) zero(3) is_last(1). So a chunk opens neither at another index nor in a truncated blob.
type chunkNonce [12]byte

func (n *chunkNonce) encodePosition(index int64, isLast bool) []byte {
	*n = chunkNonce{}
	binary.BigEndian.PutUint64(n[:], uint64(index))
	if isLast {
		n[len(n)-1] = 1
	}
	return n[:]
}

// mustSucceed is for calls that fail only for invalid constant sizes.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic("encryption: " + err.Error())
	}
	return value
}
