// Package diskcheck reads the devices of stopped or paused nodes and counts their copies. It asks no process.
package diskcheck

import (
	"errors"
	"fmt"
	"log/slog"
	"math"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

// latestIncarnation keeps a Disk from refusing reads as a superseded process would.
const latestIncarnation = math.MaxUint32

// Copy is a stored replica or fragment.
type Copy struct {
	blob.Address
	Device ring.DeviceID
	// IsLive means that the copy is outside the trash, and that its bytes match the digest from the upload.
	IsLive bool
}

// Disk holds the contents of one device. It keeps no file open.
type Disk struct {
	ID      ring.DeviceID
	Records []register.Entry
	Copies  []Copy

	checkpoints map[ring.PartitionID]version.Version
	options     storage.Options
}

// ReadDisk reads every record and copy in directory, and changes nothing.
func ReadDisk(directory, clusterID string, device *catalog.Device) (*Disk, error) {
	d := &Disk{ID: device.ID, options: storage.Options{
		Directory: directory, ClusterID: clusterID, DeviceID: uint32(device.ID), DeviceNonce: device.Nonce, ReadOnly: true, CacheBytes: 4 << 20,
		Logger: slog.New(slog.DiscardHandler),
	}}
	store, err := d.openStore()
	if err != nil {
		return nil, err
	}
	var recordsErr, checkpointsErr error
	d.Records, recordsErr = register.ReadStoredRecords(store)
	d.checkpoints, checkpointsErr = register.ReadStoredCheckpoints(store)
	if err := errors.Join(recordsErr, checkpointsErr, d.readCopies(blob.NewDevice(d.ID, latestIncarnation, store)), store.Close()); err != nil {
		return nil, fmt.Errorf("read directory=%q: %w", directory, err)
	}
	return d, nil
}

func (d *Disk) openStore() (*storage.Device, error) {
	store, err := storage.Open(d.options)
	if err != nil {
		return nil, fmt.Errorf("open directory=%q: %w", d.options.Directory, err)
	}
	return store, nil
}

func (d *Disk) readCopies(blobs *blob.Device) error {
	partitions, err := blobs.ListPartitions()
	for _, partition := range partitions {
		err = errors.Join(err, blobs.ScanCopies(partition, "", "", func(info blob.CopyInfo) bool {
			d.Copies = append(d.Copies, Copy{
				blob.Address{Partition: partition, Owner: info.Owner, CopyID: info.Header.CopyID()}, d.ID, info.IsLive(),
			})
			return true
		}))
	}
	for index := range d.Copies {
		stored := &d.Copies[index]
		stored.IsLive = stored.IsLive && blobs.VerifyCopy(stored.Address) == nil
	}
	return err
}

// CountRedundancy returns the number of live replicas, or distinct live fragments, among the copies of one
// extent, but no more than the number of their devices.
func CountRedundancy(copies []Copy) int {
	devices, fragments := map[ring.DeviceID]bool{}, map[uint8]bool{}
	for _, stored := range copies {
		if stored.IsLive {
			devices[stored.Device], fragments[stored.Fragment] = true, true
		}
	}
	if len(copies) > 0 && copies[0].Partition.Policy() == ring.Cold {
		return min(len(devices), len(fragments))
	}
	return len(devices)
}
