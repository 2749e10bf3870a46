package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

type operationKind string

const (
	kindPut       operationKind = "put"
	kindMultipart operationKind = "multipart"
	kindDelete    operationKind = "delete"
	kindGet       operationKind = "get"
	kindMalformed operationKind = "malformed"
	// kindChange is an attempt to enable versioning or to revoke a key.
	kindChange operationKind = "change"
	// kindRevoked is a PUT or GET that starts after the revocation of its key has returned.
	kindRevoked operationKind = "revoked"
	// kindFinalGet is a GET after the last write of its history.
	kindFinalGet operationKind = "final-get"
	// kindListing starts when the faults heal, and ends with the last listing that the client took.
	kindListing operationKind = "listing"
)

// variantVersioning also marks a PUT that starts after versioning was enabled on its bucket.
const (
	variantVersioning = "versioning"
	variantRevocation = "revocation"
)

type outcome string

const (
	outcomeSuccess         outcome = "success"
	outcomeConditionFailed outcome = "condition-failed"
	// outcomeRefused is a 4xx, a SlowDown, or a write whose committing request was never sent.
	outcomeRefused outcome = "refused"
	outcomeUnknown outcome = "unknown"
)

// absentDigest is the value of a key without an object.
const absentDigest = ""

// operation is one line of a history file.
type operation struct {
	Kind     operationKind `json:"kind"`
	Variant  string        `json:"variant,omitempty"`
	Endpoint string        `json:"endpoint,omitempty"`
	objectName
	// StartTime and EndTime are Unix nanoseconds.
	StartTime int64 `json:"start_time"`
	EndTime   int64 `json:"end_time"`
	// Digest is the SHA-256 of the bytes that were sent or received.
	Digest    string `json:"digest,omitempty"`
	ETag      string `json:"etag,omitempty"`
	VersionID string `json:"version_id,omitempty"`
	// RequiredDigest is the value that a conditional write requires the key to have.
	RequiredDigest *string           `json:"required_digest,omitempty"`
	ListedETags    map[string]string `json:"listed_etags,omitempty"`
	Outcome        outcome           `json:"outcome"`
	ErrorCode      string            `json:"error_code,omitempty"`
	ErrorMessage   string            `json:"error_message,omitempty"`
}

type objectName struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
}

func (o *operation) isRead() bool { return o.Kind == kindGet || o.Kind == kindFinalGet }

// isInvalid reports whether the request must never succeed or take effect.
func (o *operation) isInvalid() bool { return o.Kind == kindMalformed || o.Kind == kindRevoked }

var processStart = time.Now()

// getTimestamp returns Unix nanoseconds that follow the monotonic clock.
func getTimestamp() int64 { return processStart.UnixNano() + int64(time.Since(processStart)) }

type history struct {
	mutex      sync.Mutex
	operations []operation
}

func (h *history) addOperation(completed operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, completed)
}

func (h *history) groupByObject() map[objectName][]operation {
	groups := map[objectName][]operation{}
	for _, recorded := range h.operations {
		if recorded.Kind != kindListing && recorded.Kind != kindChange {
			groups[recorded.objectName] = append(groups[recorded.objectName], recorded)
		}
	}
	return groups
}

func (h *history) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for index := 0; index < len(h.operations) && err == nil; index++ {
		err = encoder.Encode(h.operations[index])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

func readHistory(path string) (*history, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	loaded := &history{}
	for decoder := json.NewDecoder(file); decoder.More(); {
		var recorded operation
		if err := decoder.Decode(&recorded); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(loaded.operations)+1, err)
		}
		loaded.addOperation(recorded)
	}
	return loaded, nil
}
