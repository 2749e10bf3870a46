package admin

import (
	"context"
	"fmt"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/stream"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const linkPollInterval = 200 * time.Millisecond

// The values of Link.Role.
const (
	RolePrimary = "primary"
	RoleReplica = "replica"
	// RoleFenced is that of a site in the middle of a failback. Neither its clients nor the other site can write.
	RoleFenced = "fenced"
	// RoleAborted follows a purge order.
	RoleAborted = "aborted"
)

// Link describes one site of a replicated bucket.
type Link struct {
	Role string `json:"role"`
	// Import is the latest backfill or comparison, and names the other site.
	Import
	// Queue holds the changes that the other site lacks. It is nil if the request has failed with QueueError.
	Queue      *stream.Status `json:"queue"`
	QueueError string         `json:"queue_error,omitempty"`
}

// GetLinkRole takes an imported with a Link.
func GetLinkRole(imported *catalog.Import) string {
	switch {
	case !imported.IsOpen():
		return RoleAborted
	case imported.Link.IsPrimary:
		return RolePrimary
	case imported.IsPaused:
		return RoleFenced
	}
	return RoleReplica
}

func inspectLink(environment catalog.Environment, router register.Router, bucket *catalog.Bucket) Link {
	described := Link{Role: GetLinkRole(bucket.Import), Import: inspectImport(environment, router, bucket)}
	status, err := stream.FetchStatus(environment, router, bucket.Import.Link.Target)
	if err != nil {
		described.QueueError = err.Error()
	} else {
		described.Queue = status
	}
	return described
}

func hasLink(bucket *catalog.Bucket) bool {
	return bucket.Import != nil && bucket.Import.Link != nil && bucket.Import.State != catalog.ImportFinished && !bucket.IsFinished()
}

// ListLinks returns the replicated buckets in order of name.
func (c *Client) ListLinks(ctx context.Context) ([]Link, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	environment := connection.Environment
	var buckets []*catalog.Bucket
	for bucket := range environment.Maps.Current().AllBucketsByName() {
		if hasLink(bucket) {
			buckets = append(buckets, bucket)
		}
	}
	links, router := make([]Link, len(buckets)), register.NewClient(environment, blob.NewClient(environment))
	sched.ForEach(environment.Runtime, len(buckets), 32, func(index int) { links[index] = inspectLink(environment, router, buckets[index]) })
	return links, nil
}

// Site is a bucket that is, or becomes, one end of a catalog.Link.
type Site struct {
	client *Client
	// Map and Bucket are as of OpenSite or the latest change through the Site.
	Map    *catalog.Map
	Bucket *catalog.Bucket
	// ReportProgress, unless it is nil, receives the state while a method waits.
	ReportProgress func(Link)
}

// OpenSite finds the bucket with bucketName.
func (c *Client) OpenSite(ctx context.Context, bucketName string) (*Site, error) {
	s := &Site{client: c}
	return s, s.fetchBucket(ctx, bucketName)
}

func (s *Site) fetchBucket(ctx context.Context, name string) (err error) {
	if s.Map, err = s.client.FetchMap(ctx); err != nil {
		return err
	}
	s.Bucket, err = FindBucket(s.Map, name)
	return err
}

// Role returns "" unless the bucket is replicated.
func (s *Site) Role() string {
	if !hasLink(s.Bucket) {
		return ""
	}
	return GetLinkRole(s.Bucket.Import)
}

// ApplyChange returns once change is in force.
func (s *Site) ApplyChange(ctx context.Context, change controlapi.ImportChange) error {
	if err := s.client.ChangeImport(ctx, s.Bucket.Name, change); err != nil {
		return err
	}
	return s.fetchBucket(ctx, s.Bucket.Name)
}

// Reload reads the bucket again. It fails if its role has changed.
func (s *Site) Reload(ctx context.Context) error {
	role := s.Role()
	if err := s.fetchBucket(ctx, s.Bucket.Name); err != nil || s.Role() == role {
		return err
	}
	return newConcurrentChangeError(s.Bucket)
}

func newConcurrentChangeError(bucket *catalog.Bucket) error {
	return rpc.Errorf(rpc.CodeConflict, "another command has changed the replication of bucket=%q", bucket.Name)
}

// SetMode starts a run, unless another has started since the Site last read the bucket.
func (s *Site) SetMode(ctx context.Context, mode controlapi.LinkMode) error {
	mode.PreviousRun = s.Bucket.Import.Run
	return s.ApplyChange(ctx, controlapi.ImportChange{LinkMode: &mode})
}

// waitUntil also adopts a backfill that a gap has started. It fails if the role changes.
func (s *Site) waitUntil(ctx context.Context, isReached func(*Link) bool) (described Link, _ error) {
	connection, err := s.client.Connect(ctx)
	if err != nil {
		return described, err
	}
	environment := connection.Environment
	router := register.NewClient(environment, blob.NewClient(environment))
	for ; ctx.Err() == nil; sched.SleepContext(ctx, linkPollInterval) {
		bucket := environment.Maps.Current().FindBucket(s.Bucket.ID)
		if bucket == nil || bucket.Revision < s.Bucket.Revision {
			continue
		}
		if !hasLink(bucket) || GetLinkRole(bucket.Import) != s.Role() || bucket.Import.IsPaused != s.Bucket.Import.IsPaused {
			return described, newConcurrentChangeError(bucket)
		}
		s.Bucket = bucket
		described = inspectLink(environment, router, bucket)
		if isReached(&described) {
			return described, nil
		}
		if s.ReportProgress != nil {
			s.ReportProgress(described)
		}
	}
	return described, fmt.Errorf("wait for bucket=%q: %w", s.Bucket.Name, context.Cause(ctx))
}

// Inspect returns the current state.
func (s *Site) Inspect(ctx context.Context) (Link, error) {
	return s.waitUntil(ctx, func(*Link) bool { return true })
}
