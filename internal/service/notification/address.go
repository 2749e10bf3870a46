// Package notification delivers events in the format of Amazon S3 to webhooks and to NATS JetStream.
package notification

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/stream"
)

const (
	// requestTimeout bounds one call of a consumer.
	requestTimeout      = 10 * time.Second
	signingKeySize      = 32
	signingSecretPrefix = "whsec_"
)

var subjectPattern = regexp.MustCompile(`^[^\s.*>]+(\.[^\s.*>]+)*$`)

// Address is the secret of catalog.Target.Credential. It has either WebhookURL and SigningKey, or NATSURLs and Subject.
type Address struct {
	WebhookURL string `json:"webhook_url,omitempty"`
	SigningKey []byte `json:"signing_key,omitempty"`
	// NATSURLs is separated by commas.
	NATSURLs string `json:"nats_urls,omitempty"`
	Subject  string `json:"subject,omitempty"`
	// AuthorityPEM, unless it is empty, replaces the system's root certificates.
	AuthorityPEM string `json:"authority_pem,omitempty"`
	// KeepsAuthority makes InheritAuthority copy AuthorityPEM from the address that this one replaces.
	KeepsAuthority bool `json:"keeps_authority,omitempty"`
}

// GenerateSigningKey sets a random SigningKey, and returns it in the format of Standard Webhooks.
func (a *Address) GenerateSigningKey() string {
	a.SigningKey = make([]byte, signingKeySize)
	rand.Read(a.SigningKey)
	return signingSecretPrefix + base64.StdEncoding.EncodeToString(a.SigningKey)
}

// SetSigningKey takes a result of GenerateSigningKey.
func (a *Address) SetSigningKey(secret string) (err error) {
	encoded, hasPrefix := strings.CutPrefix(secret, signingSecretPrefix)
	a.SigningKey, err = base64.StdEncoding.DecodeString(encoded)
	if err != nil || !hasPrefix || len(a.SigningKey) < 24 || len(a.SigningKey) > 64 {
		return fmt.Errorf("the signing secret is malformed: expected %s and 24 to 64 bytes in Base64", signingSecretPrefix)
	}
	return nil
}

// parseEndpoint returns the scheme and host. Its error omits text, which may hold a credential.
func parseEndpoint(text string, schemes ...string) (string, error) {
	parsed, err := url.Parse(text)
	if err != nil || !slices.Contains(schemes, parsed.Scheme) || parsed.Hostname() == "" {
		return "", fmt.Errorf("the URL is malformed: expected %s://HOST", strings.Join(schemes, "://HOST or "))
	}
	return parsed.Scheme + "://" + parsed.Host, nil
}

// DescribeEndpoint validates a, and returns the part that is no secret.
func (a *Address) DescribeEndpoint() (string, error) {
	if _, err := a.makeTLSConfig(); err != nil {
		return "", err
	}
	if a.NATSURLs == "" {
		return parseEndpoint(a.WebhookURL, "http", "https")
	}
	if !subjectPattern.MatchString(a.Subject) {
		return "", fmt.Errorf("subject=%.128q is malformed: expected tokens without spaces or wildcards, separated by dots", a.Subject)
	}
	var endpoints []string
	for text := range strings.SplitSeq(a.NATSURLs, ",") {
		endpoint, err := parseEndpoint(text, "nats", "tls")
		if err != nil {
			return "", err
		}
		endpoints = append(endpoints, endpoint)
	}
	return strings.Join(endpoints, ",") + " " + a.Subject, nil
}

func (a *Address) makeTLSConfig() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if a.AuthorityPEM == "" {
		return config, nil
	}
	config.RootCAs = x509.NewCertPool()
	if isValid := config.RootCAs.AppendCertsFromPEM([]byte(a.AuthorityPEM)); !isValid {
		return nil, errors.New("the file of the certificate authority has no PEM certificate")
	}
	return config, nil
}

// MakeCredential returns the catalog.Target.Credential of a. No access key can have its ID.
func (a *Address) MakeCredential() *catalog.AccessKey {
	// Strings and bytes always encode.
	encoded, _ := json.Marshal(a)
	return &catalog.AccessKey{ID: "target/" + rand.Text(), Secret: string(encoded)}
}

// InheritAuthority returns secret, with the certificate authority of the replaced secret if it has KeepsAuthority.
// Both are encoded Addresses. openReplaced is called only in that case.
func InheritAuthority(secret string, openReplaced func() (string, error)) (string, error) {
	var address, replaced Address
	if isAddress := json.Unmarshal([]byte(secret), &address) == nil; !isAddress || !address.KeepsAuthority {
		return secret, nil
	}
	replacedSecret, err := openReplaced()
	if err == nil {
		err = json.Unmarshal([]byte(replacedSecret), &replaced)
	}
	if err != nil {
		return "", fmt.Errorf("read the earlier certificate authority, which --ca-file would replace: %w", err)
	}
	address.AuthorityPEM, address.KeepsAuthority = replaced.AuthorityPEM, false
	return address.MakeCredential().Secret, nil
}

// NewOpener returns the stream.ConsumerOpener of a node. openSecret takes a sealed credential.
func NewOpener(openSecret func(*catalog.AccessKey) (string, error)) stream.ConsumerOpener {
	return func(target *catalog.Target) (_ stream.Consumer, err error) {
		secret := target.Credential.Secret
		if target.Credential.SealedSecret != nil {
			if secret, err = openSecret(target.Credential); err != nil {
				return nil, err
			}
		}
		var address Address
		if err := json.Unmarshal([]byte(secret), &address); err != nil {
			return nil, fmt.Errorf("decode the address of target=%q: %w", target.Name, err)
		}
		tlsConfig, err := address.makeTLSConfig()
		if err != nil {
			return nil, err
		}
		if address.NATSURLs != "" {
			return openJetStream(target, address, tlsConfig)
		}
		return newWebhook(target, address, tlsConfig), nil
	}
}
