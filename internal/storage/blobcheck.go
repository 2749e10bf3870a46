package storage

import (
	"bytes"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	droppedBlobsPerBatch = 1024
	// progressEntryCount is the number of index entries between two reports of progress.
	progressEntryCount = 4096
	// statWorkerCount is the number of directories whose files are measured concurrently.
	statWorkerCount = 8
)

// blobCheck finds the blobs whose files are missing or too short while a device opens. It reports the loss
// and removes their index entries, so that no inventory counts a copy that cannot be read.
type blobCheck struct {
	*environment
	index     *index
	applier   *applier
	segments  *segmentTable
	committer *committer
	// segmentBytes has the number of bytes that are present from the start of each segment.
	segmentBytes map[uint64]int64

	lostCount int
	dropped   []Operation
}

func (c *blobCheck) run() error {
	containers, err := c.applier.containers.checkContainers()
	if err != nil {
		return err
	}
	if err := c.dropLostBlobs(containers); err != nil {
		return err
	}
	return containers.finishCheck()
}

// dropLostBlobs reads the blob entries only if a container lacks a record, or the sizes of the other files differ from
// those that the index has recorded. Format 3 recorded none.
func (c *blobCheck) dropLostBlobs(containers *containerCheck) error {
	if isExpected, err := c.hasExpectedSizes(); err != nil || isExpected && !containers.hasLostRecords() {
		return err
	}
	requiredBytes := map[uint64]int64{}
	var paddedFileBytes int64
	var visitErr error
	entryCount := 0
	err := c.index.scan([]byte(blobKeyPrefix), []byte(blobKeyLimit), func(key, entry []byte) bool {
		entryCount++
		if entryCount%progressEntryCount == 0 {
			c.options.ObserveProgress()
		}
		address := decodeLocation(entry)
		end, presentBytes := address.getEnd(), c.segmentBytes[address.id]
		if address.isBlobFile {
			presentBytes, visitErr = c.measureBlobFile(address.id)
		}
		switch {
		case visitErr != nil || address.isInline || address.isContainer && !containers.isLost(address):
		case address.isContainer || end > presentBytes:
			visitErr = c.dropBlob(key[len(blobKeyPrefix):], address)
		case address.isBlobFile:
			paddedFileBytes += presentBytes
		default:
			requiredBytes[address.id] = max(requiredBytes[address.id], end)
		}
		return visitErr == nil
	})
	if err := errors.Join(err, visitErr); err != nil {
		return err
	}
	if c.lostCount > 0 {
		c.options.Logger.Error("device has lost data: files are missing or truncated", "lost_blob_count", c.lostCount)
	}
	if c.options.ReadOnly {
		return nil
	}
	if err := c.commitDropped(); err != nil {
		return err
	}
	c.applier.setExpectedSizes(requiredBytes, paddedFileBytes)
	if c.lostCount == 0 {
		return nil
	}
	// New frames must adjoin the file of the active segment, or the next check would take them for lost.
	return c.committer.log.writeBehind()
}

func (c *blobCheck) hasExpectedSizes() (bool, error) {
	paddedFileBytes, err := c.sumBlobFileSizes()
	isExpected := paddedFileBytes == c.applier.appliedState.paddedFileBytes && c.segments.hasRequiredBytes(c.segmentBytes)
	// An index of format 3 has no paddedFileBytes, which also the loss of all files would match.
	return isExpected && paddedFileBytes >= c.applier.appliedState.blobFileBytes, err
}

// sumBlobFileSizes gives each worker a whole directory, so that they share no lock of the filesystem.
func (c *blobCheck) sumBlobFileSizes() (int64, error) {
	var totalBytes atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(statWorkerCount)
	measureFiles := func(fileIDs []uint64) {
		workers.Go(func() error {
			for _, fileID := range fileIDs {
				size, err := c.measureBlobFile(fileID)
				if err != nil {
					return err
				}
				totalBytes.Add(size)
			}
			return nil
		})
	}
	var fileIDs []uint64
	err := c.index.scan([]byte(blobFileKeyPrefix), []byte(blobFileKeyLimit), func(key, _ []byte) bool {
		fileID := byteOrder.Uint64(key[len(blobFileKeyPrefix):])
		if len(fileIDs) > 0 && fileIDs[0]/filesPerDirectory != fileID/filesPerDirectory {
			measureFiles(fileIDs)
			fileIDs = nil
		}
		fileIDs = append(fileIDs, fileID)
		return true
	})
	measureFiles(fileIDs)
	err = errors.Join(err, workers.Wait())
	return totalBytes.Load(), err
}

// measureBlobFile returns 0 for a missing file.
func (c *blobCheck) measureBlobFile(fileID uint64) (int64, error) {
	info, err := c.fs.Stat(c.paths.getFilePath(fileName{isBlobFile: true, id: fileID}))
	c.options.ObserveProgress()
	if err != nil {
		return 0, ignoreMissing(err)
	}
	return info.Size(), nil
}

func (c *blobCheck) dropBlob(key []byte, address location) error {
	c.lostCount++
	if c.lostCount == 1 {
		c.options.Logger.Error("a file of the device is missing or truncated", "path", c.paths.getFilePath(address.fileName))
		if err := c.committer.log.wal.addLossFlag(lostBlobsFlag); err != nil {
			return err
		}
	}
	if c.options.ReadOnly {
		return nil
	}
	c.dropped = append(c.dropped, Operation{Kind: OperationDeleteBlob, Key: bytes.Clone(key)})
	if len(c.dropped) < droppedBlobsPerBatch {
		return nil
	}
	return c.commitDropped()
}

func (c *blobCheck) commitDropped() error {
	operations := c.dropped
	c.dropped = nil
	defer c.options.ObserveProgress()
	return c.committer.commitInternal(operations, PriorityUrgent)
}
