package storage

import (
	"errors"

	"github.com/zeebo/xxh3"

	"ringstore/internal/storage/directio"
)

const scanWindowBytes = 16 << 20

// fileScanner reads a file sequentially, past the page cache. An unreadable block reads as zeros.
type fileScanner struct {
	tolerantReader
	checkCanceled func() error
	size          int64
	// window holds the bytes from windowOffset.
	window       []byte
	windowOffset int64
}

// readRange returns the bytes of the file in [offset, offset+length), which are valid until the next call. offset must not decrease.
func (s *fileScanner) readRange(offset, length int64) ([]byte, error) {
	end, windowEnd := min(offset+length, s.size), s.windowOffset+int64(len(s.window))
	if end > windowEnd {
		if err := s.checkCanceled(); err != nil {
			return nil, err
		}
		kept := s.window[min(offset, windowEnd)-s.windowOffset:]
		newEnd := min(directio.RoundUpToBlock(max(end, offset+scanWindowBytes)), s.size)
		if int64(cap(s.window)) < newEnd-offset {
			s.window = make([]byte, newEnd-offset, newEnd-offset+directio.BlockBytes)
		}
		s.window, s.windowOffset = s.window[:newEnd-offset], offset
		keptBytes := copy(s.window, kept)
		if err := s.readBlocks(s.window[keptBytes:], offset+int64(keptBytes)); err != nil {
			return nil, err
		}
	}
	return s.window[offset-s.windowOffset : end-s.windowOffset], nil
}

// scanFile indexes the blobs of a segment or a container, and returns its size.
func (r *indexRecovery) scanFile(name fileName) (int64, error) {
	path := r.paths.getFilePath(name)
	file, err := r.openUncached(path, PriorityClient)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// A killed process may have left the end of the file in a cache.
	if err := file.Sync(); err != nil {
		return 0, wrapSyncError(err, path)
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	scan := r.scanSegment
	if name.isContainer {
		scan = r.scanContainer
	}
	operations, err := scan(&fileScanner{checkCanceled: r.checkCanceled, tolerantReader: tolerantReader{file: file}, size: info.Size()}, name.id)
	if err != nil {
		return 0, err
	}
	return info.Size(), r.applier.applyRecovered(operations)
}

func (r *indexRecovery) verifyBlob(put *Operation, expectedSize uint32) bool {
	if len(put.Blob.Data) != int(expectedSize) || !r.hooks.VerifyBlob(put) {
		r.progress.RejectedCount++
		return false
	}
	r.progress.VerifiedCount++
	r.progress.VerifiedBytes += int64(expectedSize)
	return true
}

// scanContainer returns the encoded puts of the intact records.
func (r *indexRecovery) scanContainer(scanner *fileScanner, containerID uint64) (operations []byte, _ error) {
	var runs lane
	for offset := int64(0); offset < scanner.size; {
		block, err := scanner.readRange(offset, directio.BlockBytes)
		if err != nil {
			return nil, err
		}
		label, isLabel := decodeRecordLabel(block, r.salt, containerID, offset)
		if !isLabel {
			offset += directio.BlockBytes
			continue
		}
		record, err := scanner.readRange(offset, label.location.getEnd()-offset)
		if err != nil {
			return nil, err
		}
		// The window may have moved.
		label, _ = decodeRecordLabel(record, r.salt, containerID, offset)
		address := label.location
		put := Operation{Kind: OperationPutBlob, Key: label.key, Value: label.value, Blob: PreparedBlob{Data: record[int64(address.offset)-offset:]}}
		if r.verifyBlob(&put, address.size) {
			runs.assignRun(&put, &address)
			operations = appendOperation(operations, &put, address)
		}
		offset = address.getRecordRange().end
	}
	return operations, nil
}

// scanSegment returns the encoded puts of the intact blobs in a segment, and its deletes. It searches past a damaged frame.
func (r *indexRecovery) scanSegment(scanner *fileScanner, segmentID uint64) (operations []byte, _ error) {
	for position := (logPosition{segmentID: segmentID}); position.offset < scanner.size; {
		frame, logged, err := r.readFrame(scanner, position)
		scannedBytes := int64(len(frame))
		if err == nil {
			err = decodeOperations(logged, func(operation loggedOperation) error {
				operations = r.appendRecovered(operations, operation, frame, position)
				return nil
			})
		} else if errors.Is(err, errInvalidFrame) {
			if frame, err = scanner.readRange(position.offset, scanner.size-position.offset); err == nil {
				operations, scannedBytes = r.salvageFrames(operations, frame, position)
			}
		}
		if err != nil {
			return nil, err
		}
		position.offset += scannedBytes
	}
	return operations, nil
}

// readFrame returns the frame at position and its operations, or errInvalidFrame if those or the header are damaged.
func (r *indexRecovery) readFrame(scanner *fileScanner, position logPosition) (frame, operations []byte, err error) {
	if frame, err = scanner.readRange(position.offset, frameHeaderBytes); err != nil {
		return nil, nil, err
	}
	header, err := decodeFrameHeader(frame, r.salt, position)
	if err != nil || position.offset+header.getSize() > scanner.size {
		return nil, nil, errInvalidFrame
	}
	if frame, err = scanner.readRange(position.offset, header.getSize()); err != nil {
		return nil, nil, err
	}
	_, operations = splitFrame(frame, &header)
	if xxh3.Hash(operations) != header.operationChecksum {
		return nil, nil, errInvalidFrame
	}
	return frame, operations, nil
}

// appendRecovered omits an inline blob, and only counts one whose relocation has not logged its header.
func (r *indexRecovery) appendRecovered(operations []byte, logged loggedOperation, frame []byte, position logPosition) []byte {
	if logged.kind == OperationDeleteBlob {
		return appendOperation(operations, &Operation{Kind: OperationDeleteBlob, Key: logged.key}, location{})
	}
	address, put := logged.location, Operation{Kind: OperationPutBlob, Key: logged.key, Value: logged.value}
	if logged.kind == operationRelocateBlob {
		put.Value = logged.relocatedHeader
	}
	if !hasLocation(logged.kind) || !address.isInSegment() {
		return operations
	}
	if logged.lacksHeader() {
		r.progress.UnidentifiedCount++
		return operations
	}
	put.Blob.Data = frame[int64(address.offset)-position.offset:][:address.size]
	if !r.verifyBlob(&put, address.size) {
		return operations
	}
	return appendOperation(operations, &put, address)
}
