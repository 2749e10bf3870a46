package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"ringstore/internal/service/s3/sigv4"
)

// Generator sends load and retains what each key may contain. Its methods must not be called concurrently.
type Generator struct {
	options   Options
	workload  weightedChoice[operation]
	sizes     weightedChoice[sizeRange]
	endpoints []*endpoint
	// firstEndpointIndex is random, so that generators with few connections use different endpoints.
	firstEndpointIndex int
	tenants            []*tenant
	// keyPrefix ends with a random component or the index of a slice, so the key sets of any two generators are disjoint.
	keyPrefix  string
	spaces     [policyCount]*keySpace
	phaseCount uint64
}

type tenant struct {
	Credentials
	signer      *sigv4.Signer
	bucketPaths [policyCount]string
}

// New returns a Generator with an empty key space. It sends no request.
func New(options Options) (*Generator, error) {
	if dataset := options.Dataset; dataset != nil {
		options.Tenants = dataset.Tenants
		options.HotBucket, options.ColdBucket = dataset.getBucketName(hotPolicy), dataset.getBucketName(coldPolicy)
	}
	if err := options.checkValues(); err != nil {
		return nil, err
	}
	g := &Generator{options: options, firstEndpointIndex: rand.IntN(len(options.Endpoints))}
	var err error
	if g.workload, err = parseWorkload(options.Workload); err != nil {
		return nil, err
	}
	if g.hasOperation(operationGetVersion) && !options.Versioning {
		return nil, errors.New("the operation get-version requires --versioning")
	}
	if g.sizes, err = parseWeightedChoice(cmp.Or(options.Sizes, "4KiB"), parseSizeRange); err != nil {
		return nil, err
	}
	for _, text := range options.Endpoints {
		parsed, err := parseEndpoint(text, &options)
		if err != nil {
			return nil, err
		}
		g.endpoints = append(g.endpoints, parsed)
	}
	for tenantIndex, credentials := range options.Tenants {
		owner := &tenant{Credentials: credentials, signer: sigv4.NewSigner(credentials.AccessKey, credentials.SecretKey, options.Region)}
		for policy, bucket := range [...]string{options.HotBucket, options.ColdBucket} {
			owner.bucketPaths[policy] = string(sigv4.AppendEscaped([]byte("/"), formatTenantBucket(bucket, options.Tenants, tenantIndex)))
		}
		g.tenants = append(g.tenants, owner)
	}
	if options.hasSeededKeys() {
		keyCounts := options.Dataset.countSliceKeys()
		g.options.ColdShare = float64(keyCounts[coldPolicy]) / float64(keyCounts[hotPolicy]+keyCounts[coldPolicy])
		g.createKeySpaces(formatSlicePrefix(options.SliceIndex), keyCounts)
		return g, nil
	}
	var keyCounts [policyCount]int
	if options.ColdShare > 0 {
		keyCounts[coldPolicy] = max(1, int(math.Round(float64(options.KeyCount)*options.ColdShare)))
	}
	if options.ColdShare < 1 {
		keyCounts[hotPolicy] = max(1, options.KeyCount-keyCounts[coldPolicy])
	}
	g.createKeySpaces(fmt.Sprintf("%s/%012x", options.Prefix, rand.Uint64()>>16), keyCounts)
	return g, nil
}

func formatTenantBucket(bucket string, tenants []Credentials, tenantIndex int) string {
	if len(tenants) == 1 {
		return bucket
	}
	return fmt.Sprintf("%s-%016x", bucket, xxh3.HashString(tenants[tenantIndex].AccessKey))
}

func (g *Generator) createKeySpaces(keyPrefix string, keyCounts [policyCount]int) {
	g.keyPrefix = keyPrefix
	for policy, keyCount := range keyCounts {
		var seeded *seededHistories
		if g.options.hasSeededKeys() {
			seeded = &seededHistories{objects: g.options.Dataset.makeSeededObjects(g.options.SliceIndex, policy)}
		}
		g.spaces[policy] = newKeySpace(keyPrefix, policy, keyCount, len(g.tenants), seeded)
	}
}

