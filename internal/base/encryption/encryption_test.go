package encryption_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"ringstore/internal/base/encryption"
	"ringstore/internal/base/encryption/encryptiontest"
	"ringstore/internal/testing/testutil"
)

const chunkSize, sealedSize = encryption.ChunkSize, encryption.SealedChunkSize

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func encryptBytes(key *encryption.DataKey, salt, plaintext []byte) []byte {
	encrypter := key.NewEncrypter(salt, bytes.NewReader(plaintext), int64(len(plaintext)))
	defer encrypter.Release()
	return testutil.MustSucceed(io.ReadAll(encrypter))
}

func TestRangesOfConcatenatedBlobsRoundTrip(t *testing.T) {
	sizes := rapid.SampledFrom([]int{0, 1, 17, chunkSize - 1, chunkSize, chunkSize + 1, 2 * chunkSize, 5*chunkSize + 9})
	transferSizes := rapid.SampledFrom([]int{1000, chunkSize, sealedSize, 1 << 20})
	rapid.Check(t, func(t *rapid.T) {
		key, _ := encryption.GenerateWithCustomerKey(&encryption.Key{})
		var plaintext, ciphertext bytes.Buffer
		var blobs []encryption.Blob
		for _, size := range rapid.SliceOfN(sizes, 1, 3).Draw(t, "sizes") {
			blob := encryption.Blob{PlaintextSize: int64(size), Salt: encryption.GenerateSalt()}
			source := io.TeeReader(bytes.NewReader(generateBytes(size)), &plaintext)
			if rapid.Bool().Draw(t, "ends_with_data") {
				source = iotest.DataErrReader(source)
			}
			encrypter := key.NewEncrypter(blob.Salt, source, rapid.SampledFrom([]int64{-1, int64(size)}).Draw(t, "declared_size"))
			count, err := io.CopyBuffer(struct{ io.Writer }{&ciphertext}, encrypter, make([]byte, transferSizes.Draw(t, "read_size")))
			if err != nil || count != encryption.GetCiphertextSize(int64(size)) || encryption.GetPlaintextSize(count) != int64(size) {
				t.Fatalf("size=%d: ciphertext_size=%d error=%v", size, count, err)
			}
			encrypter.Release()
			blobs = append(blobs, blob)
		}
		offset := rapid.IntRange(0, plaintext.Len()).Draw(t, "offset")
		length := rapid.IntRange(0, plaintext.Len()-offset).Draw(t, "length")
		original := bytes.Clone(ciphertext.Bytes())
		for _, takesEachPiece := range []bool{false, true} {
			decrypter := key.NewDecrypter(blobs, int64(offset), int64(length))
			if takesEachPiece {
				decrypter.LimitOutput(sealedSize)
			}
			var actual []byte
			selected := ciphertext.Bytes()[decrypter.CiphertextOffset:][:decrypter.CiphertextLength]
			for piece := range slices.Chunk(selected, transferSizes.Draw(t, "write_size")) {
				testutil.MustSucceed(decrypter.Write(piece))
				if takesEachPiece {
					actual = append(actual, decrypter.TakePlaintext().Data...)
				}
			}
			actual = append(actual, decrypter.TakePlaintext().Data...)
			decrypter.Release()
			if !bytes.Equal(actual, plaintext.Bytes()[offset:][:length]) || !bytes.Equal(original, ciphertext.Bytes()) {
				t.Fatalf("decrypted %d wrong bytes, or modified the ciphertext", len(actual))
			}
		}
	})
}

func TestAlteredCiphertextYieldsNoPlaintext(t *testing.T) {
	key, _ := encryption.GenerateWithCustomerKey(&encryption.Key{})
	otherKey, _ := encryption.GenerateWithCustomerKey(&encryption.Key{})
	salt, plaintext := encryption.GenerateSalt(), generateBytes(3*chunkSize)
	sealed := encryptBytes(key, salt, plaintext)
	for name, ciphertext := range map[string][]byte{
		"flipped bit":    slices.Concat([]byte{sealed[0] ^ 1}, sealed[1:]),
		"swapped chunks": slices.Concat(sealed[sealedSize:2*sealedSize], sealed[:sealedSize], sealed[2*sealedSize:]),
		"truncated":      sealed[:2*sealedSize],
		"other salt":     encryptBytes(key, encryption.GenerateSalt(), plaintext),
		"other key":      encryptBytes(otherKey, salt, plaintext),
	} {
		size := encryption.GetPlaintextSize(int64(len(ciphertext)))
		decrypter := key.NewDecrypter([]encryption.Blob{{PlaintextSize: size, Salt: salt}}, 0, size)
		_, err := decrypter.Write(ciphertext)
		if output := decrypter.TakePlaintext().Data; !errors.Is(err, encryption.ErrAuthentication) || len(output) > 0 {
			t.Errorf("%s: error=%v output_size=%d", name, err, len(output))
		}
	}
}

