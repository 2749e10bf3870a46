package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// syncFile is replaced in tests.
var syncFile = (*os.File).Sync

// WriteSecretFile atomically and durably replaces the file at path with one that has mode 0600.
func WriteSecretFile(path string, content []byte) error {
	if err := replaceFile(path, content); err != nil {
		return fmt.Errorf("write path=%q: %w", path, err)
	}
	return nil
}

// replaceFile syncs the file, renames it, then syncs the directory.
func replaceFile(path string, content []byte) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, syncFile(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncFile(directory)
}

// ReadSecretFile refuses a file that its group or other users can access.
func ReadSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("path=%q holds a secret and has mode=%04o, expected 0600", path, mode)
	}
	return os.ReadFile(path)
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
