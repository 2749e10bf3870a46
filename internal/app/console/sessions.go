package console

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"ringstore/internal/transport/pki"
)

const (
	// LoginCodeLifetime is how long the URL of Server.CreateLoginURL stays valid.
	LoginCodeLifetime = 10 * time.Minute

	sessionLifetime = 12 * time.Hour
	maxSecretCount  = 256
	// minTokenLength rules out guessing, so failed logins need no rate limit, which could lock operators out.
	minTokenLength = 26
)

func loadToken(path string) (string, error) {
	content, err := pki.ReadSecretFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = pki.WriteSecretFile(path, content)
	}
	token := strings.TrimSpace(string(content))
	if err == nil && len(token) < minTokenLength {
		err = fmt.Errorf("path=%q has length=%d, expected at least %d random characters", path, len(token), minTokenLength)
	}
	return token, err
}

// digest stands for a secret, so that the duration of a comparison reveals nothing about the secret.
type digest [sha256.Size]byte

func hashSecret(secret string) digest { return sha256.Sum256([]byte(secret)) }

type expiringSecret struct {
	digest    digest
	expiresAt time.Time
}

// secretList holds the newest maxSecretCount secrets, oldest first.
type secretList []expiringSecret

func (l *secretList) createSecret(lifetime time.Duration) string {
	secret := rand.Text()
	*l = appendBounded(*l, expiringSecret{hashSecret(secret), time.Now().Add(lifetime)}, maxSecretCount)
	return secret
}

// findSecret returns -1 if secret is unknown or has expired.
func (l *secretList) findSecret(secret string) int {
	expected := hashSecret(secret)
	return slices.IndexFunc(*l, func(entry expiringSecret) bool { return entry.digest == expected && time.Now().Before(entry.expiresAt) })
}

func (l *secretList) removeSecret(secret string) (found bool) {
	index := l.findSecret(secret)
	if index >= 0 {
		*l = slices.Delete(*l, index, index+1)
	}
	return index >= 0
}

type sessionTable struct {
	token digest

	mutex                sync.Mutex
	loginCodes, sessions secretList
}

func newSessionTable(token string) *sessionTable { return &sessionTable{token: hashSecret(token)} }

func (t *sessionTable) createLoginCode() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.loginCodes.createSecret(LoginCodeLifetime)
}

// openSession accepts the token or an unused login code.
func (t *sessionTable) openSession(credential string) (session string, isValid bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hashSecret(credential) != t.token && !t.loginCodes.removeSecret(credential) {
		return "", false
	}
	return t.sessions.createSecret(sessionLifetime), true
}

func (t *sessionTable) hasSession(session string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sessions.findSecret(session) >= 0
}

func (t *sessionTable) closeSession(session string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions.removeSecret(session)
}
