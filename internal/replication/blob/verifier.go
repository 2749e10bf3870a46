package blob

import (
	"ringstore/internal/base/buffer"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// Verifier reads local copies from the disk, never from a cache. It is not safe for concurrent use.
type Verifier struct {
	// Close ends the use of the Verifier.
	Close func()

	device *Device
	view   storage.Store
}

// NewVerifier returns a Verifier for one short series of reads, which have priority.
func (d *Device) NewVerifier(priority storage.Priority) *Verifier {
	view, release := storage.WithoutCaches(d.Store, priority)
	return &Verifier{Close: release, device: d, view: view}
}

// PassVerifier is a Verifier for a pass over all local copies.
type PassVerifier struct {
	Verifier
	// ReadPage is storage.AuditReader.ReadPage.
	ReadPage func(cursor []byte) (storage.AuditPage, error)
}

// NewPassVerifier returns a PassVerifier for a few pages.
func (d *Device) NewPassVerifier() *PassVerifier {
	reader, release := storage.NewAuditReader(d.Store, storage.PriorityMaintenance)
	return &PassVerifier{Verifier: Verifier{Close: release, device: d, view: reader}, ReadPage: reader.ReadPage}
}

// DecodeAuditedBlob leaves a corrupt header to Verifier.VerifyCopy.
func DecodeAuditedBlob(listed *storage.AuditedBlob) (_ Address, isTrashed bool, _ error) {
	header, err := decodeHeader(listed.Key, listed.Header)
	if rpc.GetCode(err) == rpc.CodeCorrupt {
		err = nil
	}
	return parseStorageKey(listed.Key), header.TrashedAt != 0, err
}

// VerifyCopy reads a whole copy and checks it against the digest from its upload. It updates the quarantine.
func (v *Verifier) VerifyCopy(address Address) error {
	err := v.device.verifyStoredCopy(v.view, address)
	if err == nil {
		v.device.recordIntactCopy(address)
	}
	return err
}

// VerifyCopy is Verifier.VerifyCopy for a single copy.
func (d *Device) VerifyCopy(address Address) error {
	verifier := d.NewVerifier(storage.PriorityClient)
	defer verifier.Close()
	return verifier.VerifyCopy(address)
}

// QuarantineSuspects quarantines those of storage.TakeSuspectBlobs that a read does not show to be intact. The reads may use
// the caches, through which the Store has met the damage.
func (d *Device) QuarantineSuspects() {
	for _, key := range storage.TakeSuspectBlobs(d.Store) {
		err := d.verifyStoredCopy(d.Store, parseStorageKey([]byte(key)))
		if err != nil && rpc.GetCode(err) != rpc.CodeNotFound {
			d.reportCorruption([]byte(key), err)
		}
	}
}

func (d *Device) verifyStoredCopy(view storage.Store, address Address) error {
	var data *buffer.Buffer
	defer func() { data.Release() }()
	key := address.StorageKey()
	header, err := d.readBlocks(view, address.Partition.Policy(), key, 0, func(size int) []byte {
		data = buffer.Get(size)
		return data.Data
	})
	if err == nil && header.Format.computeCopyDigest(data.Data) != header.Digests[header.Fragment] {
		err = rpc.Errorf(rpc.CodeCorrupt, "%v: digest differs from that of the upload", address)
		d.reportCorruption(key, err)
	}
	return err
}
