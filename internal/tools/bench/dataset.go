package bench

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// seededSequence is the write.Sequence of every object of a Dataset.
	seededSequence = 1
	maxSliceCount  = 10_000
	// MaxDatasetObjectBytes keeps an encrypted fragment with its plain copy inside the index of its device.
	MaxDatasetObjectBytes = 200
)

// DatasetHeaders holds the names and values of the headers that each object of a Dataset stores.
var DatasetHeaders = [][2]string{{sequenceHeader, formatSequence(seededSequence)}}

// Dataset determines the names and bytes of objects that exist before the first request. Each generator owns one of its equal slices.
type Dataset struct {
	Seed        uint64 `json:"seed,string"`
	ObjectBytes int64  `json:"object_bytes"`
	SliceCount  int    `json:"slice_count"`
	// DirectoryCounts holds the number of directories of one tenant in one slice, for the hot and for the cold bucket.
	DirectoryCounts [policyCount]int `json:"directory_counts"`
	Tenants         []Credentials    `json:"tenants"`
}

// SetObjectCount sets DirectoryCounts to the lowest values that give at least objectCount objects with coldShare.
func (d *Dataset) SetObjectCount(objectCount int64, coldShare float64) error {
	if objectCount < 1 || !(coldShare >= 0 && coldShare <= 1) || d.SliceCount < 1 || len(d.Tenants) == 0 {
		return fmt.Errorf("objects=%d, slices=%d and tenants=%d must be positive, and cold-share=%v between 0 and 1",
			objectCount, d.SliceCount, len(d.Tenants), coldShare)
	}
	coldCount := int64(math.Round(float64(objectCount) * coldShare))
	for policy, count := range [policyCount]int64{objectCount - coldCount, coldCount} {
		d.DirectoryCounts[policy] = int(divideRoundingUp(count, int64(d.SliceCount*len(d.Tenants)*keysPerDirectory)))
	}
	return d.checkValues()
}

// ReadDataset reads the JSON form of a Dataset.
func ReadDataset(path string) (*Dataset, error) {
	documents, err := readJSONDocuments[Dataset](path)
	if err != nil {
		return nil, err
	}
	if err := documents[0].checkValues(); err != nil {
		return nil, fmt.Errorf("dataset=%s: %w", path, err)
	}
	return &documents[0], nil
}

func (d *Dataset) checkValues() error {
	switch largestCount := slices.Max(d.DirectoryCounts[:]); {
	case len(d.Tenants) == 0 || slices.ContainsFunc(d.Tenants, Credentials.isIncomplete):
		return errors.New("tenants is empty, or an element lacks access_key or secret_key")
	case d.ObjectBytes < 1 || d.ObjectBytes > MaxDatasetObjectBytes:
		return fmt.Errorf("object_bytes=%d is not between 1 and %d", d.ObjectBytes, MaxDatasetObjectBytes)
	case d.SliceCount < 1 || d.SliceCount > maxSliceCount:
		return fmt.Errorf("slice_count=%d is not between 1 and %d", d.SliceCount, maxSliceCount)
	case slices.Min(d.DirectoryCounts[:]) < 0 || largestCount < 1 ||
		largestCount > maxKeyCount/keysPerDirectory/max(len(d.Tenants), d.SliceCount):
		return fmt.Errorf("directory_counts=%v must give each slice and each bucket at most %d keys, and some", d.DirectoryCounts, maxKeyCount)
	}
	return nil
}

// ComputeDigest covers all fields.
func (d *Dataset) ComputeDigest() uint64 { return xxh3.HashString(fmt.Sprint(*d)) }

// getBucketName includes the digest, so that a process with another Dataset finds no bucket.
func (d *Dataset) getBucketName(policy int) string {
	return fmt.Sprintf("%s-%08x", policyNames[policy], uint32(d.ComputeDigest()))
}

func formatSlicePrefix(sliceIndex int) string { return fmt.Sprintf("seed/%04d", sliceIndex) }

func (d *Dataset) countSliceKeys() (keyCounts [policyCount]int) {
	for policy, directoryCount := range d.DirectoryCounts {
		keyCounts[policy] = directoryCount * len(d.Tenants) * keysPerDirectory
	}
	return keyCounts
}

