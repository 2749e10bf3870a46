// Package object implements S3's object operations as updates of records and immutable blobs.
//
// Package machine decides each update at the coordinator, without I/O. Service runs at a gateway: it moves
// the bytes, and then issues the one command that is the commit point of the operation.
// docs/objects.md describes both.
package object

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
	"time"
	"unicode/utf8"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/encryption"
	"ringstore/internal/base/lru"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// maxBufferedSize is the limit of a body that is held in memory.
	maxBufferedSize = 1 << 20
	// maxAttemptCount bounds the attempts of a write whose earlier attempts had no effect.
	maxAttemptCount = 12
)

// conflictBackoff follows each repeated conflict.
var conflictBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Max: 2 * time.Second}

// Records is the part of register.Client that a Service uses.
type Records interface {
	register.Records
	// FindBucketPartitions returns the partitions in which a quorum at revision could not rule out
	// live records of bucket.
	FindBucketPartitions(bucket catalog.BucketID, revision catalog.Revision) ([]ring.PartitionID, error)
}

// Service runs object operations. It is safe for concurrent use, and starts no task while it is idle.
type Service struct {
	runtime sched.Runtime
	maps    catalog.Source
	records Records
	blobs   *blob.Client
	// keyring is nil in a process that neither reads nor writes contents.
	keyring encryption.Keyring
	// keyService is nil without SSE-KMS.
	keyService encryption.KeyService

	configurations machine.ConfigurationCache
	smallBlobs     blobCache
	pages          *lru.Cache[blob.ID, *machine.Page]
	uploadPages    *lru.Cache[blob.ID, *machine.UploadPage]
	manifests      *lru.Cache[blob.ID, *machine.Manifest]
	// limitsByTenant maps catalog.TenantID to *tenantLimits.
	limitsByTenant sync.Map
	minPartSize    uint64
	// streamingThreshold is the size above which a body of known length is streamed.
	streamingThreshold int64
}

// NewService returns a Service with empty caches.
func NewService(environment catalog.Environment, records Records, blobs *blob.Client) *Service {
	s := &Service{
		runtime: environment.Runtime, maps: environment.Maps, records: records, blobs: blobs, minPartSize: MinPartSize,
		streamingThreshold: maxBufferedSize,
	}
	s.pages = lru.New[blob.ID, *machine.Page](metadataCacheCapacity, nil)
	s.uploadPages = lru.New[blob.ID, *machine.UploadPage](metadataCacheCapacity, nil)
	s.manifests = lru.New[blob.ID, *machine.Manifest](metadataCacheCapacity, nil)
	return s
}

// LowerSizeLimits lets a simulation reach multipart and streamed writes with few bytes. It must precede
// all other calls.
func (s *Service) LowerSizeLimits(minPartSize uint64, streamingThreshold int64) {
	s.minPartSize, s.streamingThreshold = min(minPartSize, MinPartSize), min(streamingThreshold, maxBufferedSize)
}

// SetKeyring supplies the cluster's encryption keys. It must precede all requests.
func (s *Service) SetKeyring(keyring encryption.Keyring) { s.keyring = keyring }

// GetConfiguration returns the decoded documents of bucket from a cache.
func (s *Service) GetConfiguration(bucket *catalog.Bucket) (*Configuration, error) {
	return s.configurations.GetConfiguration(bucket)
}

// objectRequest is one request's access to one object.
type objectRequest struct {
	*Service
	key           catalog.Key
	authorizer    register.Authorizer
	bucket        *catalog.Bucket
	configuration *Configuration
	// replicationStatus, hasConfirmedTags and hasConfirmedLock are those of the version that findVersion has returned.
	replicationStatus string
	hasConfirmedTags  bool
	hasConfirmedLock  bool
	// knownBlob is the cached blob of the key, which a probe need not return, or zero.
	knownBlob blob.ID
	// probedBuffers own the copies that the last probe has returned.
	probedBuffers buffer.List
	// versionMemory, unless it is nil, is where probeValue decodes a value that has one version.
	versionMemory *[1]machine.Descriptor
	// throttle may be nil.
	throttle   blob.Throttle
	encryption Encryption
	// copyCondition is set for a copy within the key.
	copyCondition *machine.SourceCondition
	// reservation is CopyInput.Reservation.
	reservation *VersionReservation
}

