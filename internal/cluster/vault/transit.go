// Package vault implements encryption.KeyService with the transit engine of Vault or OpenBao.
package vault

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"github.com/openbao/openbao/api/v2"
	"golang.org/x/time/rate"

	"ringstore/internal/base/encryption"
	"ringstore/internal/base/textfile"
	"ringstore/internal/cluster/config"
)

const (
	// cacheLifetime bounds the time for which a key stays readable after Vault has begun to refuse it.
	cacheLifetime     = 5 * time.Minute
	maxCachedKeyCount = 65536
	requestTimeout    = 5 * time.Second
	logInterval       = 10 * time.Second
	// pingInterval is the silence after which an HTTP/2 connection gets a ping. A request's timeout does not close it.
	pingInterval = 2 * time.Second
	// maxVerificationCount bounds the verifications in progress. Those of one key that wait for their turn share a request.
	maxVerificationCount = 16
)

// Transit caches the wrapping keys that Vault has generated or decrypted.
type Transit struct {
	client           *api.Client
	mount, tokenPath string
	// keys is indexed by formatCacheKey.
	keys    *expirable.LRU[string, wrappingKey]
	waiters *waiterSet
	// verifications has an element for each verification in progress.
	verifications chan struct{}
	logLimit      *rate.Sometimes
	// onWait may be nil. It is the only field that WithWaitCallback does not share.
	onWait func()
}

type wrappingKey struct {
	plaintext  encryption.Key
	ciphertext string
}

// NewTransit sends no request, so a gateway starts while Vault is down.
func NewTransit(settings config.S3) (*Transit, error) {
	options := api.NewConfig()
	options.Address, options.Timeout, options.MaxRetries = settings.VaultURL, requestTimeout, 0
	options.HttpClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: requestTimeout}
	if err := options.ConfigureTLS(&api.TLSConfig{CACert: settings.VaultAuthorityPath}); err != nil {
		return nil, fmt.Errorf("vault_ca_file: %w", err)
	}
	client, err := api.NewClient(options)
	if err != nil {
		return nil, fmt.Errorf("vault_url: %w", err)
	}
	return &Transit{
		client: client, mount: cmp.Or(settings.VaultMount, "transit"), tokenPath: settings.VaultTokenPath,
		keys: expirable.NewLRU[string, wrappingKey](maxCachedKeyCount, nil, cacheLifetime), logLimit: &rate.Sometimes{Interval: logInterval},
		waiters: &waiterSet{timeout: requestTimeout}, verifications: make(chan struct{}, maxVerificationCount),
	}, nil
}

// WithWaitCallback implements encryption.KeyService.
func (t *Transit) WithWaitCallback(onWait func()) encryption.KeyService {
	copied := *t
	copied.onWait = onWait
	return &copied
}

// formatKeyName is injective, because the tenant has only digits.
func formatKeyName(key encryption.ServiceKey) string {
	return fmt.Sprintf("tenant-%d-%s", key.Tenant, key.Name)
}

// formatCacheKey takes an empty ciphertext for the key of new writes.
func formatCacheKey(key encryption.ServiceKey, ciphertext string) string {
	return formatKeyName(key) + "/" + ciphertext
}

// GenerateKey implements encryption.KeyService.
func (t *Transit) GenerateKey(serviceKey encryption.ServiceKey) (encryption.Key, string, error) {
	key, err := t.loadKey(formatCacheKey(serviceKey, ""), func() (wrappingKey, error) {
		generated, err := t.requestKey("datakey/plaintext", serviceKey, nil)
		if err != nil {
			return generated, err
		}
		if generated.ciphertext == "" {
			return generated, errors.New("the key service has returned no ciphertext")
		}
		// A token that may only generate keys would otherwise store objects that nobody can read.
		decrypted, err := t.requestPlaintext(serviceKey, generated.ciphertext)
		if err == nil {
			generated.plaintext = decrypted.plaintext
			t.keys.Add(formatCacheKey(serviceKey, generated.ciphertext), decrypted)
		}
		return generated, err
	})
	return key.plaintext, key.ciphertext, err
}

// DecryptKey implements encryption.KeyService.
func (t *Transit) DecryptKey(serviceKey encryption.ServiceKey, ciphertext string) (encryption.Key, error) {
	key, err := t.loadKey(formatCacheKey(serviceKey, ciphertext), func() (wrappingKey, error) {
		return t.requestPlaintext(serviceKey, ciphertext)
	})
	return key.plaintext, err
}