func TestEncrypterReportsFailuresOfItsSource(t *testing.T) {
	key, _ := encryption.GenerateWithCustomerKey(&encryption.Key{})
	failure := fmt.Errorf("bad trailer: %w", io.EOF)
	for _, size := range []int{0, 10, chunkSize, chunkSize + 1} {
		source := io.MultiReader(bytes.NewReader(generateBytes(size)), iotest.ErrReader(failure))
		if _, err := io.ReadAll(key.NewEncrypter(nil, source, int64(size))); !errors.Is(err, failure) {
			t.Errorf("size=%d: error=%v, expected %v", size, err, failure)
		}
		if _, err := io.ReadAll(key.NewEncrypter(nil, bytes.NewReader(generateBytes(size+1)), int64(size))); err == nil {
			t.Errorf("size=%d: a longer source was accepted", size)
		}
	}
}

func TestEnvelopeOpensOnlyUnchangedAndWithItsKey(t *testing.T) {
	keyring := &encryptiontest.Keyring{Secret: "a"}
	key, envelope, err := encryption.GenerateWithKeyring(keyring, 7)
	if err != nil {
		t.Fatal(err)
	}
	keyring.Generation++
	if opened, err := envelope.OpenWithKeyring(keyring); err != nil || *opened != *key {
		t.Fatalf("open after a rotation: %v", err)
	}
	if _, err := envelope.OpenWithKeyring(&encryptiontest.Keyring{Secret: "b"}); !errors.Is(err, encryption.ErrWrongKey) {
		t.Errorf("error=%v with another keyring", err)
	}
	for index := range envelope {
		altered := slices.Clone(envelope)
		altered[index] ^= 1
		for _, invalid := range []encryption.Envelope{altered, envelope[:index]} {
			if _, err := invalid.OpenWithKeyring(keyring); err == nil {
				t.Errorf("envelope=%x opens", invalid)
			}
		}
	}
	if text := fmt.Sprintf("%v %+v %s", key, *key, encryption.Key{1}); text != strings.TrimSpace(strings.Repeat("[redacted] ", 3)) {
		t.Errorf("formatted keys=%q", text)
	}
}

// Python's cryptography package computed these values from the description in docs/encryption.md.
func TestStoredFormatIsStable(t *testing.T) {
	envelope := encryption.Envelope(testutil.MustSucceed(hex.DecodeString(
		"01000000000000000700000000000000036465666768696a6b6c6d6e6f70717273" +
			"555278715a95590feb563c68b4c8000ee132b766a78232bf55bf04edf25d24327683ce93f08eb230e7d697af278283d6")))
	key := testutil.MustSucceed(envelope.OpenWithKeyring(&encryptiontest.Keyring{Secret: "secret"}))
	for salt, expected := range map[string]string{
		"":                 "b7682f6aee081187d71200c7949cc0486effdb2f3a0d59caa02ec58b83f95435",
		"0123456789abcdef": "cc944741c4298463648dde539e4bb550de3c69fe95f359f0ccfbc201fc93ffa7",
	} {
		if actual := sha256.Sum256(encryptBytes(key, []byte(salt), make([]byte, chunkSize+5))); hex.EncodeToString(actual[:]) != expected {
			t.Errorf("salt=%q: ciphertext_sha256=%x, expected %s", salt, actual, expected)
		}
	}
	if actual := key.MaskDigest([16]byte{}); hex.EncodeToString(actual[:]) != "3b94c1ba55f72d23b5764833fd8ff5cf" {
		t.Errorf("masked_digest=%x", actual)
	}
}

func BenchmarkObject(b *testing.B) {
	customerKey := &encryption.Key{}
	for _, size := range []int{4 << 10, 64 << 10, 8 << 20} {
		plaintext, block := generateBytes(size), make([]byte, sealedSize)
		b.Run(fmt.Sprint("encrypt/", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				key, _ := encryption.GenerateWithCustomerKey(customerKey)
				testutil.MustSucceed(io.CopyBuffer(struct{ io.Writer }{io.Discard}, key.NewEncrypter(nil, bytes.NewReader(plaintext), int64(size)), block))
			}
		})
		key, envelope := encryption.GenerateWithCustomerKey(customerKey)
		ciphertext, blobs := encryptBytes(key, nil, plaintext), []encryption.Blob{{PlaintextSize: int64(size)}}
		b.Run(fmt.Sprint("decrypt/", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				decrypter := testutil.MustSucceed(envelope.OpenWithCustomerKey(customerKey)).NewDecrypter(blobs, 0, int64(size))
				testutil.MustSucceed(decrypter.Write(ciphertext))
				decrypter.Release()
			}
		})
	}
}