func (s *Service) openTarget(target Target) (objectRequest, error) {
	switch {
	case len(target.Name) > catalog.MaxNameLength:
		return objectRequest{}, machine.NewError(CodeKeyTooLong, "key_length=%d exceeds %d bytes", len(target.Name), catalog.MaxNameLength)
	case target.Name == "" || !utf8.ValidString(target.Name):
		return objectRequest{}, machine.NewError(CodeInvalidArgument, "key=%.64q is empty or is not valid UTF-8", target.Name)
	}
	h, err := s.makeObjectRequest(catalog.MakeObjectKey(target.Bucket, target.Name), target.Authorizer)
	h.throttle, h.encryption = target.Throttle, target.Encryption
	return h, err
}

// openKey is openTarget for internal work.
func (s *Service) openKey(key catalog.Key) (objectRequest, error) {
	if key.Kind() != catalog.KindObject {
		return objectRequest{}, machine.NewError(CodeInvalidArgument, "key=%v is not an object key", key)
	}
	return s.makeObjectRequest(key, nil)
}

func (s *Service) makeObjectRequest(key catalog.Key, authorizer register.Authorizer) (objectRequest, error) {
	bucket := s.maps.Current().FindStoredBucket(key)
	if bucket == nil {
		return objectRequest{}, machine.NewError(CodeNoSuchBucket, "bucket_id=%d does not exist", key.Bucket())
	}
	configuration, err := s.GetConfiguration(bucket)
	return objectRequest{Service: s, key: key, authorizer: authorizer, bucket: bucket, configuration: configuration}, err
}

// readValue returns the latest value, which is empty for an absent key.
func (h *objectRequest) readValue() (machine.Value, error) {
	value, _, err := h.probeValue(false)
	return value, err
}

// probeValue is readValue that, if withBlob, also returns unverified copies of a small current version.
func (h *objectRequest) probeValue(withBlob bool) (value machine.Value, copies []blob.Copy, err error) {
	read, err := h.records.Read(h.key, register.ReadOptions{Authorizer: h.authorizer, WithBlob: withBlob, KnownBlob: h.knownBlob})
	if err != nil {
		return value, nil, convertError(err, CodeServiceUnavailable)
	}
	h.probedBuffers = read.Buffers
	if h.versionMemory != nil {
		value.Versions = h.versionMemory[:0]
	}
	if err = value.DecodeRecord(read.Record); err == nil && h.authorizer != nil && len(value.Versions) > 0 {
		err = checkBucketReadable(h.maps.Current(), h.bucket.ID)
	}
	return value, read.Copies, err
}

// checkBucketReadable accepts a bucket whose DeleteBucket will find every version that a read can return.
func checkBucketReadable(m *catalog.Map, id catalog.BucketID) error {
	bucket := m.FindBucket(id)
	if bucket.State == catalog.BucketDeleting && !m.IsDeletingWithoutBarrier(bucket) {
		return nil
	}
	return machine.CheckBucketActive(bucket)
}

// scanLiveRecords visits the records of partition in [lower, upper) that are not tombstones, until
// visit returns false or an error.
func (s *Service) scanLiveRecords(
	partition ring.PartitionID, lower, upper catalog.Key, authorizer register.Authorizer, visit func(register.Entry) (bool, error),
) error {
	for lower != "" {
		entries, next, err := s.records.Scan(partition, lower, upper, register.MaxBatchSize, register.ReadOptions{Authorizer: authorizer})
		if err != nil {
			return convertError(err, CodeServiceUnavailable)
		}
		for _, entry := range entries {
			if !entry.Record.IsLive() {
				continue
			}
			if proceed, err := visit(entry); !proceed || err != nil {
				return err
			}
		}
		lower = next
	}
	return nil
}