// VerifyKey implements encryption.KeyService.
func (t *Transit) VerifyKey(serviceKey encryption.ServiceKey, ciphertext string) error {
	name := "verify/" + formatCacheKey(serviceKey, ciphertext)
	_, err := t.waiters.waitForRequest(name, t.onWait, func() (wrappingKey, error) {
		select {
		case t.verifications <- struct{}{}:
			defer func() { <-t.verifications }()
		case <-time.After(t.waiters.timeout):
			return wrappingKey{}, errTimeout
		}
		// Vault may answer this request before the key of a later caller is deleted.
		t.waiters.requests.Forget(name)
		key, err := t.requestPlaintext(serviceKey, ciphertext)
		if errors.Is(err, encryption.ErrNoSuchKey) || errors.Is(err, encryption.ErrKeyReplaced) {
			t.keys.Remove(formatCacheKey(serviceKey, ciphertext))
			t.keys.Remove(formatCacheKey(serviceKey, ""))
		}
		return key, err
	})
	return err
}

func (t *Transit) loadKey(cacheKey string, request func() (wrappingKey, error)) (wrappingKey, error) {
	if key, found := t.keys.Get(cacheKey); found {
		return key, nil
	}
	return t.waiters.waitForRequest(cacheKey, t.onWait, func() (wrappingKey, error) {
		key, err := request()
		if err == nil {
			t.keys.Add(cacheKey, key)
		}
		return key, err
	})
}

func (t *Transit) requestPlaintext(serviceKey encryption.ServiceKey, ciphertext string) (wrappingKey, error) {
	return t.requestKey("decrypt", serviceKey, map[string]any{"ciphertext": ciphertext})
}

// requestKey logs the cause of a failure. Its error reaches tenants, and so omits the address and the answer of Vault.
func (t *Transit) requestKey(operation string, serviceKey encryption.ServiceKey, parameters map[string]any) (wrappingKey, error) {
	key, err := t.sendRequest(t.mount+"/"+operation+"/"+formatKeyName(serviceKey), parameters)
	if err == nil {
		return key, nil
	}
	refusal, isRefusal := errors.AsType[*api.ResponseError](err)
	if isRefusal && slices.Contains(refusal.Errors, "encryption key not found") {
		return key, fmt.Errorf("key_id=%s: %w", serviceKey.Name, encryption.ErrNoSuchKey)
	}
	t.logLimit.Do(func() { slog.Error("a request to Vault failed", "error", err) })
	switch {
	case isRefusal && refusal.StatusCode == http.StatusBadRequest && operation == "decrypt" &&
		slices.ContainsFunc(refusal.Errors, isCiphertextRefusal):
		return key, fmt.Errorf("key_id=%s: %w", serviceKey.Name, encryption.ErrKeyReplaced)
	case errors.Is(err, context.DeadlineExceeded):
		return key, errTimeout
	}
	return key, fmt.Errorf("the key service is unavailable or refuses key_id=%s; the gateway's log has the cause", serviceKey.Name)
}

// isCiphertextRefusal reports whether Vault's message says that no version of its key decrypts the ciphertext.
// The status does not show that, because proxies and TLS servers also answer 400.
func isCiphertextRefusal(message string) bool {
	return strings.Contains(message, "message authentication failed") || strings.Contains(message, "invalid ciphertext") ||
		strings.Contains(message, "disallowed by policy (too old)")
}

// sendRequest reads the token each time, because an agent may renew the file.
func (t *Transit) sendRequest(path string, parameters map[string]any) (key wrappingKey, err error) {
	token, err := textfile.ReadSecret(t.tokenPath)
	if err != nil {
		return key, fmt.Errorf("vault_token_file: %w", err)
	}
	t.client.SetToken(token)
	secret, err := t.client.Logical().Write(path, parameters)
	if err != nil || secret == nil {
		return key, cmp.Or(err, fmt.Errorf("path=%s: the answer is empty", path))
	}
	encoded, _ := secret.Data["plaintext"].(string)
	plaintext, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(plaintext) != encryption.KeySize {
		return key, fmt.Errorf("path=%s: the answer has no key of %d bytes", path, encryption.KeySize)
	}
	key.plaintext = encryption.Key(plaintext)
	key.ciphertext, _ = secret.Data["ciphertext"].(string)
	return key, nil
}
