package s3

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/sigv4"
)

const (
	sessionTokenHeader = "x-amz-security-token" //nolint:gosec // It is the name of a header.
	// A token is tokenPrefix and the base64url form of tokenFieldCount fields, which tokenSeparator separates.
	tokenPrefix     = "rs1."
	tokenSeparator  = "\x00"
	tokenFieldCount = 6
)

var (
	errInvalidToken = newError("InvalidToken", "The session token is malformed, or belongs to another access key.")
	errExpiredToken = newError("ExpiredToken", "The session token has expired.")

	// sessionConditionKeys are those whose value depends on neither a stored version, an upload nor the request's document.
	sessionConditionKeys = []string{"s3:prefix", "s3:delimiter", "s3:max-keys", "s3:signatureversion"}
)

// session describes temporary credentials. Only its token stores it. Its secret is a MAC of the token under the secret of the
// parent key, so a request that is signed with it authenticates every field.
type session struct {
	accessKeyID, parentID string
	expiresAt             time.Time
	// subject is that of the ID token, or empty. policy may be empty.
	name, subject, policy string

	token, secret string
}

// issue completes s as a child of parent, which it does not outlive.
func (s *session) issue(parent *catalog.AccessKey, parentSecret string) {
	if parent.HasExpired(s.expiresAt) {
		s.expiresAt = time.UnixMilli(parent.ExpiresAt)
	}
	s.accessKeyID, s.parentID, s.expiresAt = "RT"+rand.Text()[:18], parent.ID, s.expiresAt.Truncate(time.Second)
	fields := []string{s.accessKeyID, s.parentID, strconv.FormatInt(s.expiresAt.Unix(), 10), s.name, s.subject, s.policy}
	s.token = tokenPrefix + base64.RawURLEncoding.EncodeToString([]byte(strings.Join(fields, tokenSeparator)))
	s.deriveSecret(parentSecret)
}

func (s *session) deriveSecret(parentSecret string) {
	mac := hmac.New(sha256.New, []byte("ringstore session "+parentSecret))
	mac.Write([]byte(s.token))
	s.secret = base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// parseSession returns a session without its secret, or nil. Its fields are not authenticated.
func parseSession(token string) *session {
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	fields := strings.Split(string(decoded), tokenSeparator)
	if !hasPrefix || err != nil || len(fields) != tokenFieldCount {
		return nil
	}
	expiresAt, err := strconv.ParseInt(fields[2], 10, 64)
	if err != nil {
		return nil
	}
	return &session{
		accessKeyID: fields[0], parentID: fields[1], expiresAt: time.Unix(expiresAt, 0), name: fields[3], subject: fields[4], policy: fields[5],
		token: token,
	}
}

func parseSessionPolicy(text string) (*access.SessionPolicy, error) {
	policy, err := access.ParseSessionPolicy([]byte(text), func(name string) bool {
		return isConditionKey(name) && (strings.HasPrefix(name, "aws:") || slices.Contains(sessionConditionKeys, name))
	})
	if err != nil {
		return nil, newSessionPolicyError(err)
	}
	return policy, nil
}

func newSessionPolicyError(cause error) error {
	return newError("MalformedPolicyDocument", "The session policy is invalid: %v", cause)
}

func (r *request) getSessionToken() string {
	if r.form != nil {
		return r.form.fields.Get(sessionTokenHeader)
	}
	return r.header(sessionTokenHeader)
}

// findSession sets r.session, and r.credential to its parent.
func (r *requester) findSession(token string) error {
	found := parseSession(token)
	switch {
	case found == nil || found.accessKeyID != r.request.signature.AccessKeyID:
		return errInvalidToken
	case !r.request.startedAt.Before(found.expiresAt):
		return errExpiredToken
	}
	if err := r.findAccessKey(found.parentID); err != nil {
		return err
	}
	// The holder of a secret key can compute its sessions. That of a key with a web identity is never shown.
	if found.subject != "" && r.credential.WebIdentity == nil {
		return errInvalidToken
	}
	found.deriveSecret(r.secret)
	r.session = found
	return nil
}

// applySession follows the verification of the signature, which authenticates the token.
func (r *requester) applySession() (err error) {
	if r.session == nil {
		return nil
	}
	r.request.Headers = slices.DeleteFunc(r.request.Headers, func(header sigv4.Field) bool { return header.Name == sessionTokenHeader })
	if r.session.policy != "" {
		r.sessionPolicy, err = parseSessionPolicy(r.session.policy)
	}
	return err
}

func (r *requester) signingSecret() string {
	if r.session != nil {
		return r.session.secret
	}
	return r.secret
}

// isRootKey is false for the temporary credentials of a root key.
func (r *requester) isRootKey() bool { return r.credential.IsRoot && r.session == nil }

// isSubjectToPolicy reports whether a bucket policy or a session policy takes part in the decision.
func (r *requester) isSubjectToPolicy(rules *access.Rules) bool {
	return rules.Policy != nil || r.sessionPolicy != nil
}

// isTenantActionInSession reports whether the session policy allows an action that names no existing bucket.
func (r *requester) isTenantActionInSession(action access.Action) bool {
	return r.sessionPolicy == nil || r.sessionPolicy.Allows(&access.Request{
		Action: action, BucketName: r.request.bucketName, IsAddressUnknown: r.request.isAddressUnknown(r.handler.trustedProxies),
		FindValue: func(key access.Key) (string, bool) { return r.findConditionValue(key, nil) },
	})
}
