package simulation

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

const sourcePageSize = 7

var errSourceUnavailable = errors.New("the source is unavailable")

// importSource is a versioned bucket of another store. It deletes nothing.
type importSource struct {
	// clockOffset is the time by which the clock of the source is ahead.
	clockOffset time.Duration
	world       *sim.World
	// histories has the versions of each key, oldest first.
	histories    map[string][]object.SourceVersion
	partsByID    map[object.VersionID][][]byte
	failureRate  float64
	maxDelay     time.Duration
	corruptID    object.VersionID
	isDown       bool
	versionCount int
}

func newImportSource(world *sim.World) *importSource {
	return &importSource{
		world: world, histories: map[string][]object.SourceVersion{}, partsByID: map[object.VersionID][][]byte{},
		maxDelay: 5 * time.Millisecond,
	}
}

// addVersion adds a delete marker for a partCount of 0, and a multipart version above 1. Four versions share each date.
func (s *importSource) addVersion(name string, partCount int) object.SourceVersion {
	s.versionCount++
	version := object.SourceVersion{
		ID: object.VersionID(fmt.Sprint("source-", s.versionCount)), IsDeleteMarker: partCount == 0,
		ModifiedAt: sim.StartTime.AddDate(-1, 0, 0).UnixMilli() + int64(s.versionCount/4),
	}
	var digests []byte
	for index := range partCount {
		part := bytes.Repeat(fmt.Append(nil, version.ID, index), 1+s.world.Random.IntN(40))
		digest := md5.Sum(part)
		s.partsByID[version.ID], digests = append(s.partsByID[version.ID], part), append(digests, digest[:]...)
		version.Size, version.ETag = version.Size+int64(len(part)), fmt.Sprintf("%x", digest)
	}
	if partCount > 1 {
		version.ETag = fmt.Sprintf("%x-%d", md5.Sum(digests), partCount)
	}
	s.histories[name] = append(s.histories[name], version)
	return version
}

func (s *importSource) hasETag(name, etag string) bool {
	return slices.ContainsFunc(s.histories[name], func(version object.SourceVersion) bool { return version.ETag == etag })
}

// sourceClient is the importer.Source of one node.
type sourceClient struct {
	*importSource
	runtime sched.Runtime
}

func (h *host) newImportServer(c clients, mux *rpc.Mux) *importer.Server {
	environment := c.getEnvironment()
	d := importer.Dependencies{
		Objects: h.newUnobservedObjects(c), Listings: c.listings, MaxBatchKeyCount: 2, Controller: c.controller,
		OpenSource: func(imported *catalog.Import) (importer.Source, error) {
			if imported.Link != nil {
				return h.sites.newSiteClient(c, environment.Maps.Current().FindBucketByName(imported.SourceBucket).ID), nil
			}
			return sourceClient{h.importSource, environment.Runtime}, nil
		},
		SelectEncryption: func(*catalog.Bucket) object.Encryption { return object.Encryption{} },
	}
	return importer.NewServer(environment, h.id, h.services.Records, c.records, d, mux)
}

// newUnobservedObjects returns a Service whose writes the history does not model.
func (c *cluster) newUnobservedObjects(observed clients) *object.Service {
	objects := object.NewService(observed.getEnvironment(), observed.records, observed.blobs)
	objects.LowerSizeLimits(1, int64(c.options.getStreamingThreshold()))
	return objects
}

func (s sourceClient) sendRequest() error {
	s.runtime.Sleep(s.world.DrawDuration(s.maxDelay))
	if s.isDown || s.world.DrawBool(s.failureRate) {
		return errSourceUnavailable
	}
	return nil
}

func (s sourceClient) ListVersions(prefix string, marker importer.Marker) (page importer.Page, _ error) {
	for _, name := range slices.Sorted(maps.Keys(s.histories)) {
		isAfterMarker := name > marker.Name
		for _, version := range slices.Backward(s.histories[name]) {
			if isAfterMarker && strings.HasPrefix(name, prefix) {
				page.Entries = append(page.Entries, importer.Entry{Name: name, Version: version})
			}
			isAfterMarker = isAfterMarker || name == marker.Name && string(version.ID) == marker.Token
		}
	}
	if len(page.Entries) > sourcePageSize {
		last := page.Entries[sourcePageSize-1]
		page = importer.Page{Entries: page.Entries[:sourcePageSize], Next: importer.Marker{Name: last.Name, Token: string(last.Version.ID)}}
	}
	return page, s.sendRequest()
}

func (s sourceClient) ReadClock() (object.ClockReading, error) {
	now := s.world.Now().Add(s.clockOffset).Truncate(time.Second).UnixMilli()
	return object.ClockReading{VersionTime: now, ClusterTime: now, ReferenceTime: now, IsTruncated: true}, nil
}

func (s sourceClient) ReadMetadata(string, object.SourceVersion) (*object.SourceContents, error) {
	return &object.SourceContents{}, s.sendRequest()
}

func (s sourceClient) OpenVersion(_ string, version object.SourceVersion) (*object.SourceContents, func(), error) {
	parts := s.partsByID[version.ID]
	contents := &object.SourceContents{OpenRange: func(offset, length int64) (io.ReadCloser, error) {
		data := slices.Concat(parts...)[offset:][:length]
		if version.ID == s.corruptID || s.world.DrawBool(s.failureRate) {
			data[0]++
		}
		return io.NopCloser(bytes.NewReader(data)), s.sendRequest()
	}}
	for index := 0; index < len(parts) && len(parts) > 1; index++ {
		contents.PartSizes = append(contents.PartSizes, int64(len(parts[index])))
	}
	return contents, func() {}, s.sendRequest()
}
