package bench

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/pflag"
)

// commandFlags holds the command line. resolveOptions completes options from the other fields.
type commandFlags struct {
	options                                      Options
	clusterPath, tenantsPath, caPath, statePath  string
	datasetPath, region, partSize, rangeSize     string
	startUnixTime                                int64
	threadCount                                  int
	skipsPreload, verifiesAfterRun, failsOnError bool
	printsJSON, printsTimeline                   bool
}

// addConnectionFlags adds the flags that both a run and a verification take.
func (f *commandFlags) addConnectionFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.SortFlags = false
	flags.StringVar(&f.clusterPath, "cluster", "", "cluster.json of a local cluster: supplies endpoints, credentials, region and pids")
	flags.StringSliceVar(&o.Endpoints, "endpoint", nil, "host:port or URL; repeat or separate with commas (default $AWS_ENDPOINT_URL)")
	flags.StringVar(&f.region, "region", "", "signing region (default $AWS_REGION or us-east-1)")
	flags.StringVar(&f.caPath, "ca-file", "", "PEM root certificates for https endpoints (default $AWS_CA_BUNDLE or the system's)")
	flags.StringVar(&f.tenantsPath, "tenants-file", "", "concatenated JSON objects with access_key and secret_key, one per tenant")
	flags.StringVar(&f.datasetPath, "dataset", "", "file of 'ringstore seed plan': supplies the tenants and buckets")
	flags.IntVar(&o.SliceIndex, "slice", -1, "index of the slice of --dataset whose seeded keys are used in place of new ones")
	flags.StringVar(&f.statePath, "state", "", "state file: loaded if it exists, and saved after a run")
	flags.IntVarP(&o.ConnectionCount, "connections", "c", o.ConnectionCount, "number of connections, and so of concurrent operations")
	flags.DurationVar(&o.RequestTimeout, "timeout", o.RequestTimeout, "timeout of a request that makes no progress")
	flags.DurationVar(&o.ProbeTimeout, "probe-timeout", o.ProbeTimeout, "timeout of the probe that decides whether an endpoint is dead")
	flags.DurationVar(&o.RetryTimeout, "retry-timeout", o.RetryTimeout, "limit of the retries for one key in the preload and the verification")
	flags.IntSliceVar(&o.ServerPIDs, "pids", nil, "server processes whose CPU time is reported; 0 for none")
}

func (f *commandFlags) addWorkloadFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.StringVarP(&o.Workload, "workload", "w", o.Workload,
		fmt.Sprintf("archive, mix, one operation, or weights such as get=9,put=1; operations: %v", operationNames[:operationUploadPart]))
	flags.DurationVarP(&o.Duration, "duration", "d", o.Duration, "measured time; 0, the default with --operations, means no limit")
	flags.Int64VarP(&o.OperationCount, "operations", "n", 0, "stop after this number of operations")
	flags.DurationVar(&o.Warmup, "warmup", 0, "verified but unmeasured time before --duration")
	flags.Float64Var(&o.Rate, "rate", 0, "operations per second in an open loop; 0 selects a closed loop")
	flags.StringVar(&o.Sizes, "size", "",
		"object sizes: 4KiB, a log-uniform range 4KiB-64KiB, or weights 4KiB=99,8MiB=1 (default 4KiB; multipart: 4 parts)")
	flags.StringVar(&f.partSize, "part-size", "8MiB", "part size of multipart uploads")
	flags.StringVar(&f.rangeSize, "range-size", "64KiB", "length of a ranged GET, at most half of the object")
	flags.IntVar(&o.KeyCount, "keys", o.KeyCount, "number of keys")
	flags.StringVar(&o.KeyDistribution, "distribution", o.KeyDistribution, fmt.Sprintf("key distribution, one of %v", keyDistributions))
	flags.Float64Var(&o.ZipfExponent, "zipf-exponent", o.ZipfExponent, "exponent of the Zipf distribution")
	flags.Float64Var(&o.ColdShare, "cold-share", 0, "fraction of the keys and operations in the cold bucket, from 0 to 1")
	flags.StringVar(&o.HotBucket, "bucket", o.HotBucket, "hot bucket; created if it is missing")
	flags.StringVar(&o.ColdBucket, "cold-bucket", o.ColdBucket, "cold bucket; created with LocationConstraint cold if it is missing")
	flags.StringVar(&o.Prefix, "prefix", o.Prefix, "key prefix, to which a random component is appended")
	flags.StringVar(&o.Payload, "payload", o.Payload, fmt.Sprintf("payload signing mode, one of %v", payloadModes))
	flags.BoolVar(&o.Versioning, "versioning", false, "enable versioning on the buckets, which cannot be undone")
	flags.IntVar(&f.threadCount, "threads", 0,
		"GOMAXPROCS of the generator (default: a sixth of the cores, at least 4; all for objects above 64KiB)")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the operations, keys and sizes")
	flags.Int64Var(&f.startUnixTime, "start-at", 0, "Unix time at which the run starts, to align several generators")
	flags.BoolVar(&f.skipsPreload, "no-preload", false, "do not write every key before a workload that reads or deletes")
	flags.BoolVar(&f.verifiesAfterRun, "verify", false, "read every written key after the run")
	flags.BoolVar(&o.StrictList, "strict-list", false, "treat a stale listing as a wrong answer")
	flags.BoolVar(&f.failsOnError, "fail-on-error", false, "exit non-zero after any error through a live endpoint")
}

// resolveOptions prefers flags to the cluster file, and the cluster file to the environment.
func (f *commandFlags) resolveOptions() (options Options, err error) {
	options = f.options
	options.Region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), options.Region)
	options.Tenants = []Credentials{{os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")}}
	if url := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")); url != "" {
		options.Endpoints = []string{url}
	}
	if f.clusterPath != "" {
		if err := options.LoadCluster(f.clusterPath); err != nil {
			return options, err
		}
	}
	options.Region = cmp.Or(f.region, options.Region)
	if len(f.options.Endpoints) > 0 {
		options.Endpoints = f.options.Endpoints
	}
	if len(f.options.ServerPIDs) > 0 {
		options.ServerPIDs = f.options.ServerPIDs
	}
	if f.tenantsPath != "" {
		if options.Tenants, err = readJSONDocuments[Credentials](f.tenantsPath); err != nil {
			return options, err
		}
	}
	if f.datasetPath != "" {
		if options.Dataset, err = ReadDataset(f.datasetPath); err != nil {
			return options, err
		}
	} else if options.SliceIndex >= 0 {
		return options, fmt.Errorf("slice=%d requires --dataset", options.SliceIndex)
	}
	if caPath := cmp.Or(f.caPath, os.Getenv("AWS_CA_BUNDLE")); caPath != "" {
		if options.TLS, err = loadRootCertificates(caPath); err != nil {
			return options, err
		}
	}
	if options.PartBytes, err = parseByteCount(f.partSize); err != nil {
		return options, err
	}
	options.RangeBytes, err = parseByteCount(f.rangeSize)
	return options, err
}

func loadRootCertificates(path string) (*tls.Config, error) {
	certificates, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("ca-file=%s contains no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// readJSONDocuments decodes a file of one or more concatenated documents.
func readJSONDocuments[T any](path string) (documents []T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); len(documents) == 0 || decoder.More(); {
		var document T
		if err := decoder.Decode(&document); err != nil {
			return nil, fmt.Errorf("decode JSON in path=%s: %w", path, err)
		}
		documents = append(documents, document)
	}
	return documents, nil
}
