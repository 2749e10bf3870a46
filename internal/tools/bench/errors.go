package bench

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/valyala/fasthttp"
)

// ErrWrongAnswer means that a server returned an answer that no correct store can return.
var ErrWrongAnswer = errors.New("wrong answer")

// The kinds of wrong answers.
const (
	wrongStale    = "stale_read"
	wrongLost     = "lost_object"
	wrongRevived  = "revived_object"
	wrongPhantom  = "phantom_write"
	wrongBytes    = "wrong_bytes"
	wrongLength   = "wrong_length"
	wrongETag     = "wrong_etag"
	wrongRange    = "wrong_range"
	wrongListing  = "wrong_listing"
	wrongVersion  = "wrong_version"
	wrongResponse = "malformed_response"
)

type wrongAnswer struct{ kind, detail string }

func newWrongAnswer(kind, format string, arguments ...any) error {
	return &wrongAnswer{kind, fmt.Sprintf(format, arguments...)}
}

func (e *wrongAnswer) Error() string { return e.kind + ": " + e.detail }

func (e *wrongAnswer) Unwrap() error { return ErrWrongAnswer }

// requestError is a request that got an error response or no complete response.
type requestError struct {
	kind, detail   string
	isEndpointDead bool
	// isRejected means that the request certainly had no effect.
	isRejected bool
}

func (e *requestError) Error() string { return e.kind + ": " + e.detail }

var errNoLiveEndpoint = &requestError{
	kind: "no_live_endpoint", detail: "no endpoint answers probes", isEndpointDead: true, isRejected: true,
}

func newTransportError(cause error, isEndpointDead bool) *requestError {
	kind := "connection"
	if netErr, ok := errors.AsType[net.Error](cause); ok && netErr.Timeout() || errors.Is(cause, fasthttp.ErrTimeout) {
		kind = "timeout"
	}
	return &requestError{kind: kind, detail: cause.Error(), isEndpointDead: isEndpointDead}
}

func hasErrorKind(err error, kinds ...string) bool {
	failure, ok := errors.AsType[*requestError](err)
	return ok && slices.Contains(kinds, failure.kind)
}
