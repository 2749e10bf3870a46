package s3

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

// writeCertificate writes a self-signed certificate for 127.0.0.1 and its key to one file, and returns its content.
func writeCertificate(t *testing.T, path string, serialNumber int64) []byte {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(serialNumber), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	testutil.RequireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	testutil.RequireNoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return content
}

func TestCertificateReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "server.pem")
		writeCertificate(t, path, 1)
		loader, err := newCertificateLoader(path, path, slog.New(slog.DiscardHandler))
		testutil.RequireNoError(t, err)
		checkServed := func(expected int64) {
			time.Sleep(certificateReloadInterval)
			certificate, err := loader.getCertificate(nil)
			testutil.RequireNoError(t, err)
			checkEqual(t, "serial number", certificate.Leaf.SerialNumber.Int64(), expected)
		}
		testutil.RequireNoError(t, os.Truncate(path, 10))
		checkServed(1)
		writeCertificate(t, path, 2)
		checkServed(2)
	})
}
