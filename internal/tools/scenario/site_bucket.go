package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/base/sched"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/history"
)

const replicatedBucket = "replicated"

// site is one cluster of SiteFailover.
type site struct {
	name string
	devcluster.Description
	gateways history.Gateways
	// proxy leads to the gateways.
	proxy *siteProxy
}

func openSite(name string, cluster *devcluster.Cluster) *site {
	d := cluster.Describe()
	return &site{name, d, history.NewGateways(d.Endpoints, d.Region, d.AccessKey, d.SecretKey), startSiteProxy(d.Endpoints)}
}

type versionKey struct{ name, id string }

// replicatedModel is what the clients of both sites have written. Its requests are never repeated, so each has one effect.
type replicatedModel struct {
	*run
	mutex sync.Mutex
	// bodies holds nil for a delete marker.
	bodies    map[versionKey][]byte
	isDeleted map[versionKey]bool
}

func (m *replicatedModel) addVersion(name string, id *string, body []byte) versionKey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bodies[versionKey{name, *id}] = body
	return versionKey{name, *id}
}

// putVersions gives each of count keys with prefix a version, or a delete marker if size is 0.
func (m *replicatedModel) putVersions(at *site, prefix string, count, size int) ([]versionKey, error) {
	versions := make([]versionKey, count)
	return versions, sched.TryEach(sched.System{}, count, 16, func(index int) error {
		name, client := fmt.Sprint(prefix, index), at.gateways[index%len(at.gateways)]
		if size == 0 {
			output, err := client.DeleteObject(m.ctx, &s3.DeleteObjectInput{Bucket: new(replicatedBucket), Key: &name})
			if err == nil {
				versions[index] = m.addVersion(name, output.VersionId, nil)
			}
			return err
		}
		body := bytes.Repeat([]byte(at.name+name), size)[:size]
		// An empty type makes the gateway store none.
		output, err := client.PutObject(m.ctx, &s3.PutObjectInput{
			Bucket: new(replicatedBucket), Key: &name, Body: bytes.NewReader(body), ContentType: new(""),
		})
		if err == nil {
			versions[index] = m.addVersion(name, output.VersionId, body)
		}
		return err
	})
}

func (m *replicatedModel) deleteVersions(at *site, versions []versionKey) (err error) {
	for _, version := range versions {
		delete(m.bodies, version)
		m.isDeleted[version] = true
		err = errors.Join(err, at.gateways.RetryRequest(m.ctx, func(ctx context.Context, client *s3.Client) error {
			_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(replicatedBucket), Key: &version.name, VersionId: &version.id})
			return err
		}))
	}
	return err
}

func (m *replicatedModel) listVersions(at *site) (listed map[versionKey]bool, _ error) {
	listed = map[versionKey]bool{}
	pages := s3.NewListObjectVersionsPaginator(at.gateways[0], &s3.ListObjectVersionsInput{Bucket: new(replicatedBucket)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(m.ctx)
		if err != nil {
			return nil, err
		}
		for _, version := range page.Versions {
			listed[versionKey{*version.Key, *version.VersionId}] = true
		}
		for _, marker := range page.DeleteMarkers {
			listed[versionKey{*marker.Key, *marker.VersionId}] = true
		}
	}
	return listed, nil
}

// waitForVersions waits until at lists exactly the versions of the model, and then reads them.
func (m *replicatedModel) waitForVersions(at *site) error {
	err := m.waitUntil(at.name+" has the expected versions", func() error {
		listed, err := m.listVersions(at)
		if err == nil && !maps.EqualFunc(listed, m.bodies, func(bool, []byte) bool { return true }) {
			err = fmt.Errorf("version_count=%d, expected %d", len(listed), len(m.bodies))
		}
		return err
	})
	if err != nil {
		return err
	}
	versions := slices.Collect(maps.Keys(m.bodies))
	return sched.TryEach(sched.System{}, len(versions), 16, func(index int) error {
		version := versions[index]
		if m.bodies[version] == nil {
			return nil
		}
		return at.gateways.RetryRequest(m.ctx, func(ctx context.Context, client *s3.Client) error {
			output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: new(replicatedBucket), Key: &version.name, VersionId: &version.id})
			if err != nil {
				return err
			}
			defer output.Body.Close()
			body, err := io.ReadAll(output.Body)
			if err == nil && !bytes.Equal(body, m.bodies[version]) {
				m.addViolation("wrong-bytes", fmt.Sprintf("%s returns other bytes for %+v", at.name, version))
			}
			m.addCount("verified_replicated_versions", 1)
			return err
		})
	})
}

// checkDeletions takes a site that has applied every deletion of the model.
func (m *replicatedModel) checkDeletions(at *site) error {
	for version := range m.isDeleted {
		err := at.gateways.RetryRequest(m.ctx, func(ctx context.Context, client *s3.Client) error {
			_, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(replicatedBucket), Key: &version.name, VersionId: &version.id})
			// The second code is that of a delete marker.
			if code := history.GetErrorCode(err); err == nil || code == "MethodNotAllowed" {
				m.addViolation("revived-object", fmt.Sprintf("%s has the deleted %+v", at.name, version))
			} else if code != "NotFound" {
				return err
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return m.checkViolations()
}

func (m *replicatedModel) waitForStatus(at *site, version versionKey, expected types.ReplicationStatus) error {
	return m.waitUntil(fmt.Sprintf("%s reports %s", at.name, expected), func() error {
		output, err := at.gateways[0].HeadObject(m.ctx, &s3.HeadObjectInput{Bucket: new(replicatedBucket), Key: &version.name, VersionId: &version.id})
		if err == nil && output.ReplicationStatus != expected {
			err = fmt.Errorf("%+v has replication_status=%q", version, output.ReplicationStatus)
		}
		return err
	})
}

func (m *replicatedModel) checkReadOnly(at *site) error {
	_, err := at.gateways[0].PutObject(m.ctx, &s3.PutObjectInput{Bucket: new(replicatedBucket), Key: new("refused")})
	if err == nil {
		m.addViolation("writable-replica", at.name+" has accepted a PUT")
	}
	return m.checkViolations()
}