// mutation is a command and the blob, if any, that it introduces.
type mutation struct {
	// key is the object key or one of its part keys.
	key     catalog.Key
	command machine.Command
	// blobRef points into command and receives the Ref of the blob. It is nil if there is no blob.
	blobRef *blob.Ref
	// data holds a buffered blob, which each attempt uploads under a new ID.
	data []byte
	// isPartCounted means that the usage of the key includes the part of command.
	isPartCounted bool
	// keepsFencedBlob leaves the abandonment of a fenced blob to the caller of sendCommand.
	keepsFencedBlob bool
	// referenced holds existing blobs that must meet the write rule.
	referenced []blob.Ref
	// dataKey encrypts the blob, unless it is nil.
	dataKey *encryption.DataKey
	// envelope belongs to the version or upload that command creates or adds to.
	envelope encryption.Envelope
}

// beginWrite marks the blob of a part with its upload.
func (h *objectRequest) beginWrite(key catalog.Key, class blob.Class) (register.Write, error) {
	if err := h.checkExpired(); err != nil {
		return register.Write{}, err
	}
	write, err := h.records.Begin(key, class)
	if err == nil && class == blob.Streamed {
		err = h.records.CheckUploadSpace(key)
	}
	if key != h.key {
		upload, _ := key.Part()
		write.Origin.Upload = &upload
	}
	return write, cmp.Or(convertError(err, CodeSlowDown), h.checkExpired())
}

// commitBuffered uploads m.data and applies m.command.
func (h *objectRequest) commitBuffered(m *mutation) (machine.Result, error) {
	for attempt := 1; ; attempt++ {
		write, err := h.beginWrite(m.key, blob.Buffered)
		if err != nil {
			return machine.Result{}, err
		}
		var upload *blob.Upload
		if len(m.data) > 0 {
			// An expiry or a purge frees space only after its trash has moved to a page.
			if m.command.RepageTrash != nil {
				upload, err = h.blobs.StoreInReserve(h.key, write.ID, write.Origin, m.data)
			} else {
				if err := h.records.CheckUploadSpace(m.key); err != nil {
					return machine.Result{}, convertError(err, CodeSlowDown)
				}
				upload, err = h.uploadBlob(write, m, bytes.NewReader(m.data), int64(len(m.data)), nil)
			}
			if err != nil {
				h.abandonUpload(write, err)
				if failure, isAnchor := errors.AsType[anchorError](err); isAnchor && m.needsNewUpload(failure.commitErr, attempt) {
					continue
				}
				return machine.Result{}, convertError(err, CodeSlowDown)
			}
		}
		encoded, err := h.sendCommand(write, m, upload)
		if !m.needsNewUpload(err, attempt) {
			return decodeResult(encoded, err)
		}
	}
}

// needsNewUpload reports whether another attempt, with a new blob, follows the commit of the record or of its anchor.
func (m *mutation) needsNewUpload(commitErr error, attempt int) bool {
	return attempt < maxAttemptCount && (errors.Is(commitErr, register.ErrBlobFenced) ||
		errors.Is(commitErr, register.ErrMissingCopies) && attempt == 1 && len(m.referenced) == 0)
}

// abandonUpload abandons write unless uploadErr shows that there is nothing to free. Its record would need the reserve of full devices.
func (h *objectRequest) abandonUpload(write register.Write, uploadErr error) {
	if !errors.Is(uploadErr, blob.ErrNothingStored) {
		h.records.Abandon(write)
	}
}

// A part below minAbandonedPartSize that gets CodeSlowDown stays until its upload closes, because its abandonment
// would add two records and a listing update to the reserve of full devices.
const minAbandonedPartSize = 64 << 10

