package scenario

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/diskcheck"
	"ringstore/internal/tools/scenario/history"
)

const fixtureObjectSize = 4 << 10

var defaultBuckets = []string{devcluster.HotBucket, devcluster.ColdBucket}

type fixtureObject struct {
	bucket, name string
	key          catalog.Key
	// generation counts the overwrites.
	generation byte
}

func (o fixtureObject) makeBody() []byte {
	digest := sha256.Sum256(append([]byte(o.key), o.generation))
	return bytes.Repeat(digest[:], fixtureObjectSize/len(digest))
}

// readBody returns nil if the object does not exist.
func (o fixtureObject) readBody(ctx context.Context, client *s3.Client) ([]byte, error) {
	output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &o.bucket, Key: &o.name})
	if history.GetErrorCode(err) == "NoSuchKey" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

// fixture holds the objects that a failure endangers. Each has one extent.
type fixture struct {
	run      *run
	gateways history.Gateways
	buckets  []string
	prefix   string
	objects  []fixtureObject
	// isUnconditional omits the If-None-Match that makes a repeated PUT have no effect.
	isUnconditional bool
}

// writeFixture divides count objects among buckets. Unless primary is 0, it is a record primary of each.
func (r *run) writeFixture(gateways history.Gateways, buckets []string, prefix string, count int, primary ring.NodeID) (*fixture, error) {
	m := r.getMap()
	f, err := r.planFixture(gateways, buckets, prefix, count, func(placement ring.Placement) bool {
		return primary == 0 || slices.ContainsFunc(placement.Primaries(), func(id ring.DeviceID) bool { return m.FindDevice(id).Node == primary })
	})
	if err != nil {
		return nil, err
	}
	return f, f.putObjects()
}

// planFixture names count objects whose placements isSelected accepts, and does not write them.
func (r *run) planFixture(
	gateways history.Gateways, buckets []string, prefix string, count int, isSelected func(ring.Placement) bool,
) (*fixture, error) {
	m, err := r.cluster.Admin.FetchMap(r.ctx)
	if err != nil {
		return nil, err
	}
	f := &fixture{run: r, gateways: gateways, buckets: buckets, prefix: prefix}
	for number := 0; len(f.objects) < count; number++ {
		bucket, err := admin.FindBucket(m, buckets[len(f.objects)%len(buckets)])
		if err != nil {
			return nil, err
		}
		if number > 10*count*max(r.NodeCount, r.PartitionCount) {
			return nil, fmt.Errorf("too few of partitions=%d suit the objects with prefix=%s", r.PartitionCount, prefix)
		}
		name := prefix + strconv.Itoa(number)
		key := catalog.MakeObjectKey(bucket.ID, name)
		if placement, _ := m.Locate(key); isSelected(placement) {
			f.objects = append(f.objects, fixtureObject{bucket: bucket.Name, name: name, key: key})
		}
	}
	return f, nil
}

func (f *fixture) putObjects() error {
	return f.sendRequests(func(ctx context.Context, client *s3.Client, o fixtureObject) error {
		input := &s3.PutObjectInput{Bucket: &o.bucket, Key: &o.name, Body: bytes.NewReader(o.makeBody())}
		if !f.isUnconditional {
			input.IfNoneMatch = new("*")
		}
		_, err := client.PutObject(ctx, input)
		if history.GetErrorCode(err) == "PreconditionFailed" {
			// An earlier attempt has taken effect.
			return nil
		}
		return err
	})
}

// sendRequests repeats send for each object until it succeeds.
func (f *fixture) sendRequests(send func(context.Context, *s3.Client, fixtureObject) error) error {
	return history.ProcessEach(f.run.ctx, f.objects, func(ctx context.Context, o fixtureObject) error {
		if err := f.gateways.RetryRequest(ctx, func(ctx context.Context, client *s3.Client) error { return send(ctx, client, o) }); err != nil {
			return fmt.Errorf("bucket=%s key=%s: %w", o.bucket, o.name, err)
		}
		return nil
	})
}

func (f *fixture) deleteObjects() error {
	return f.sendRequests(func(ctx context.Context, client *s3.Client, o fixtureObject) error {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &o.bucket, Key: &o.name})
		return err
	})
}

