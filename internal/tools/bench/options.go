// Package bench is a load generator for any S3 endpoint that verifies every answer.
//
// A Generator owns a key space under a random prefix, so it knows every write that a read can return.
// Object bytes are a function of a per-write seed, and a metadata header identifies the write.
package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Credentials is the access key of one tenant, as `ringstore tenant create --json` prints it.
type Credentials struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

func (c Credentials) isIncomplete() bool { return c.AccessKey == "" || c.SecretKey == "" }

// Options configures a Generator. Start from DefaultOptions.
type Options struct {
	// Endpoints holds host:port pairs or http and https URLs.
	Endpoints []string
	// TLS applies to https endpoints. If it is nil, the system's root certificates are used.
	TLS    *tls.Config
	Region string
	// Tenants has at least one entry. With several, each bucket name gets a suffix per tenant.
	Tenants               []Credentials
	HotBucket, ColdBucket string
	// ColdShare is the fraction of the keys and of the operations that use ColdBucket.
	ColdShare float64
	// Versioning enables versioning on the buckets.
	Versioning bool
	// Dataset, unless it is nil, supplies the tenants and buckets.
	// Unless SliceIndex is negative, that slice also supplies the keys and ColdShare.
	Dataset    *Dataset
	SliceIndex int

	// Workload is a preset name or a list of weights such as "get=9,put=1".
	Workload string
	// Sizes is a distribution such as "4KiB", "4KiB-64KiB" or "4KiB=99,8MiB=1". If it is empty,
	// objects have 4 KiB, and multipart objects have 4 parts.
	Sizes                 string
	PartBytes, RangeBytes int64
	KeyCount              int
	// KeyDistribution is zipf, hotspot, uniform, single or sequential.
	KeyDistribution string
	ZipfExponent    float64
	Prefix          string
	// Payload is unsigned, md5, sha256, chunked or trailer.
	Payload string
	// StrictList makes a stale listing a wrong answer. Otherwise it is only counted.
	StrictList bool
	// Seed determines the operations, keys and sizes that each connection draws.
	Seed uint64

	ConnectionCount int
	// Rate is the number of operations per second of an open loop. 0 selects a closed loop.
	Rate float64
	// Run measures after Warmup, until Duration or OperationCount is reached. 0 means no limit.
	Warmup, Duration time.Duration
	OperationCount   int64
	// RequestTimeout limits the time in which a request transfers no buffer.
	RequestTimeout time.Duration
	// ProbeTimeout is the time after which an endpoint that does not answer a probe is dead.
	ProbeTimeout time.Duration
	// IsFailoverDisabled makes the requests for a dead endpoint fail. Tests in which no endpoint may refuse a connection set it.
	IsFailoverDisabled bool
	// RetryTimeout limits the attempts for one key in Prepare, Preload and Verify. Run never retries.
	RetryTimeout time.Duration
	// ServerPIDs lists the local processes whose CPU time is reported.
	ServerPIDs []int
}

// DefaultOptions returns valid options, except for Endpoints and Tenants.
func DefaultOptions() Options {
	return Options{
		Region: "us-east-1", HotBucket: "hot", ColdBucket: "cold",
		Workload: "archive", PartBytes: 8 << 20, RangeBytes: 64 << 10,
		KeyCount: 10000, KeyDistribution: "zipf", ZipfExponent: 0.99, Prefix: "bench", Payload: payloadUnsigned, Seed: 1,
		ConnectionCount: 64, Duration: 10 * time.Second,
		RequestTimeout: 30 * time.Second, ProbeTimeout: time.Second, RetryTimeout: 30 * time.Second,
	}
}

const maxKeyCount = 1_000_000_000

func (o *Options) checkValues() error {
	var errs []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	require(len(o.Endpoints) > 0, "no endpoint: pass --endpoint or --cluster, or set AWS_ENDPOINT_URL")
	require(len(o.Tenants) > 0 && !slices.ContainsFunc(o.Tenants, Credentials.isIncomplete),
		"missing credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --cluster or --tenants-file")
	require(o.HotBucket != "" && o.ColdBucket != "", "bucket=%q and cold-bucket=%q must not be empty", o.HotBucket, o.ColdBucket)
	require(o.ColdShare >= 0 && o.ColdShare <= 1, "cold-share=%v is not between 0 and 1", o.ColdShare)
	require(o.KeyCount >= 1 && o.KeyCount <= maxKeyCount, "keys=%d is not between 1 and %d", o.KeyCount, maxKeyCount)
	require(slices.Contains(keyDistributions, o.KeyDistribution), "distribution=%q is not one of %v", o.KeyDistribution, keyDistributions)
	require(o.ZipfExponent > 0 && o.ZipfExponent <= 10, "zipf-exponent=%v is not in (0, 10]", o.ZipfExponent)
	require(prefixPattern.MatchString(o.Prefix), "prefix=%q does not match %v", o.Prefix, prefixPattern)
	require(slices.Contains(payloadModes, o.Payload), "payload=%q is not one of %v", o.Payload, payloadModes)
	require(o.PartBytes > 0 && o.RangeBytes > 0, "part-size=%d and range-size=%d must be positive", o.PartBytes, o.RangeBytes)
	require(!o.hasSeededKeys() || o.SliceIndex < o.Dataset.SliceCount, "slice=%d is not below the slice_count of the dataset", o.SliceIndex)
	require(o.ConnectionCount > 0, "connections=%d must be positive", o.ConnectionCount)
	require(o.Rate >= 0 && o.OperationCount >= 0 && o.Warmup >= 0 && o.Duration >= 0,
		"rate=%v, operations=%d, warmup=%v and duration=%v must not be negative", o.Rate, o.OperationCount, o.Warmup, o.Duration)
	require(o.RequestTimeout > 0 && o.ProbeTimeout > 0, "timeout=%v and probe-timeout=%v must be positive", o.RequestTimeout, o.ProbeTimeout)
	return errors.Join(errs...)
}

func (o *Options) hasSeededKeys() bool { return o.Dataset != nil && o.SliceIndex >= 0 }

// LoadCluster sets the endpoints, region, credentials and server processes from the cluster.json of
// `ringstore dev`.
func (o *Options) LoadCluster(path string) error {
	clusters, err := readJSONDocuments[struct {
		Credentials
		Endpoints []string
		Region    string
		Processes []struct{ PID int }
	}](path)
	if err != nil {
		return err
	}
	cluster := clusters[0]
	o.Endpoints, o.Region, o.Tenants, o.ServerPIDs = cluster.Endpoints, cluster.Region, []Credentials{cluster.Credentials}, nil
	for _, process := range cluster.Processes {
		o.ServerPIDs = append(o.ServerPIDs, process.PID)
	}
	return nil
}
