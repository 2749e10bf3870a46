package simulation

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// gateway issues operations and records them in the history. Its methods run in its tasks.
type gateway struct {
	*history
	clients
}

// startGateway starts a process that calls run once it has the catalog.
func (c *cluster) startGateway(run func(*gateway)) *gateway {
	c.gatewayCount++
	g := &gateway{history: c.history}
	g.clients = c.newClients(c.startFollower(rpc.Peer{Role: rpc.RoleGateway, ID: c.gatewayCount}, func(*follower) { run(g) }))
	if g.keyring != nil {
		g.objects.SetKeyring(keyring.NewCache(g.getEnvironment(), g.controller))
	}
	return g
}

// runTask runs the World until task, which starts with the current catalog, has returned.
func (g *gateway) runTask(task func()) {
	revision := g.getMap().Revision
	isFinished := g.violation != nil || g.Run(10*time.Minute, func() {
		waitUntil(g, time.Minute, func() bool { return g.current.Revision >= revision })
		task()
	})
	if !isFinished {
		g.reportViolation("a task of a gateway did not return")
	}
}

// makePayload returns random bytes and their ETag.
func (g *gateway) makePayload(size int) (object.Payload, string) {
	data, source := make([]byte, 0, size+8), rand.NewPCG(g.Uint64(), 0)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, source.Uint64())
	}
	etag := fmt.Sprintf("%x", md5.Sum(data[:size]))
	g.contents[etag] = data[:size]
	return object.Payload{Reader: bytes.NewReader(data[:size]), Size: int64(size)}, etag
}

// finishWrite compares the reply with the effect on the disks.
func (g *gateway) finishWrite(o *operation, output object.PutOutput, err error) *operation {
	if id := normalizeVersionID(output.VersionID); err == nil {
		if output.ETag != o.added.etag || o.chosenAt != 0 && id != o.added.id {
			g.reportViolation("wrong reply with etag=%s version_id=%s: %v", output.ETag, id, o)
		}
		o.added.id = id
	}
	return g.finishOperation(o, err)
}

// putObject takes the conditions and the lock from input.
func (g *gateway) putObject(key catalog.Key, size int, input object.PutInput) *operation {
	o := &operation{kind: kindPut, key: key, conditions: input.Conditions}
	o.added = modelVersion{
		retainUntil: input.Attributes.Lock.Retention.RetainUntil, isHeld: input.Attributes.Lock.LegalHold == object.LegalHoldOn,
	}
	input.Payload, o.added.etag = g.makePayload(size)
	input.Target, input.Attributes.StorageClass = g.beginOperation(o), g.drawAttributes().StorageClass
	output, err := g.objects.Put(input)
	if err == nil && g.keyring != nil {
		g.disks.checkNoPlaintext(key, g.contents[o.added.etag])
		g.disks.checkStoredContents(key, encryptPrefix(o.dataKey, g.contents[o.added.etag]))
	} else if err == nil {
		g.disks.checkStoredContents(key, g.contents[o.added.etag])
	}
	return g.finishWrite(o, output, err)
}

func (g *gateway) copyObject(source, destination catalog.Key) *operation {
	o := &operation{kind: kindCopy, key: destination}
	sourceTarget := object.Target{Bucket: source.Bucket(), Name: source.Name(), Authorizer: &operation{kind: kindGet, key: source}}
	sourceTarget.Encryption = g.selectEncryption(source)
	output, err := g.objects.Copy(object.CopyInput{
		Target: g.beginOperation(o), Source: object.CopySource{Target: sourceTarget}, ReplacesHeaders: true, Attributes: g.drawAttributes(),
	})
	if err == nil && !g.hasAdded(source, output.ETag) {
		g.reportViolation("source=%v never had the copied version: %v", source, o)
	}
	g.recordCopySource(g.finishWrite(o, output.PutOutput, err), source)
	return o
}

// getObject reads the last suffixLength bytes, or all if it is 0.
func (g *gateway) getObject(key catalog.Key, id object.VersionID, suffixLength int) *operation {
	o := &operation{kind: kindGet, key: key, versionID: id}
	input := object.GetInput{Target: g.beginOperation(o), VersionID: id}
	if suffixLength > 0 {
		input.Range = &object.Range{First: -1, Last: int64(suffixLength)}
	}
	output, err := g.objects.Get(input)
	if err != nil {
		return g.finishOperation(o, err)
	}
	defer output.Body.Close()
	expected, isKnown := g.contents[output.ETag]
	if suffixLength > 0 {
		expected = expected[max(0, len(expected)-suffixLength):]
	}
	var actual bytes.Buffer
	_, err = output.Body.WriteTo(&actual)
	o.found = []modelVersion{makeModelVersion(&output.Info)}
	if !isKnown || !bytes.HasPrefix(expected, actual.Bytes()) || err == nil && actual.Len() != len(expected) {
		g.reportViolation("wrong bytes with size=%d, expected size=%d: %v", actual.Len(), len(expected), o)
	}
	return g.finishOperation(o, err)
}

func (g *gateway) listVersions(key catalog.Key) *operation {
	o := &operation{kind: kindListVersions, key: key}
	list, err := g.objects.ListVersions(g.beginOperation(o), "", object.MaxPageSize)
	for index := range list.Versions {
		o.found = append(o.found, makeModelVersion(&list.Versions[index]))
	}
	return g.finishOperation(o, err)
}

func (g *gateway) deleteObject(key catalog.Key, id object.VersionID) *operation {
	o := &operation{kind: kindDelete, key: key, versionID: id}
	if id != "" {
		o.kind = kindDeleteVersion
	}
	output, err := g.objects.Delete(object.DeleteInput{Target: g.beginOperation(o), VersionID: id})
	if err == nil && id == "" && output.VersionID != o.added.id {
		g.reportViolation("wrong reply with version_id=%s: %v", output.VersionID, o)
	}
	return g.finishOperation(o, err)
}

