package storage

import "bytes"

// In format 5, a label precedes each blob in a segment, as it does in a container. It repeats the key and the header of the blob's
// operation, so that RecoverIndex can identify the blob if a bad block holds that operation. The labels count as blob bytes of their
// frame, and no location includes one, so the format is unchanged for every other reader.

// getLabeledPut returns the put that the label of operation describes. hasLabel is false unless operation stores a blob in a segment.
func (e *environment) getLabeledPut(operation *Operation) (put Operation, hasLabel bool) {
	if !hasLocation(operation.Kind) || operation.Blob.address != nil || len(operation.Blob.Data) <= e.options.tuning.maxInlineBytes {
		return put, false
	}
	put = *operation
	if put.Kind == operationRelocateBlob {
		put.Value = put.Value[locationBytes:]
	}
	// A relocation that was prepared in format 4 has no header.
	return put, len(put.Value) > 0 && getLabelBytes(&put) <= maxLabelBytes
}

// getSegmentLabelBytes returns the size of the label of operation, or 0 if it has none.
func (e *environment) getSegmentLabelBytes(operation *Operation) int {
	if put, hasLabel := e.getLabeledPut(operation); hasLabel && e.hasFormat5() {
		return getLabelBytes(&put)
	}
	return 0
}

// addLabelBytes gives the blobs of batch labels, unless batch would exceed MaxBatchBytes with them.
func (c *committer) addLabelBytes(batch *queuedBatch) {
	if !c.hasFormat5() {
		return
	}
	labelBytes := 0
	for i := range batch.operations {
		labelBytes += c.getSegmentLabelBytes(&batch.operations[i])
	}
	if batch.size+labelBytes <= MaxBatchBytes {
		batch.hasLabels, batch.dataBytes, batch.size = true, batch.dataBytes+labelBytes, batch.size+labelBytes
	}
}

// writeSegmentLabel writes the label of operation at frameOffset of the next frame, and returns its size.
func (c *committer) writeSegmentLabel(frame []byte, frameOffset int, operation *Operation) int {
	put, hasLabel := c.getLabeledPut(operation)
	if !hasLabel {
		return 0
	}
	position := c.log.position.add(int64(frameOffset))
	return copy(frame[frameOffset:], encodeRecordLabel(&put, c.salt, position.segmentID, position.offset))
}

// findLabeledBlobs returns the puts of the blobs that lie in data with an intact label. data has the bytes of a segment from start.
func findLabeledBlobs(data []byte, start logPosition, salt uint64) (puts []loggedOperation) {
	for offset := 0; ; offset++ {
		distance := bytes.Index(data[offset:], []byte(labelMagic))
		if distance < 0 {
			return puts
		}
		offset += distance
		labelOffset := start.offset + int64(offset)
		put, isLabel := decodeRecordLabel(data[offset:], salt, start.segmentID, labelOffset)
		if isLabel && put.location.getEnd() <= start.offset+int64(len(data)) {
			put.location.isContainer, put.location.loggedHeaderBytes = false, put.location.offset-uint32(labelOffset)
			puts = append(puts, put)
		}
	}
}
