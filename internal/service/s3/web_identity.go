package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const (
	providerTimeout = 5 * time.Second
	// providerLifetime bounds how long a gateway trusts a signing key that its provider has withdrawn.
	providerLifetime = 10 * time.Minute
	// maxSubjectLength is the limit of OpenID Connect.
	maxSubjectLength = 255
)

var errUntrustedIdentity = newError(object.CodeAccessDenied, "The role does not exist, or does not trust this web identity.")

// providerCache holds the OpenID Connect providers that access keys name. The zero value is ready for concurrent use.
type providerCache struct {
	// providers maps an issuer to its cachedProvider.
	providers   sync.Map
	discoveries singleflight.Group
}

type cachedProvider struct {
	provider  *oidc.Provider
	fetchedAt time.Time
}

func (c *providerCache) fetchProvider(issuer string) (*oidc.Provider, error) {
	if cached, found := c.providers.Load(issuer); found && time.Since(cached.(cachedProvider).fetchedAt) < providerLifetime {
		return cached.(cachedProvider).provider, nil
	}
	provider, err, _ := c.discoveries.Do(issuer, func() (any, error) {
		provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), &http.Client{Timeout: providerTimeout}), issuer)
		if err == nil {
			c.providers.Store(issuer, cachedProvider{provider, time.Now()})
		}
		return provider, err
	})
	return provider.(*oidc.Provider), err
}

// findRole sets r.credential to the key that roleARN names, if it has a web identity. verifyWebIdentity must follow.
func (r *requester) findRole(roleARN string) error {
	_, id, _ := strings.Cut(roleARN, ":role/")
	err := r.findAccessKey(id)
	if errors.Is(err, errUnknownAccessKey) || err == nil && (r.credential.WebIdentity == nil || formatRoleARN(r.credential) != roleARN) {
		return errUntrustedIdentity
	}
	return err
}

// verifyWebIdentity sets the requester's subject. The client is not authenticated, so it learns nothing of the provider's responses.
func (c *call) verifyWebIdentity(encodedToken string) error {
	trusted := c.requester.credential.WebIdentity
	provider, err := c.handler.providers.fetchProvider(trusted.Issuer)
	if err != nil {
		c.response.logFailure(fmt.Errorf("discover issuer=%q: %w", trusted.Issuer, err))
		return newError("IDPCommunicationError", "The identity provider cannot be reached.")
	}
	token, err := provider.Verifier(&oidc.Config{ClientID: trusted.Audience}).Verify(context.Background(), encodedToken)
	if _, isExpired := errors.AsType[*oidc.TokenExpiredError](err); isExpired {
		return newError("ExpiredTokenException", "The ID token has expired.")
	}
	if err != nil {
		c.response.logFailure(fmt.Errorf("verify an ID token of issuer=%q: %w", trusted.Issuer, err))
		return newError("InvalidIdentityToken", "The signature, issuer or audience of the ID token cannot be verified.")
	}
	if subject := token.Subject; subject == "" || len(subject) > maxSubjectLength || strings.Contains(subject, tokenSeparator) ||
		!access.MatchWildcard(trusted.Subject, subject) {
		return errUntrustedIdentity
	}
	c.requester.verifiedSubject = token.Subject
	return nil
}

func (c *call) assumeRoleWithWebIdentity(parameters sigv4.Fields, result *s3xml.Writer) error {
	result.AddText("SubjectFromWebIdentityToken", c.requester.verifiedSubject)
	result.AddText("Provider", c.requester.credential.WebIdentity.Issuer)
	result.AddText("Audience", c.requester.credential.WebIdentity.Audience)
	return c.issueRoleSession(parameters, c.requester.verifiedSubject, result)
}