// verifyBytes requires each object to be readable.
func (f *fixture) verifyBytes() error {
	return f.sendRequests(func(ctx context.Context, client *s3.Client, o fixtureObject) error {
		body, err := o.readBody(ctx, client)
		if history.GetErrorCode(err) == "InternalError" {
			// The stored bytes are not those that the key of the version has encrypted.
			f.run.addViolation("lost-object", fmt.Sprintf("GET of bucket=%s key=%s: %v", o.bucket, o.name, err))
			return nil
		}
		if err == nil && !bytes.Equal(body, o.makeBody()) {
			detail := fmt.Sprintf("GET of bucket=%s key=%s has found=%v, and not the bytes of its PUT", o.bucket, o.name, body != nil)
			f.run.addViolation("lost-object", detail)
		}
		return err
	})
}

// verifyObjects requires each object to be readable and listed.
func (f *fixture) verifyObjects() error {
	return f.run.runSteps(f.verifyBytes, func() error {
		f.run.logEvent("all %d objects in %v have the bytes of their PUT", len(f.objects), f.buckets)
		return f.waitForListing(len(f.objects))
	})
}

func (f *fixture) countListed(ctx context.Context, gateways history.Gateways) (count int, err error) {
	for _, bucket := range f.buckets {
		etags, err := gateways.ListETags(ctx, bucket, f.prefix)
		count += len(etags)
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

func (f *fixture) waitForListing(expectedCount int) error {
	ctx, cancel := context.WithTimeout(f.run.ctx, history.ConvergenceTimeout)
	defer cancel()
	err := admin.PollUntil(ctx, pollInterval, func() (bool, error) {
		count, err := f.countListed(ctx, f.gateways)
		if err == nil && count != expectedCount {
			err = fmt.Errorf("buckets=%v prefix=%s have listed_count=%d, expected %d", f.buckets, f.prefix, count, expectedCount)
		}
		return err == nil, err
	})
	if err != nil && f.run.ctx.Err() == nil {
		f.run.addViolation("stale-listing", err.Error())
	}
	return err
}

// addExpiryRules makes the objects expire after one lifecycle day.
func (f *fixture) addExpiryRules() error {
	return f.putLifecycleRules(types.LifecycleRule{
		ID: new("expire"), Status: types.ExpirationStatusEnabled,
		Filter: &types.LifecycleRuleFilter{Prefix: &f.prefix}, Expiration: &types.LifecycleExpiration{Days: new(int32(1))},
	})
}

func (f *fixture) putLifecycleRules(rules ...types.LifecycleRule) error {
	return f.changeBuckets(func(ctx context.Context, client *s3.Client, bucket *string) error {
		configuration := &types.BucketLifecycleConfiguration{Rules: rules}
		_, err := client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: bucket, LifecycleConfiguration: configuration,
		})
		return err
	})
}

func (f *fixture) changeBuckets(send func(ctx context.Context, client *s3.Client, bucket *string) error) error {
	return history.ProcessEach(f.run.ctx, f.buckets, func(ctx context.Context, bucket string) error {
		return f.gateways.RetryRequest(ctx, func(ctx context.Context, client *s3.Client) error { return send(ctx, client, &bucket) })
	})
}

// holdings is what some disks store of a fixture.
type holdings struct {
	// copies includes those in the trash, and recordCount includes tombstones.
	copies                 map[catalog.Key][]diskcheck.Copy
	copyCount, recordCount int
}

func (f *fixture) readHoldings(hosts ...host) (holdings, error) {
	held := holdings{copies: map[catalog.Key][]diskcheck.Copy{}}
	for _, o := range f.objects {
		held.copies[o.key] = nil
	}
	disks, err := f.run.snapshotDisks(hosts...)
	for _, d := range disks {
		for _, stored := range d.Copies {
			if copies, found := held.copies[stored.Owner]; found {
				held.copies[stored.Owner] = append(copies, stored)
				held.copyCount++
			}
		}
		for _, entry := range d.Records {
			if _, found := held.copies[entry.Key]; found {
				held.recordCount++
			}
		}
	}
	return held, err
}