// seededObjects generates the initial contents of one keySet.
type seededObjects struct {
	firstSeed   uint64
	objectBytes int64
}

func (d *Dataset) makeSeededObjects(sliceIndex, policy int) seededObjects {
	return seededObjects{d.Seed + uint64(sliceIndex*policyCount+policy)*maxKeyCount, d.ObjectBytes}
}

func (s seededObjects) makeContent(index int) content {
	return content{s.firstSeed + uint64(index), 0, s.objectBytes}
}

func (s seededObjects) makeWrite(index int) write {
	var buffer [MaxDatasetObjectBytes]byte
	var etag [2 * md5.Size]byte
	contents := s.makeContent(index)
	digest := md5.Sum(contents.takeBytes(buffer[:]))
	hex.Encode(etag[:], digest[:])
	return write{Sequence: seededSequence, ETagHash: hashETag(etag[:]), Seed: contents.seed, Size: s.objectBytes, Exists: true}
}

// DatasetBucket is the objects of one tenant and policy. Their names ascend with an object index below ObjectCount.
type DatasetBucket struct {
	Name                     string
	TenantIndex, ObjectCount int
	IsCold                   bool

	dataset *Dataset
	// slices holds the objects of each slice, without histories.
	slices []keySet
}

// ListBuckets returns the buckets that have objects.
func (d *Dataset) ListBuckets() (buckets []*DatasetBucket) {
	for policy, directoryCount := range d.DirectoryCounts {
		name, sets := d.getBucketName(policy), make([]keySet, d.SliceCount)
		for sliceIndex := range sets {
			prefix := formatObjectPrefix(formatSlicePrefix(sliceIndex), policy)
			sets[sliceIndex] = keySet{prefix: prefix, policy: policy, directoryLength: keysPerDirectory}
		}
		for tenantIndex := 0; directoryCount > 0 && tenantIndex < len(d.Tenants); tenantIndex++ {
			buckets = append(buckets, &DatasetBucket{
				Name: formatTenantBucket(name, d.Tenants, tenantIndex), TenantIndex: tenantIndex, IsCold: policy == coldPolicy,
				ObjectCount: d.SliceCount * directoryCount * keysPerDirectory, dataset: d, slices: sets,
			})
		}
	}
	return buckets
}

func (b *DatasetBucket) findKey(objectIndex int) (_ key, sliceIndex int) {
	directory, directoryCount := objectIndex/keysPerDirectory, b.dataset.DirectoryCounts[b.slices[0].policy]
	sliceIndex, directory = directory/directoryCount, directory%directoryCount*len(b.dataset.Tenants)+b.TenantIndex
	return key{&b.slices[sliceIndex], directory*keysPerDirectory + objectIndex%keysPerDirectory}, sliceIndex
}

// AppendName appends the name of the object at objectIndex.
func (b *DatasetBucket) AppendName(name []byte, objectIndex int) []byte {
	member, _ := b.findKey(objectIndex)
	return member.appendName(name)
}

// VisitNames calls visit for each object index in [startIndex, endIndex). name is valid only during the call.
func (b *DatasetBucket) VisitNames(startIndex, endIndex int, visit func(objectIndex int, name []byte)) {
	var name []byte
	for objectIndex := startIndex; objectIndex < endIndex; objectIndex++ {
		// The names of a directory differ only in their last two digits.
		if offset := objectIndex % keysPerDirectory; offset == 0 || name == nil {
			name = b.AppendName(name[:0], objectIndex)
		} else {
			name[len(name)-2], name[len(name)-1] = '0'+byte(offset/10), '0'+byte(offset%10)
		}
		visit(objectIndex, name)
	}
}

// ReadContent returns the bytes of the object at objectIndex, in the memory of buffer.
func (b *DatasetBucket) ReadContent(buffer *[MaxDatasetObjectBytes]byte, objectIndex int) []byte {
	member, sliceIndex := b.findKey(objectIndex)
	contents := b.dataset.makeSeededObjects(sliceIndex, member.set.policy).makeContent(member.index)
	return contents.takeBytes(buffer[:])
}
