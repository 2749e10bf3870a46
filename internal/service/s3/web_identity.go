package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	josejson "github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/sync/singleflight"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const (
	providerTimeout = 5 * time.Second
	// providerLifetime bounds how long a gateway trusts a signing key that its provider has withdrawn.
	providerLifetime = 10 * time.Minute
	// providerClockSkew is how far in the future the start of a token's validity may be.
	providerClockSkew = 5 * time.Minute
	// maxSubjectLength is the limit of OpenID Connect.
	maxSubjectLength = 255
	// maxVerificationCount bounds the calls of one tenant that may wait for one provider.
	maxVerificationCount = 256
	// nonXMLCharacters are those beside the control characters that XML cannot carry.
	nonXMLCharacters = "\ufffe\uffff"
)

var (
	errUntrustedIdentity   = newError(object.CodeAccessDenied, "The role does not exist, or does not trust this web identity.")
	errProviderUnreachable = newError("IDPCommunicationError", "The identity provider cannot be reached.")
)

// providerCache holds the OpenID Connect providers that access keys name. The zero value is ready for concurrent use.
type providerCache struct {
	// providers maps an issuer to its cachedProvider.
	providers   sync.Map
	discoveries singleflight.Group
	// discoveryClients maps an issuer to its result of newProviderClient.
	discoveryClients sync.Map
	// verificationCounts maps a tenantIssuer to the *atomic.Int64 that counts its calls in verifyWebIdentity.
	verificationCounts sync.Map
}

type tenantIssuer struct {
	tenant catalog.TenantID
	issuer string
}

type cachedProvider struct {
	verifier  *oidc.IDTokenVerifier
	fetchedAt time.Time
}

func (c *providerCache) fetchProvider(issuer string) (*oidc.IDTokenVerifier, error) {
	if cached, found := c.providers.Load(issuer); found && time.Since(cached.(cachedProvider).fetchedAt) < providerLifetime {
		return cached.(cachedProvider).verifier, nil
	}
	verifier, err, _ := c.discoveries.Do(issuer, func() (any, error) {
		client, _ := c.discoveryClients.LoadOrStore(issuer, newProviderClient())
		provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), client.(*http.Client)), issuer)
		if err != nil {
			return nil, err
		}
		// The new verifier has no keys yet, so it does not inherit the rate limit of the previous one.
		verifier := provider.VerifierContext(oidc.ClientContext(context.Background(), newProviderClient()),
			&oidc.Config{SkipClientIDCheck: true, SkipExpiryCheck: true})
		c.providers.Store(issuer, cachedProvider{verifier, time.Now()})
		return verifier, nil
	})
	if err != nil {
		return nil, err
	}
	return verifier.(*oidc.IDTokenVerifier), nil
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

// verifyIDToken decodes the claims itself, because oidc.IDToken would take a custom claim such as "Sub" for "sub".
func verifyIDToken(verifier *oidc.IDTokenVerifier, encodedToken, audience string) (claims jwt.Claims, _ error) {
	token, err := verifier.Verify(context.Background(), encodedToken)
	if err != nil {
		return claims, err
	}
	var payload josejson.RawMessage
	if err := cmp.Or(token.Claims(&payload), josejson.Unmarshal(payload, &claims)); err != nil {
		return claims, err
	}
	if !claims.Expiry.Time().After(time.Now()) {
		return claims, jwt.ErrExpired
	}
	return claims, claims.ValidateWithLeeway(jwt.Expected{Issuer: token.Issuer, AnyAudience: jwt.Audience{audience}}, providerClockSkew)
}

// verifyWebIdentity sets the requester's subject. The client is not authenticated, so it learns nothing of the provider's responses.
func (c *call) verifyWebIdentity(encodedToken string) error {
	trusted := c.requester.credential.WebIdentity
	entry, _ := c.handler.providers.verificationCounts.LoadOrStore(tenantIssuer{c.requester.tenant(), trusted.Issuer}, new(atomic.Int64))
	verificationCount := entry.(*atomic.Int64)
	defer verificationCount.Add(-1)
	if verificationCount.Add(1) > maxVerificationCount {
		return newError(object.CodeSlowDown, "Too many requests wait for the identity provider.")
	}
	verifier, err := c.handler.providers.fetchProvider(trusted.Issuer)
	if err != nil {
		c.response.logFailure(fmt.Errorf("discover issuer=%q: %w", trusted.Issuer, err))
		return errProviderUnreachable
	}
	token, err := verifyIDToken(verifier, encodedToken, trusted.Audience)
	if errors.Is(err, jwt.ErrExpired) {
		return newError("ExpiredTokenException", "The ID token has expired.")
	}
	if err != nil {
		c.response.logFailure(fmt.Errorf("verify an ID token of issuer=%q: %w", trusted.Issuer, err))
		// The oidc package keeps only the text of this error.
		if text := err.Error(); strings.HasPrefix(text, "failed to verify signature: fetching keys") &&
			!strings.HasSuffix(text, errRecentlyFetched.Error()) {
			return errProviderUnreachable
		}
		return newError("InvalidIdentityToken", "The signature, issuer or audience of the ID token cannot be verified.")
	}
	if subject := token.Subject; subject == "" || len(subject) > maxSubjectLength || strings.Contains(subject, tokenSeparator) ||
		strings.ContainsFunc(subject, unicode.IsControl) || strings.ContainsAny(subject, nonXMLCharacters) ||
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
