// Package s3source reads a bucket of any S3 store for an import.
package s3source

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/importer"
)

const (
	// readTimeout bounds the silence of a connection, not the duration of a transfer.
	readTimeout            = time.Minute
	maxIdleConnectionCount = 2048
	// Without these retries, a version that takes many requests would never pass a rate limit.
	maxThrottledAttemptCount = 6
	maxThrottledDelay        = time.Second
)

// Address is the secret of catalog.Import.Credential.
type Address struct {
	Endpoint     string `json:"endpoint"`
	Bucket       string `json:"bucket"`
	Region       string `json:"region"`
	AccessKey    string `json:"access_key"`
	SecretKey    string `json:"secret_key"`
	SessionToken string `json:"session_token,omitempty"`
	// AuthorityPEM, unless it is empty, replaces the system's root certificates.
	AuthorityPEM string `json:"authority_pem,omitempty"`
	// IsVirtualHosted puts the bucket in the host name.
	IsVirtualHosted bool `json:"virtual_hosted,omitempty"`
	// IsUnversioned is Properties.IsUnversioned.
	IsUnversioned bool `json:"unversioned,omitempty"`
	// LacksLock is the opposite of Properties.HasLock. A link leaves it false, because it outlasts a change of that.
	LacksLock bool `json:"lacks_lock,omitempty"`
	// AllowsWeakerEncryption lets a version arrive without the kind of encryption that it has at the source.
	AllowsWeakerEncryption bool `json:"allows_weaker_encryption,omitempty"`
	// Identity, for the other site of a catalog.Link, is the result of catalog.Map.FormatBucketIdentity.
	Identity string `json:"identity,omitempty"`
}

// MakeCredential returns the catalog.Import.Credential of a. No access key can have its ID.
func (a *Address) MakeCredential() *catalog.AccessKey {
	// Strings and booleans always encode.
	encoded, _ := json.Marshal(a)
	return &catalog.AccessKey{ID: "import/" + rand.Text(), Secret: string(encoded)}
}

// NewOpener returns the importer.SourceOpener of a node. openSecret takes a sealed credential.
func NewOpener(openSecret func(*catalog.AccessKey) (string, error)) importer.SourceOpener {
	return func(imported *catalog.Import) (importer.Source, error) {
		return OpenCredential(imported.Credential, openSecret)
	}
}

// OpenCredential is Open for a result of MakeCredential, which may be sealed.
func OpenCredential(credential *catalog.AccessKey, openSecret func(*catalog.AccessKey) (string, error)) (_ *Source, err error) {
	secret := credential.Secret
	if credential.SealedSecret != nil {
		if secret, err = openSecret(credential); err != nil {
			return nil, err
		}
	}
	var address Address
	if err := json.Unmarshal([]byte(secret), &address); err != nil {
		return nil, fmt.Errorf("decode the address of credential=%q: %w", credential.ID, err)
	}
	return Open(address)
}

// Source implements importer.Source. Only SendChanges writes to its bucket.
type Source struct {
	client        *s3.Client
	bucket        *string
	isUnversioned bool
	lacksLock     bool
	hasLock       *atomic.Bool
	identity      string

	allowsWeakerEncryption bool
}

// Open validates address, and sends no request. The client takes nothing from the configuration of its host, and repeats a request only
// after status 429 or 503, with which a store limits the rate.
func Open(address Address) (*Source, error) {
	endpoint, err := url.Parse(address.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Hostname() == "" || endpoint.User != nil ||
		endpoint.RawQuery != "" {
		return nil, errors.New("the endpoint is malformed: expected http://HOST or https://HOST, without a user or a query")
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if address.AuthorityPEM != "" {
		config.RootCAs = x509.NewCertPool()
		if isValid := config.RootCAs.AppendCertsFromPEM([]byte(address.AuthorityPEM)); !isValid {
			return nil, errors.New("the file of the certificate authority has no PEM certificate")
		}
	}
	httpClient := awshttp.NewBuildableClient().WithReadTimeout(readTimeout).WithTransportOptions(func(transport *http.Transport) {
		transport.TLSClientConfig, transport.DisableCompression, transport.MaxConnsPerHost = config, true, 0
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
	})
	retryer := retry.NewStandard(func(options *retry.StandardOptions) {
		options.MaxAttempts, options.MaxBackoff, options.RateLimiter = maxThrottledAttemptCount, maxThrottledDelay, ratelimit.None
		options.Retryables = []retry.IsErrorRetryable{retry.IsErrorRetryableFunc(isThrottled)}
	})
	client := s3.New(s3.Options{
		BaseEndpoint: &address.Endpoint, Region: address.Region, UsePathStyle: !address.IsVirtualHosted, HTTPClient: httpClient,
		Credentials: credentials.NewStaticCredentialsProvider(address.AccessKey, address.SecretKey, address.SessionToken),
		Retryer:     retryer, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		DisableLogOutputChecksumValidationSkipped: true,
		APIOptions: []func(*middleware.Stack) error{setAcceptEncodingAfterSigning},
	})
	return &Source{
		client: client, bucket: &address.Bucket, isUnversioned: address.IsUnversioned, lacksLock: address.LacksLock, hasLock: new(atomic.Bool),
		identity: address.Identity, allowsWeakerEncryption: address.AllowsWeakerEncryption,
	}, nil
}

// setAcceptEncodingAfterSigning keeps that header out of the signature, because Google Cloud Storage and some proxies rewrite it.
func setAcceptEncodingAfterSigning(stack *middleware.Stack) error {
	const setterID = "DisableAcceptEncodingGzip"
	if _, found := stack.Finalize.Get(setterID); !found {
		// A presigned request has no such header.
		return nil
	}
	setter, err := stack.Finalize.Remove(setterID)
	if err != nil {
		return err
	}
	return stack.Finalize.Add(setter, middleware.After)
}

// isThrottled also takes the response to a HEAD, which has no error code.
func isThrottled(err error) aws.Ternary {
	status := getStatusCode(err)
	return aws.BoolTernary(status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable)
}