func (g *gateway) putLegalHold(key catalog.Key, id object.VersionID, isHeld bool) *operation {
	o := &operation{kind: kindLegalHold, key: key, versionID: id, isHeld: isHeld}
	return g.finishOperation(o, g.objects.PutLegalHold(g.beginOperation(o), id, isHeld))
}

// upload is what the clients of one multipart upload share.
type upload struct {
	key catalog.Key
	id  string
	// etags holds the latest acknowledged ETag of part i at index i-1, or "".
	etags [2]string
}

// createUpload returns nil after a failure.
func (g *gateway) createUpload(key catalog.Key) *upload {
	o := &operation{kind: kindCreateUpload, key: key}
	info, err := g.objects.CreateUpload(object.CreateUploadInput{Target: g.beginOperation(o), Attributes: g.drawAttributes()})
	g.finishOperation(o, err)
	if err != nil {
		return nil
	}
	return &upload{key: key, id: info.UploadID}
}

func (g *gateway) uploadPart(u *upload, partNumber, size int) *operation {
	o := &operation{kind: kindUploadPart, key: u.key, uploadID: u.id}
	payload, etag := g.makePayload(size)
	o.parts = []object.CompletedPart{{Number: partNumber, ETag: etag}}
	_, err := g.objects.UploadPart(object.UploadPartInput{
		Target: g.beginOperation(o), UploadID: u.id, PartNumber: partNumber, Payload: payload,
	})
	if err == nil {
		u.etags[partNumber-1] = o.parts[0].ETag
	}
	return g.finishOperation(o, err)
}

// completeUpload requires an acknowledged part.
func (g *gateway) completeUpload(u *upload) *operation {
	input := object.CompleteUploadInput{UploadID: u.id}
	var digests, data []byte
	for index, etag := range u.etags {
		if etag != "" {
			input.Parts = append(input.Parts, object.CompletedPart{Number: index + 1, ETag: etag})
			digests, data = append(digests, testutil.MustSucceed(hex.DecodeString(etag))...), append(data, g.contents[etag]...)
		}
	}
	o := &operation{
		kind: kindComplete, key: u.key, uploadID: u.id, added: modelVersion{etag: fmt.Sprintf("%x-%d", md5.Sum(digests), len(input.Parts))},
	}
	o.parts = input.Parts
	// The ETag of a copy is the digest of its bytes.
	g.contents[o.added.etag], g.contents[fmt.Sprintf("%x", md5.Sum(data))], input.Target = data, data, g.beginOperation(o)
	output, err := g.objects.CompleteUpload(input)
	return g.finishWrite(o, output, err)
}

func (g *gateway) abortUpload(u *upload) *operation {
	o := &operation{kind: kindAbort, key: u.key, uploadID: u.id}
	return g.finishOperation(o, g.objects.AbortUpload(g.beginOperation(o), u.id))
}

// listObjects returns the ETags by name. A listing may be stale, but is ordered and shows only chosen writes.
func (g *gateway) listObjects(bucket catalog.BucketID, pageSize int) (map[string]string, error) {
	etags := map[string]string{}
	query := listing.Query{Bucket: bucket, Authorizer: &operation{kind: kindGet, key: catalog.MakeObjectKey(bucket, "any")}, MaxKeys: pageSize}
	for {
		page, err := g.listings.ListObjects(query)
		for _, entry := range page.Objects {
			isFromSource := isImported(g.getMap(), bucket) && (g.sites != nil && g.sites.hasETag(entry.Name, entry.ETag) ||
				g.importSource != nil && g.importSource.hasETag(entry.Name, entry.ETag))
			if entry.Name <= query.Marker || !isFromSource && !g.hasAdded(catalog.MakeObjectKey(bucket, entry.Name), entry.ETag) {
				g.reportViolation("wrong listing: bucket_id=%d has name=%q etag=%s after name=%q", bucket, entry.Name, entry.ETag, query.Marker)
			}
			etags[entry.Name], query.Marker = entry.ETag, entry.Name
		}
		if err != nil || !page.IsTruncated {
			return etags, err
		}
	}
}

// emptyKey deletes every version of key that is not locked.
func (g *gateway) emptyKey(key catalog.Key) {
	for _, found := range slices.Backward(g.listVersions(key).found) {
		g.deleteObject(key, found.id)
	}
}

func (g *gateway) setBucketState(
	id catalog.BucketID, revision catalog.Revision, state catalog.BucketState,
) (*controlapi.ChangeReply, error) {
	return g.controller.ChangeBucket(controlapi.BucketChange{
		SetState: &controlapi.BucketTransition{Bucket: id, IfRevision: revision, State: state},
	})
}

// deleteBucket has the steps of DeleteBucket in package s3, and reports whether it succeeded.
func (g *gateway) deleteBucket(bucket *catalog.Bucket) bool {
	marked, err := g.setBucketState(bucket.ID, bucket.Revision, catalog.BucketDeleting)
	if marked == nil {
		return false
	}
	next := catalog.BucketActive
	if err == nil {
		if isEmpty, err := g.objects.IsBucketEmpty(bucket.ID, marked.Revision); err == nil && isEmpty {
			next = catalog.BucketDeleted
		} else if err == nil {
			g.Counts["bucket.not_empty"]++
		}
	}
	_, err = g.setBucketState(bucket.ID, marked.Revision, next)
	return err == nil && next == catalog.BucketDeleted
}
