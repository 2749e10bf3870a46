package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"ringstore/internal/base/atomicfile"
	"ringstore/internal/base/textfile"
)

// syncFile is replaced in tests.
var syncFile = (*os.File).Sync

// WriteSecretFile atomically and durably replaces the file at path with one that has mode 0600.
func WriteSecretFile(path string, content []byte) error {
	err := atomicfile.Write(path, syncFile, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
	if err != nil {
		return fmt.Errorf("write path=%q: %w", path, err)
	}
	return nil
}

// ReadSecretFile refuses a file that its group can write, or other users can access. Containers receive secrets through a group.
func ReadSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o037 != 0 {
		return nil, fmt.Errorf("path=%q holds a secret and has mode=%04o, expected 0600 or 0640", path, mode)
	}
	return textfile.Read(path)
}

func saveKeyPair(path string, keyPair tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(keyPair.PrivateKey)
	if err != nil {
		return fmt.Errorf("encode private key for path=%q: %w", path, err)
	}
	content := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, certificate := range keyPair.Certificate {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return WriteSecretFile(path, content)
}

func loadKeyPair(path string) (tls.Certificate, error) {
	content, err := ReadSecretFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("parse path=%q: %w", path, err)
	}
	return keyPair, nil
}
