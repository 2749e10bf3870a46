package admin

import (
	"context"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// Tenant describes a tenant.
type Tenant struct {
	// ID is S3's owner ID.
	ID          string `json:"tenant_id"`
	Name        string `json:"name"`
	BucketCount int    `json:"buckets"`
	KeyCount    int    `json:"keys"`
	IsPurging   bool   `json:"purging"`
	IsSuspended bool   `json:"suspended"`
}

// Key describes an access key. Only the call that creates a key returns its SecretKey.
type Key struct {
	TenantID   string `json:"tenant_id"`
	TenantName string `json:"tenant"`
	AccessKey  string `json:"access_key"`
	SecretKey  string `json:"secret_key,omitempty"`
	Label      string `json:"label,omitempty"`
	// CreatedAt is zero for a key that is older than cluster version 4, and in the result of the creation.
	CreatedAt time.Time `json:"created_at,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// LastUsedAt is rounded down to a minute. It is zero if no gateway has reported a use.
	LastUsedAt  time.Time   `json:"last_used_at,omitzero"`
	WebIdentity WebIdentity `json:"oidc,omitzero"`
	// IsCreatedByRootKey means that the tenant has created the key, and no administrator.
	IsCreatedByRootKey bool `json:"created_by_root_key,omitempty"`
	// RoleARN is set in the result of the creation of a key with WebIdentity.
	RoleARN string `json:"role_arn,omitempty"`
	KeyScope
}

// WebIdentity is a catalog.WebIdentity. The zero value stands for none.
type WebIdentity struct {
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	Subject  string `json:"subject"`
}

// KeyScope describes what an access key may do, as catalog.AccessKey defines it.
type KeyScope struct {
	IsRoot         bool `json:"root"`
	IsReadOnly     bool `json:"read_only"`
	IsAppendOnly   bool `json:"append_only"`
	MayConfigure   bool `json:"allow_configuration"`
	MayBypassLocks bool `json:"allow_lock_bypass"`
	// BucketNames, unless it is empty, holds the only buckets that the key may use. A later bucket of the
	// same name is not included.
	BucketNames []string `json:"buckets,omitempty"`
	Prefixes    []string `json:"prefixes,omitempty"`
}

// Bucket describes a bucket.
type Bucket struct {
	ID         catalog.BucketID `json:"bucket_id"`
	Name       string           `json:"name"`
	TenantName string           `json:"tenant"`
	Policy     string           `json:"policy"`
	State      string           `json:"state"`
	// PurgeAfter is the cluster time at which the grace period of a purge ends.
	PurgeAfter time.Time `json:"purge_after,omitzero"`
}

func findTenant(m *catalog.Map, name string) (*catalog.Tenant, error) {
	if tenant := m.FindTenantByName(name); tenant != nil {
		return tenant, nil
	}
	return nil, rpc.Errorf(rpc.CodeNotFound, "tenant=%q does not exist", name)
}

// FindBucket returns the bucket with the name, or an error with rpc.CodeNotFound.
func FindBucket(m *catalog.Map, name string) (*catalog.Bucket, error) {
	if bucket := m.FindBucketByName(name); bucket != nil {
		return bucket, nil
	}
	return nil, rpc.Errorf(rpc.CodeNotFound, "bucket=%q does not exist", name)
}

// fetchTenantFilter returns the current Map and the ID of the tenant with the name, or 0 if name is empty.
func (c *Client) fetchTenantFilter(ctx context.Context, name string) (*catalog.Map, catalog.TenantID, error) {
	m, err := c.FetchMap(ctx)
	if err != nil || name == "" {
		return m, 0, err
	}
	tenant, err := findTenant(m, name)
	if err != nil {
		return nil, 0, err
	}
	return m, tenant.ID, nil
}

// AddTenant creates a tenant and returns its first key.
func (c *Client) AddTenant(name string) (Key, error) {
	key, err := c.CreateTenant(name)
	return Key{TenantID: key.Tenant.String(), TenantName: name, AccessKey: key.ID, SecretKey: key.Secret, KeyScope: KeyScope{IsRoot: true}}, err
}

// PlanSuspension returns the change that suspends or resumes a tenant.
func (c *Client) PlanSuspension(ctx context.Context, name string, isSuspended bool) (change controlapi.AdminChange, _ error) {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return change, err
	}
	tenant, err := findTenant(m, name)
	if err != nil {
		return change, err
	}
	if isSuspended {
		change.SuspendTenant = tenant.ID
	} else {
		change.ResumeTenant = tenant.ID
	}
	return change, nil
}

// convertOptionalTime returns the zero time for 0.
func convertOptionalTime(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds).UTC()
}

// ListTenants returns the tenants in order of creation.
func (c *Client) ListTenants(ctx context.Context) ([]Tenant, error) {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	bucketCounts, keyCounts := map[catalog.TenantID]int{}, map[catalog.TenantID]int{}
	for bucket := range m.AllBucketsByName() {
		bucketCounts[bucket.Tenant]++
	}
	for key := range m.AllAccessKeys() {
		keyCounts[key.Tenant]++
	}
	tenants := []Tenant{}
	for tenant := range m.AllTenants() {
		tenants = append(tenants, Tenant{
			ID: tenant.ID.String(), Name: tenant.Name, BucketCount: bucketCounts[tenant.ID], KeyCount: keyCounts[tenant.ID],
			IsPurging: tenant.IsPurging, IsSuspended: tenant.IsSuspended,
		})
	}
	return tenants, nil
}

func describeKey(m *catalog.Map, key *catalog.AccessKey, uses map[string]int64) Key {
	scope := KeyScope{
		IsRoot: key.IsRoot, IsReadOnly: key.IsReadOnly, IsAppendOnly: key.IsAppendOnly,
		MayConfigure: key.MayConfigure, MayBypassLocks: key.MayBypassLocks, Prefixes: key.Prefixes,
	}
	for _, id := range key.Buckets {
		bucket := m.FindBucket(id)
		name := bucket.Name
		if bucket.IsFinished() {
			name += " (" + bucket.State.String() + ")"
		}
		scope.BucketNames = append(scope.BucketNames, name)
	}
	var webIdentity WebIdentity
	if key.WebIdentity != nil {
		webIdentity = WebIdentity(*key.WebIdentity)
	}
	return Key{
		TenantID: key.Tenant.String(), TenantName: m.FindTenant(key.Tenant).Name, AccessKey: key.ID, KeyScope: scope,
		Label: key.Label, CreatedAt: convertOptionalTime(key.CreatedAt), ExpiresAt: convertOptionalTime(key.ExpiresAt), WebIdentity: webIdentity,
		LastUsedAt: convertOptionalTime(uses[key.ID] * 1000), IsCreatedByRootKey: m.IsTenantKeyID(key.ID),
	}
}

// CreateKey adds an access key to a tenant. It generates and returns credentials unless requested has some.
func (c *Client) CreateKey(ctx context.Context, tenantName string, requested Key) (Key, error) {
	m, tenant, err := c.fetchTenantFilter(ctx, tenantName)
	if err != nil {
		return Key{}, err
	}
	key, scope := controlapi.GenerateAccessKey(tenant), requested.KeyScope
	generatedSecret := key.Secret
	if requested.AccessKey != "" {
		key.ID, key.Secret, generatedSecret = requested.AccessKey, requested.SecretKey, ""
	}
	key.IsRoot, key.IsReadOnly, key.IsAppendOnly = scope.IsRoot, scope.IsReadOnly, scope.IsAppendOnly
	key.MayConfigure, key.MayBypassLocks, key.Prefixes = scope.MayConfigure, scope.MayBypassLocks, scope.Prefixes
	for _, name := range scope.BucketNames {
		bucket, err := FindBucket(m, name)
		if err != nil {
			return Key{}, err
		}
		key.Buckets = append(key.Buckets, bucket.ID)
	}
	key.Label = requested.Label
	if requested.WebIdentity != (WebIdentity{}) {
		// The secret only derives temporary credentials, so nobody receives it.
		key.WebIdentity, generatedSecret = new(catalog.WebIdentity(requested.WebIdentity)), ""
	}
	if !requested.ExpiresAt.IsZero() {
		key.ExpiresAt = requested.ExpiresAt.UnixMilli()
	}
	// A controller of the previous release would ignore the properties.
	if err := key.CheckProperties(m.ClusterVersion); err != nil {
		return Key{}, err
	}
	_, err = c.Administer(controlapi.AdminChange{CreateAccessKey: &key})
	created := requested
	created.TenantID, created.TenantName, created.AccessKey, created.SecretKey = tenant.String(), tenantName, key.ID, generatedSecret
	if key.WebIdentity != nil {
		created.RoleARN = "arn:aws:iam::" + created.TenantID + ":role/" + key.ID
	}
	return created, err
}

// FetchKey returns an access key without its secret.
func (c *Client) FetchKey(ctx context.Context, id string) (Key, error) {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return Key{}, err
	}
	key := m.FindAccessKey(id)
	if key == nil {
		return Key{}, rpc.Errorf(rpc.CodeNotFound, "access_key=%.140q does not exist", id)
	}
	uses, err := c.fetchKeyUses(key.Tenant)
	return describeKey(m, key, uses), err
}

// ListKeys returns the keys of a tenant, or of all tenants if tenantName is empty.
func (c *Client) ListKeys(ctx context.Context, tenantName string) ([]Key, error) {
	m, tenant, err := c.fetchTenantFilter(ctx, tenantName)
	if err != nil {
		return nil, err
	}
	uses, err := c.fetchKeyUses(tenant)
	if err != nil {
		return nil, err
	}
	keys := []Key{}
	for key := range m.AllAccessKeys() {
		if tenant == 0 || key.Tenant == tenant {
			keys = append(keys, describeKey(m, key, uses))
		}
	}
	return keys, nil
}

// ListBuckets returns the buckets of a tenant, or of all tenants if tenantName is empty, in order of name.
func (c *Client) ListBuckets(ctx context.Context, tenantName string) ([]Bucket, error) {
	m, tenant, err := c.fetchTenantFilter(ctx, tenantName)
	if err != nil {
		return nil, err
	}
	return describeBuckets(m, func(bucket *catalog.Bucket) bool { return tenant == 0 || bucket.Tenant == tenant }), nil
}

func describeBuckets(m *catalog.Map, isSelected func(*catalog.Bucket) bool) []Bucket {
	buckets := []Bucket{}
	for bucket := range m.AllBucketsByName() {
		if !isSelected(bucket) {
			continue
		}
		description := Bucket{
			ID: bucket.ID, Name: bucket.Name, TenantName: m.FindTenant(bucket.Tenant).Name, Policy: bucket.Policy.String(),
			State: bucket.State.String(),
		}
		if bucket.State == catalog.BucketPurging {
			description.PurgeAfter = time.UnixMilli(bucket.PurgeAfter).UTC()
		}
		buckets = append(buckets, description)
	}
	return buckets
}
