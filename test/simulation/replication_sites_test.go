package simulation

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register/registertest"
)

// sitePair is two linked buckets of one cluster, and the network between them.
type sitePair struct {
	*cluster
	buckets [2]catalog.BucketID
	names   []string
	// bodies holds what clients have sent for each key.
	bodies map[string][][]byte
	// failureRate applies to each request and each reply between the sites.
	failureRate float64
	maxDelay    time.Duration
	isCut       bool
	// clockOffsets holds the lead of each site's clock.
	clockOffsets [2]time.Duration
	// listingError, unless it is nil, is the result of each listing.
	listingError error
	// messages holds all that a Sender has sent, for a later repetition.
	messages []siteMessage
	// afterMetadataRead, unless it is nil, runs once between a read of metadata and its reply.
	afterMetadataRead func(siteClient)
	// beforeRead, unless it is nil, runs before each read of a version.
	beforeRead func(siteClient, object.SourceVersion)
	// readErrors holds the result of each read of some versions.
	readErrors map[object.VersionID]error
	// hasBaseProtocol makes each site answer like a release whose replies state no importer.Protocol.
	hasBaseProtocol bool
	// omitsRemovalCauses makes each update write its import mark like the fourth release.
	omitsRemovalCauses bool
}

type siteMessage struct {
	destination catalog.BucketID
	encoded     []byte
}

func (p *sitePair) hasETag(name, etag string) bool {
	return slices.ContainsFunc(p.bodies[name], func(body []byte) bool { return fmt.Sprintf("%x", md5.Sum(body)) == etag })
}

// siteClient is the importer.Source and the importer.Peer by which a node reaches bucket.
type siteClient struct {
	*sitePair
	environment catalog.Environment
	objects     *object.Service
	bucket      catalog.BucketID
}

func (p *sitePair) newSiteClient(c clients, bucket catalog.BucketID) siteClient {
	return siteClient{p, c.getEnvironment(), p.newUnobservedObjects(c), bucket}
}

func (p *sitePair) newSender(f *follower, bucket catalog.BucketID) *importer.Sender {
	peer := p.newSiteClient(p.newClients(f), p.buckets[1-slices.Index(p.buckets[:], bucket)])
	return &importer.Sender{Peer: peer, Runtime: f, Objects: peer.objects, Bucket: bucket, Controller: f.controller}
}

// crossNetwork returns err unless the network fails.
func (s siteClient) crossNetwork(err error) error {
	s.environment.Runtime.Sleep(s.world.DrawDuration(s.maxDelay))
	if s.isCut || s.world.DrawBool(s.failureRate) {
		return errSourceUnavailable
	}
	return err
}

func (s siteClient) SendChanges(message []byte) ([]byte, error) {
	s.messages = append(s.messages, siteMessage{s.bucket, message})
	if err := s.crossNetwork(nil); err != nil {
		return nil, err
	}
	reply, err := importer.ApplyChanges(s.environment, s.environment.Maps.Current().FindBucket(s.bucket), siteAccessKeyID, message)
	if err == nil && s.hasBaseProtocol {
		// The tuple of such a reply has three fields.
		reply[0] = msgp.AppendArrayHeader(nil, 3)[0]
	}
	return reply, s.crossNetwork(err)
}

func (siteClient) Close() {}

func (s siteClient) ListVersions(prefix string, marker importer.Marker) (page importer.Page, _ error) {
	if s.listingError != nil {
		return page, s.listingError
	}
	for _, name := range s.names {
		if name <= marker.Name || !strings.HasPrefix(name, prefix) {
			continue
		}
		history, err := s.objects.ReadHistory(catalog.MakeObjectKey(s.bucket, name))
		if err != nil {
			return page, errSourceUnavailable
		}
		for _, version := range slices.Backward(history.Versions) {
			page.Entries = append(page.Entries, importer.Entry{Name: name, Version: version})
		}
	}
	return page, s.crossNetwork(nil)
}

// ReadClock omits the gaps, which the two sites share.
func (s siteClient) ReadClock() (object.ClockReading, error) {
	reading := s.objects.ReadClock()
	reading.Gaps = nil
	return reading, nil
}

func (s siteClient) ReadMetadata(name string, version object.SourceVersion) (*object.SourceContents, error) {
	contents, _, err := s.OpenVersion(name, version)
	if hook := s.afterMetadataRead; hook != nil {
		s.afterMetadataRead = nil
		hook(s)
	}
	return contents, err
}

func (s siteClient) OpenVersion(name string, version object.SourceVersion) (*object.SourceContents, func(), error) {
	if s.beforeRead != nil {
		s.beforeRead(s, version)
	}
	target := object.Target{Bucket: s.bucket, Name: name, Authorizer: registertest.Authorizer{}}
	output, err := s.objects.Get(object.GetInput{Target: target, VersionID: version.ID})
	var data bytes.Buffer
	if err == nil {
		defer output.Body.Close()
		_, err = output.Body.WriteTo(&data)
	}
	if failure, found := errors.AsType[*object.Error](err); found && failure.DeletedAt != 0 {
		return nil, nil, s.crossNetwork(&importer.DeletedError{Time: failure.DeletedAt, IsExpiry: failure.IsExpired})
	} else if object.GetCode(err) == object.CodeNoSuchVersion {
		return nil, nil, s.crossNetwork(importer.ErrVanished)
	} else if object.GetCode(err) == object.CodeMethodNotAllowed {
		return nil, nil, s.crossNetwork(importer.ErrDeleteMarker)
	} else if err != nil {
		return nil, nil, errSourceUnavailable
	} else if err := s.readErrors[version.ID]; err != nil {
		return nil, nil, err
	}
	return &object.SourceContents{
		Attributes: object.Attributes{Tags: output.Tags, Lock: output.Lock}, LockTime: output.LockTime, HasConfirmedTags: output.HasConfirmedTags,
		HasConfirmedLock: output.HasConfirmedLock,
		OpenRange:        func(_, _ int64) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data.Bytes())), nil },
	}, func() {}, s.crossNetwork(nil)
}
