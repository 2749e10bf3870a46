package s3

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const certificateReloadInterval = 5 * time.Second

// certificateLoader reads the files again at the first handshake after certificateReloadInterval,
// so an idle server does not poll.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	attemptedAt time.Time
}

func newCertificateLoader(certificateFile, keyFile string, logger *slog.Logger) (*certificateLoader, error) {
	loader := &certificateLoader{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return loader, loader.loadLocked()
}

func (l *certificateLoader) loadLocked() error {
	l.attemptedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load certificate_file=%q key_file=%q: %w", l.certificateFile, l.keyFile, err)
	}
	l.certificate = &certificate
	return nil
}

// getCertificate keeps the previous certificate while the files are invalid, as they are midway through a renewal.
func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.attemptedAt) >= certificateReloadInterval {
		if err := l.loadLocked(); err != nil {
			l.logger.Warn("serving the previous TLS certificate", "error", err)
		}
	}
	return l.certificate, nil
}
