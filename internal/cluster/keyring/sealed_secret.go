package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"

	"ringstore/internal/cluster/catalog"
)

func (k MasterKey) newSealingCipher(id catalog.MasterKeyID) (cipher.AEAD, error) {
	key, err := k.deriveLabeledKey(id, "secret access keys")
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(mustSucceed(aes.NewCipher(key[:])))
}

// SealSecret returns a copy of accessKey, which may be sealed already, whose secret is sealed under the generation id.
func (k MasterKey) SealSecret(id catalog.MasterKeyID, accessKey *catalog.AccessKey) (*catalog.AccessKey, error) {
	secret, err := k.OpenSecret(accessKey)
	if err != nil {
		return nil, err
	}
	aead, err := k.newSealingCipher(id)
	if err != nil {
		return nil, err
	}
	return accessKey.WithSealedSecret(&catalog.SealedSecret{
		MasterKey: id, Ciphertext: aead.Seal(nil, nil, []byte(secret), []byte(accessKey.ID)),
	}), nil
}

// OpenSecret returns the secret of accessKey, which need not be sealed.
func (k MasterKey) OpenSecret(accessKey *catalog.AccessKey) (string, error) {
	sealed := accessKey.SealedSecret
	if sealed == nil {
		return accessKey.Secret, nil
	}
	aead, err := k.newSealingCipher(sealed.MasterKey)
	if err != nil {
		return "", err
	}
	secret, err := aead.Open(nil, nil, sealed.Ciphertext, []byte(accessKey.ID))
	if err != nil {
		return "", fmt.Errorf("open the secret of access_key=%q with master_key_id=%v: %w", accessKey.ID, sealed.MasterKey, err)
	}
	return string(secret), nil
}
