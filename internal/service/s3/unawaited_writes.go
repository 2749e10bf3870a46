package s3

import (
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/http1"
)

// ffmpeg sends the next upload of a playlist without waiting for the previous response, so the two can arrive less than a millisecond
// apart. Only their gateway can order them. It commits one such write of a key at a time, and refuses one whose successor is ready.

// maxUnawaitedKeyCount bounds the keys whose latest unawaited write a gateway remembers.
const maxUnawaitedKeyCount = 16384

var errSuperseded = newError(object.CodeSlowDown, "A later request has superseded this one.")

// unawaitedKey orders the writes of one key whose client awaits no response.
type unawaitedKey struct {
	// commitMutex is held from the first commit attempt of a request until its end.
	commitMutex sync.Mutex

	mutex sync.Mutex
	// latest is among the requests that have reached their commit.
	latest http1.Arrival
	// latestUpload and latestDeletion are the last of their kind to have reached their commit.
	latestUpload, latestDeletion http1.Arrival
	// isUploadRepeated means that the connection of latestUpload had uploaded the key before.
	isUploadRepeated bool
	// committed is the last request to have started its commit. commitMutex guards it.
	committed http1.Arrival
}

func (k *unawaitedKey) recordArrival(arrival http1.Arrival, isDeletion bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !arrival.Precedes(k.latest) {
		k.latest = arrival
	}
	if isDeletion {
		k.latestDeletion = arrival
	} else {
		k.latestUpload, k.isUploadRepeated = arrival, arrival.SharesConnection(k.latestUpload)
	}
}

// isSuperseded reports whether a later request has reached its commit.
func (k *unawaitedKey) isSuperseded(arrival http1.Arrival) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	// With `-http_persistent 1`, ffmpeg deletes a segment on another connection, which can overtake the upload.
	// It deletes only what it has uploaded, so the DELETE follows the first upload, whatever their times of receipt are.
	if !k.isUploadRepeated && k.latestUpload.WasQueuedDuring(k.latestDeletion) {
		switch arrival {
		case k.latestUpload:
			return true
		case k.latestDeletion:
			return false
		}
	}
	return arrival.Precedes(k.latest)
}

// acquireUnawaitedKey precedes each commit attempt. The wait lasts for at most one other commit.
func (a *authorizer) acquireUnawaitedKey() error {
	request := a.requester.request
	if !request.exchange.IsResponseOptional || request.operation.subresource != "" || request.key == "" || request.unawaitedKey != nil {
		return nil
	}
	key := a.requester.handler.unawaitedKeys.FindOrAdd(catalog.MakeObjectKey(a.bucket.ID, a.key), new(unawaitedKey), 1)
	arrival := request.exchange.DescribeArrival()
	key.recordArrival(arrival, request.Method == "DELETE")
	if key.isSuperseded(arrival) {
		return errSuperseded
	}
	key.commitMutex.Lock()
	request.unawaitedKey = key
	if key.isSuperseded(arrival) {
		request.releaseUnawaitedKey()
		return errSuperseded
	}
	if previous := key.committed; previous.Precedes(arrival) || request.Method == "DELETE" && previous.WasQueuedDuring(arrival) {
		request.predecessor = &previous
	}
	key.committed = arrival
	return nil
}

func (r *request) releaseUnawaitedKey() {
	if r.unawaitedKey != nil {
		r.unawaitedKey.commitMutex.Unlock()
		r.unawaitedKey = nil
	}
}
