package storage

import (
	"fmt"

	"ringstore/internal/base/storageerr"
)

// prepareBlobs is Store.PrepareBlobs.
func (d *Device) prepareBlobs(batch *Batch, priority Priority) error {
	if !d.life.beginUse() {
		return ErrOffline
	}
	defer d.life.endUse()
	if d.options.ReadOnly {
		return ErrReadOnly
	}
	var largePuts []*Operation
	for i := range batch.Operations {
		operation := &batch.Operations[i]
		if operation.Kind == OperationPutBlob && len(operation.Blob.Data) >= d.options.tuning.fileThresholdBytes {
			largePuts = append(largePuts, operation)
		}
	}
	if len(largePuts) == 0 {
		d.disk.waitForAdmission(priority)
		return nil
	}
	return d.writeLargeBlobs(largePuts, priority)
}

func (d *Device) writeLargeBlobs(puts []*Operation, priority Priority) error {
	var dataBytes, recordBytes int64
	for _, put := range puts {
		if getLabelBytes(put) > maxLabelBytes {
			return fmt.Errorf("%w: key_size=%d and header_size=%d of a large blob exceed the limit of %d bytes",
				ErrInvalid, len(put.Key), len(put.Value), maxLabelBytes-labelFixedBytes)
		}
		dataBytes, recordBytes = dataBytes+int64(len(put.Blob.Data)), recordBytes+getRecordBytes(put)
	}
	if dataBytes > MaxBatchBytes {
		return fmt.Errorf("%w: blobs of size=%d exceed the limit of %d bytes", ErrInvalid, dataBytes, MaxBatchBytes)
	}
	writingBytes := d.writingBytes.Add(dataBytes)
	defer d.writingBytes.Add(-dataBytes)
	if writingBytes > maxDelayedBytes && d.watchdog.isDelayed(writeCall) {
		return fmt.Errorf("%w: writing_bytes=%d wait for the disk", ErrOverloaded, writingBytes)
	}
	if !d.hasFormat5() {
		return d.blobFiles.writeBlobFiles(puts, priority)
	}
	if err := d.space.reserveOrdinary(recordBytes); err != nil {
		return err
	}
	return d.appender.appendBlobs(puts, recordBytes, priority)
}

// convertWriteError returns the error of a Store for the failed write of a large blob. Any other cause than a lack of
// resources takes the device offline.
func (s *spaceAccount) convertWriteError(err error) error {
	switch {
	case storageerr.IsOutOfSpace(err):
		s.recordOutOfSpace()
		return ErrNoSpace
	case isResourceExhausted(err):
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return s.life.fail(fmt.Errorf("write large blobs: %w", err))
}