// sendCommand returns the arguments of decodeResult. It releases the inline blob of upload.
func (h *objectRequest) sendCommand(write register.Write, m *mutation, upload *blob.Upload) ([]byte, error) {
	if upload != nil {
		*m.blobRef = upload.Ref
	}
	err := h.verifyServiceKey(m)
	if err == nil {
		err = h.attachCopyCondition(&m.command)
	}
	if err == nil {
		err = h.checkExpired()
	}
	if err != nil {
		if upload != nil && len(upload.Receipts) > 0 {
			h.records.Abandon(write)
		}
		return nil, err
	}
	if err := h.countPart(m); err != nil {
		if GetCode(err) != CodeSlowDown || m.command.PutPart.Blob.Size >= minAbandonedPartSize {
			h.records.Abandon(write)
		}
		return nil, err
	}
	if m.command.Put != nil {
		m.command.Put.Reserved = h.reservation.setCommitting(true)
	}
	change := h.makeChange(m, upload)
	startedAt := h.runtime.BootNow()
	encoded, err := h.records.Commit(write, change)
	if upload != nil && upload.Inline != nil {
		upload.Inline.Buffer.Release()
		if m.command.Put != nil && h.runtime.BootNow().Sub(startedAt) > blob.MaxReceiptAge && err == nil && !hasNoEffect(encoded, nil) {
			err = h.confirmInlineBlob(upload.Ref, encoded)
		}
	}
	isKept := m.keepsFencedBlob && errors.Is(err, register.ErrBlobFenced)
	if upload != nil && len(upload.Receipts) > 0 && hasNoEffect(encoded, err) && !isKept {
		write.IsUnconfirmed = err != nil && m.command.HasClientConditions()
		h.records.Abandon(write)
	}
	return encoded, err
}

// makeChange completes and encodes m.command.
func (h *objectRequest) makeChange(m *mutation, upload *blob.Upload) register.Change {
	m.command.LocalTime, m.command.Nonce = h.runtime.Now().UnixMicro(), uint32(h.runtime.Uint64())
	m.command.Request = h.describeRequest()
	change := register.Change{Command: machine.Encode(&m.command), Authorizer: h.authorizer, Upload: upload, Referenced: m.referenced}
	h.guardAgainstAbandonment(&change, &m.command)
	return change
}

// hasNoEffect reports whether the results of Commit show that its write never takes effect.
func hasNoEffect(encoded []byte, commitErr error) bool {
	if commitErr != nil {
		return rpc.GetCode(commitErr) != rpc.CodeUnavailable
	}
	var decoded machine.Result
	return machine.DecodeWith(encoded, (*machine.Result)(nil), decoded.UnmarshalMsg) == nil && decoded.Refusal != nil
}

// decodeResult returns a refusal as an error.
func decodeResult(encoded []byte, commitErr error) (machine.Result, error) {
	if commitErr != nil {
		return machine.Result{}, convertCommitError(commitErr)
	}
	var decoded machine.Result
	if err := machine.DecodeWith(encoded, (*machine.Result)(nil), decoded.UnmarshalMsg); err != nil {
		return machine.Result{}, err
	}
	if decoded.Refusal != nil {
		return machine.Result{}, decoded.Refusal
	}
	return decoded, nil
}

// ClusterTime returns the latest one that the process has received.
func (s *Service) ClusterTime() time.Time { return s.maps.ClusterTime() }

func (s *Service) readClock() machine.Clock {
	clusterTime := s.maps.ClusterTime()
	return machine.Clock{ClusterTime: clusterTime, ReferenceTime: s.maps.ReferenceTime(), Map: s.maps.Current()}
}

// findLatestConfiguration returns the configuration for the answer to a read or a commit. A node that has
// refused its first attempt has advanced the catalog beyond h.configuration.
func (h *objectRequest) findLatestConfiguration() *Configuration {
	if bucket := h.maps.Current().FindBucket(h.bucket.ID); bucket != nil && bucket.Revision != h.bucket.Revision && !bucket.IsFinished() {
		// The request may have taken effect, so only the next one reports an invalid document.
		if latest, err := h.GetConfiguration(bucket); err == nil {
			return latest
		}
	}
	return h.configuration
}