func (g *Generator) getTenant(member key) *tenant {
	return g.tenants[member.directory()%len(g.tenants)]
}

func (g *Generator) hasOperation(kinds ...operation) bool {
	return slices.ContainsFunc(g.workload.values, func(kind operation) bool { return slices.Contains(kinds, kind) })
}

// needsObjects reports whether the workload reads, lists or deletes existing objects.
func (g *Generator) needsObjects() bool {
	return g.hasOperation(operationGet, operationHead, operationRange, operationList, operationListDelimiter, operationDelete,
		operationDeleteObjects)
}

// Prepare creates the missing buckets, and the fixed objects that copies and tagging need. It must
// precede Preload and Run.
func (g *Generator) Prepare(ctx context.Context) error {
	if err := g.checkEndpoints(); err != nil {
		return err
	}
	_, err := g.runTasks(ctx, "prepare", len(g.tenants)*policyCount, func(ctx context.Context, w *worker, index int) error {
		if g.spaces[index%policyCount].objects.keyCount == 0 {
			return nil
		}
		return g.retryRequest(ctx, func() error { return w.prepareBucket(g.tenants[index/policyCount], index%policyCount) })
	})
	if err != nil {
		return fmt.Errorf("prepare buckets: %w", err)
	}
	if !g.hasOperation(operationCopy, operationPutTagging, operationGetTagging) {
		return nil
	}
	sets := []*keySet{&g.spaces[hotPolicy].fixed, &g.spaces[coldPolicy].fixed}
	_, err = g.visitKeys(ctx, "prepare", sets, func(ctx context.Context, w *worker, target key) error {
		return g.retryRequest(ctx, func() error { return w.createFixedObject(target) })
	})
	return err
}

// checkEndpoints returns the errors of the probes, unless an endpoint is live.
func (g *Generator) checkEndpoints() error {
	var errs []error
	for _, e := range g.endpoints {
		err := e.checkLiveness()
		if err == nil {
			return nil
		}
		errs = append(errs, fmt.Errorf("probe endpoint=%s: %w", e.host, err))
	}
	return errors.Join(errs...)
}

func (w *worker) prepareBucket(owner *tenant, policy int) error {
	path := owner.bucketPaths[policy]
	w.startRequest(owner, http.MethodHead, path)
	if err := w.exchangeDocuments(nil); err != nil {
		location := w.options.Region
		if policy == coldPolicy {
			location = policyNames[coldPolicy]
		}
		var body []byte
		if location != "us-east-1" {
			body = fmt.Appendf(nil, "<CreateBucketConfiguration><LocationConstraint>%s</LocationConstraint></CreateBucketConfiguration>", location)
		}
		w.startRequest(owner, http.MethodPut, path)
		if err := w.exchangeDocuments(body); err != nil && !hasErrorKind(err, "409 BucketAlreadyOwnedByYou") {
			return err
		}
	}
	if !w.options.Versioning {
		return nil
	}
	w.startRequest(owner, http.MethodPut, path)
	w.addQuery("versioning", "")
	return w.exchangeDocuments([]byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
}

// createFixedObject writes conditionally, so that an attempt with an unknown outcome cannot replace
// the object, and its tags, later.
func (w *worker) createFixedObject(target key) error {
	if latest, _ := target.history().getLatest(); latest.Exists {
		return nil
	}
	value := w.beginObjectWrite(http.MethodPut, target, rand.Uint64(), w.drawSize())
	w.addHeader("if-none-match", "*")
	err := w.uploadObject(target, value)
	if hasErrorKind(err, "412 PreconditionFailed") {
		if readErr := w.readObject(operationGet, target); readErr != nil || !w.hasErrorStatus() {
			return readErr
		}
	}
	return err
}
