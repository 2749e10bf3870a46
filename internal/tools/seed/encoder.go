package seed

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha512"
	"encoding/binary"
	"io"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/tools/bench"
)

// firstShardSequence is above the sequence of every object.
const firstShardSequence = 1 << 48

// inputs determines every stored byte, and is equal on all nodes.
type inputs struct {
	catalog *catalog.Map
	// keyring is nil in a cluster without encryption.
	keyring       encryption.Keyring
	buckets       []bucket
	datasetDigest uint64
}

// encoder writes the records and copies that the PUT of each object would leave after a checkpoint. One task uses it.
type encoder struct {
	*inputs
	addBatch func(*storage.Batch) error
	// The remaining fields are scratch space.
	batch    storage.Batch
	blob     blob.InitialBlob
	reader   bytes.Reader
	name     []byte
	versions [1]machine.Descriptor
	content  [bench.MaxDatasetObjectBytes]byte
}

func makeVersion(sequence uint64) version.Version {
	return version.Version{Ballot: register.InitialCheckpoint.Ballot, Sequence: sequence}
}

func (e *encoder) flushBatch() error {
	defer e.batch.Reset()
	return e.addBatch(&e.batch)
}

func (e *encoder) writePartition(contents *partitionContents) error {
	if contents.isVoter() {
		register.AddInitialReplica(&e.batch, contents.placement.Partition, contents.holdsRecords())
	}
	err, sequence := e.flushBatch(), uint64(firstShardSequence)
	// The keys of the listing index precede those of objects.
	for _, shard := range contents.shards {
		b := &e.buckets[shard.bucketIndex]
		entries := func(yield func([]byte, table.Entry) bool) {
			for objectIndex := shard.startIndex; objectIndex < shard.endIndex; objectIndex++ {
				if entry := e.makeListingEntry(b, objectIndex); !yield(e.name, entry) {
					return
				}
			}
		}
		shard.index.EncodeShard(shard.shardIndex, makeVersion(sequence), entries, func(key catalog.Key, state *register.State) {
			sequence++
			stored := register.Record{Version: makeVersion(sequence), State: *state, WrittenAt: b.entry.CreatedAt, History: &register.History{}}
			register.AddInitialRecord(&e.batch, contents.placement.Partition, key, &stored)
			err = cmp.Or(err, e.flushBatch())
		})
	}
	for index := 0; index < len(contents.objects) && err == nil; index++ {
		err = e.writeObject(contents, &e.buckets[contents.objects[index].bucketIndex], int(contents.objects[index].objectIndex))
	}
	return err
}

// object is one object of the dataset. content aliases the encoder.
type object struct {
	key     catalog.Key
	version version.Version
	content []byte
}

func (e *encoder) loadObject(b *bucket, objectIndex int) object {
	e.name = b.AppendName(e.name[:0], objectIndex)
	return object{
		key: catalog.MakeObjectKey(b.entry.ID, string(e.name)), version: makeVersion(b.firstSequence + uint64(objectIndex)),
		content: b.ReadContent(&e.content, objectIndex),
	}
}

// makeListingEntry encodes no blob, because an entry of an unversioned bucket does not depend on it.
func (e *encoder) makeListingEntry(b *bucket, objectIndex int) table.Entry {
	e.name = b.AppendName(e.name[:0], objectIndex)
	descriptor := machine.Descriptor{MD5: md5.Sum(b.ReadContent(&e.content, objectIndex))}
	summary, current := b.template.summary, *b.template.summary.Current
	summary.Current, current.ETag = &current, descriptor.FormatETag()
	return table.MakeEntry(makeVersion(b.firstSequence+uint64(objectIndex)), summary)
}

// deriveRandomValues replaces the random source of a gateway with a hash under the cluster's secret.
func (e *encoder) deriveRandomValues(o *object) (id blob.ID, material encryption.KeyMaterial) {
	input := make([]byte, 0, 32)
	for _, word := range [...]uint64{e.catalog.HashSecret[0], e.catalog.HashSecret[1], e.datasetDigest, o.version.Sequence} {
		input = binary.BigEndian.AppendUint64(input, word)
	}
	digest := sha512.Sum512(input)
	copy(material.Nonce[:], digest[len(id)+copy(material.Key[:], digest[len(id):]):])
	return blob.ID(digest[:]), material
}

func (e *encoder) writeObject(contents *partitionContents, b *bucket, objectIndex int) error {
	o := e.loadObject(b, objectIndex)
	id, material := e.deriveRandomValues(&o)
	ref := blob.Ref{ID: id, Size: uint64(len(o.content))}
	origin := blob.Origin{UploadStartVersion: makeVersion(0), CreatedAt: b.entry.CreatedAt}
	e.reader.Reset(o.content)
	var reader io.Reader = &e.reader
	var envelope encryption.Envelope
	if e.keyring != nil {
		dataKey, wrapped, err := encryption.WrapWithKeyring(e.keyring, uint64(b.entry.Tenant), material)
		if err != nil {
			return err
		}
		encrypter := dataKey.NewEncrypter(nil, reader, int64(ref.Size))
		defer encrypter.Release()
		reader, envelope, ref.Size, ref.Format = encrypter, wrapped, uint64(encryption.GetCiphertextSize(int64(ref.Size))), blob.FormatEncrypted
	}
	if err := e.blob.Encode(contents.placement, ref, origin, reader); err != nil {
		return err
	}
	e.blob.AddCopy(&e.batch, o.key, contents.position)
	if contents.holdsRecords() {
		value := b.template.value
		value.Versions = append(e.versions[:0], value.Versions...)
		current := value.FindCurrent()
		current.Nonce, current.MD5 = binary.BigEndian.Uint32(id[:]), md5.Sum(o.content)
		current.Blob, current.Attributes.Envelope = e.blob.Ref, envelope
		write := register.AppliedWrite{ID: id, Version: o.version, AppliedAt: uint32(b.entry.CreatedAt / 1000), Result: b.template.result}
		stored := register.Record{
			Version: o.version, State: *value.EncodeState(), WrittenAt: b.entry.CreatedAt, ReplacesAbsentKey: true,
			History: &register.History{Writes: []register.AppliedWrite{write}},
		}
		if !b.IsCold {
			stored.Attached = []blob.ID{id}
		}
		register.AddInitialRecord(&e.batch, contents.placement.Partition, o.key, &stored)
	}
	return e.flushBatch()
}
