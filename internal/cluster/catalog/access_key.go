package catalog

import (
	"cmp"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"ringstore/internal/transport/rpc"
)

const (
	maxKeyBucketCount  = 1000
	maxKeyPrefixCount  = 32
	maxKeyPrefixLength = 1024
	maxClaimLength     = 512
	maxKeyLabelLength  = 128
)

// CoversBucket reports whether the scope of the key includes bucket.
func (k *AccessKey) CoversBucket(bucket BucketID) bool {
	return len(k.Buckets) == 0 || slices.Contains(k.Buckets, bucket)
}

// WithoutSecret returns a copy that can neither sign nor verify a request.
func (k *AccessKey) WithoutSecret() *AccessKey {
	redacted := *k
	redacted.Secret, redacted.SealedSecret = "", nil
	return &redacted
}

// IsRestricted reports whether the key may do less than its tenant.
func (k *AccessKey) IsRestricted() bool { return k.IsReadOnly || k.IsAppendOnly || len(k.Buckets) > 0 }

// CheckScope refuses a scope that exceeds a limit or contradicts itself.
func (k *AccessKey) CheckScope() error {
	isInvalidPrefix := func(prefix string) bool {
		return prefix == "" || len(prefix) > maxKeyPrefixLength || !utf8.ValidString(prefix)
	}
	switch {
	case len(k.Buckets) > maxKeyBucketCount:
		return rpc.Errorf(rpc.CodeInvalid, "the key names bucket_count=%d, which exceeds %d", len(k.Buckets), maxKeyBucketCount)
	case len(k.Prefixes) > maxKeyPrefixCount || slices.ContainsFunc(k.Prefixes, isInvalidPrefix):
		return rpc.Errorf(rpc.CodeInvalid, "a key has at most %d prefixes, each 1 to %d bytes of UTF-8", maxKeyPrefixCount, maxKeyPrefixLength)
	case len(k.Buckets) == 0 && (len(k.Prefixes) > 0 || k.MayConfigure || k.MayBypassLocks):
		return rpc.Errorf(rpc.CodeInvalid, "a prefix, and the permission to configure or to bypass locks, require a key that names its buckets")
	case k.IsRoot && k.IsRestricted():
		return rpc.Errorf(rpc.CodeInvalid, "a root key cannot be read-only, append-only or limited to buckets")
	case k.IsReadOnly && k.IsAppendOnly:
		return rpc.Errorf(rpc.CodeInvalid, "a key cannot be both read-only and append-only")
	case (k.IsReadOnly || k.IsAppendOnly) && (k.MayConfigure || k.MayBypassLocks):
		return rpc.Errorf(rpc.CodeInvalid, "a read-only or append-only key cannot configure buckets or bypass locks")
	case len(k.Prefixes) > 0 && k.MayConfigure:
		return rpc.Errorf(rpc.CodeInvalid, "a key with a prefix cannot configure buckets, because that affects every object")
	}
	return nil
}

// HasExpired reports whether the key is invalid at now.
func (k *AccessKey) HasExpired(now time.Time) bool {
	return k.ExpiresAt != 0 && now.UnixMilli() >= k.ExpiresAt
}

// CheckProperties refuses an invalid label, expiry or web identity, and each of them unless version permits it.
func (k *AccessKey) CheckProperties(version rpc.ClusterVersion) error {
	switch {
	case len(k.Label) > maxKeyLabelLength || !utf8.ValidString(k.Label) || strings.ContainsFunc(k.Label, unicode.IsControl):
		return rpc.Errorf(rpc.CodeInvalid, "label=%.140q is not at most %d bytes of UTF-8 without control characters", k.Label, maxKeyLabelLength)
	case k.ExpiresAt != 0 && k.ExpiresAt <= k.CreatedAt:
		return rpc.Errorf(rpc.CodeInvalid, "expires_at=%s is not in the future", time.UnixMilli(k.ExpiresAt).UTC().Format(time.RFC3339))
	case k.WebIdentity != nil && k.IsRoot:
		return rpc.Errorf(rpc.CodeInvalid, "a root key cannot have a web identity")
	case k.WebIdentity != nil:
		return cmp.Or(k.WebIdentity.validate(), CheckCredentialsGate(version))
	case k.Label != "" || k.ExpiresAt != 0:
		return CheckCredentialsGate(version)
	}
	return nil
}

// CheckCredentialsGate returns an error unless version permits rpc.GateCredentials.
func CheckCredentialsGate(version rpc.ClusterVersion) error {
	if !version.Permits(rpc.GateCredentials) {
		return rpc.Errorf(rpc.CodeConflict, "this change of credentials needs cluster_version=%d, but %d is active", rpc.GateCredentials, version)
	}
	return nil
}

func (w *WebIdentity) validate() error {
	if slices.ContainsFunc([]string{w.Issuer, w.Audience, w.Subject}, func(claim string) bool { return claim == "" || len(claim) > maxClaimLength }) {
		return rpc.Errorf(rpc.CodeInvalid, "a web identity needs an issuer, an audience and a subject, each of 1 to %d bytes", maxClaimLength)
	}
	issuer, err := url.Parse(w.Issuer)
	if err != nil || issuer.Host == "" || issuer.User != nil || !IsSecureProviderURL(issuer) {
		return rpc.Errorf(rpc.CodeInvalid, "issuer=%q is neither an https URL nor an http URL with a loopback address", w.Issuer)
	}
	return nil
}

// IsSecureProviderURL reports whether nobody on the network can answer for the identity provider at address.
func IsSecureProviderURL(address *url.URL) bool {
	return address.Scheme == "https" || address.Scheme == "http" && net.ParseIP(address.Hostname()).IsLoopback()
}
