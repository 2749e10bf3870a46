package s3

import (
	"slices"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/http1"
)

// ffmpeg sends the next upload of a playlist without waiting for the previous response, so the two can arrive less than a millisecond
// apart. Only their gateway can order them. It commits one such write of a key at a time, the latest first, and refuses one whose
// successor may have taken effect.

// maxUnawaitedKeyCount bounds the keys whose latest unawaited write a gateway remembers.
const maxUnawaitedKeyCount = 16384

var errSuperseded = newError(object.CodeSlowDown, "A later request has superseded this one.")

// unawaitedKey orders the writes of one key whose client awaits no response.
type unawaitedKey struct {
	mutex sync.Mutex
	// isLocked is set from the first commit attempt of a request until its end. That request owns history.
	isLocked bool
	waiters  []unawaitedWaiter
	history  unawaitedHistory
	// previousHistory is restored if that request has no effect.
	previousHistory unawaitedHistory
}

type unawaitedWaiter struct {
	arrival http1.Arrival
	granted chan struct{}
}

// unawaitedHistory covers the requests that were superseded, or may have taken effect.
type unawaitedHistory struct {
	latest http1.Arrival
	// latestUpload and latestDeletion are the last of their kind to have reached their commit.
	latestUpload, latestDeletion http1.Arrival
	// isUploadRepeated means that the connection of latestUpload had uploaded the key before.
	isUploadRepeated bool
	uploadCount      uint64
	// committed is the last request to have started its commit.
	committed http1.Arrival
}

func (k *unawaitedHistory) recordArrival(arrival http1.Arrival, isDeletion bool) {
	if !arrival.Precedes(k.latest) {
		k.latest = arrival
	}
	if isDeletion {
		k.latestDeletion = arrival
	} else {
		k.latestUpload, k.isUploadRepeated = arrival, arrival.SharesConnection(k.latestUpload)
		k.uploadCount++
	}
}

// isQueuedBefore reports whether deletion is meant for upload, which has waited in the backlog of its connection.
// After a reconnection, that connection can be the newer one. It then counts only if no other upload explains deletion.
func (k *unawaitedHistory) isQueuedBefore(upload, deletion http1.Arrival) bool {
	return upload.WasQueuedDuring(deletion) && (upload.HasOlderConnection(deletion) || k.uploadCount == 1)
}

// isSuperseded reports whether a later request has reached its commit.
func (k *unawaitedHistory) isSuperseded(arrival http1.Arrival) bool {
	// With `-http_persistent 1`, ffmpeg deletes a segment on another connection, which can overtake the upload.
	// It deletes only what it has uploaded, so the DELETE follows the first upload, whatever their times of receipt are.
	if !k.isUploadRepeated && k.isQueuedBefore(k.latestUpload, k.latestDeletion) {
		switch arrival {
		case k.latestUpload:
			return true
		case k.latestDeletion:
			return false
		}
	}
	return arrival.Precedes(k.latest)
}

func (k *unawaitedKey) lockHistory(arrival http1.Arrival) {
	k.mutex.Lock()
	if !k.isLocked {
		k.isLocked = true
		k.mutex.Unlock()
		return
	}
	granted := make(chan struct{})
	k.waiters = append(k.waiters, unawaitedWaiter{arrival, granted})
	k.mutex.Unlock()
	<-granted
}

// unlockHistory prefers a waiter that is superseded, and then the latest, whose commit supersedes the others.
func (k *unawaitedKey) unlockHistory() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isLocked = len(k.waiters) > 0
	if !k.isLocked {
		return
	}
	nextIndex := 0
	for index, waiter := range k.waiters {
		if waiter.arrival.Precedes(k.history.latest) {
			nextIndex = index
			break
		}
		if k.waiters[nextIndex].arrival.Precedes(waiter.arrival) {
			nextIndex = index
		}
	}
	close(k.waiters[nextIndex].granted)
	k.waiters = slices.Delete(k.waiters, nextIndex, nextIndex+1)
}

// acquireUnawaitedKey precedes each commit attempt.
func (a *authorizer) acquireUnawaitedKey() error {
	request := a.requester.request
	if !request.exchange.IsResponseOptional || request.operation.subresource != "" || request.key == "" || request.unawaitedKey != nil {
		return nil
	}
	key := a.requester.handler.unawaitedKeys.FindOrAdd(catalog.MakeObjectKey(a.bucket.ID, a.key), new(unawaitedKey), 1)
	arrival, history, isDeletion := request.exchange.DescribeArrival(), &key.history, request.Method == "DELETE"
	key.lockHistory(arrival)
	key.previousHistory = *history
	history.recordArrival(arrival, isDeletion)
	if history.isSuperseded(arrival) {
		key.unlockHistory()
		return errSuperseded
	}
	request.unawaitedKey = key
	if previous := history.committed; previous.Precedes(arrival) || isDeletion && history.isQueuedBefore(previous, arrival) {
		request.predecessor = &previous
	}
	history.committed = arrival
	return nil
}

// releaseUnawaitedKey ends a request whose result is err. A refused one supersedes no other.
func (r *request) releaseUnawaitedKey(err error) {
	key := r.unawaitedKey
	if key == nil {
		return
	}
	if err != nil {
		if code := convertError(err).Code; code == object.CodeSlowDown || getStatus(code) < 500 {
			key.history = key.previousHistory
		}
	}
	r.unawaitedKey = nil
	key.unlockHistory()
}
