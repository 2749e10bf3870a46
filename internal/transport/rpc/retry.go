package rpc

// Retry is a set of the kinds of failure that may end without a change to the request. Each caller names the kinds
// for which it repeats a request. For the others it has a better choice, such as another device or a 503.
type Retry uint8

// The kinds of transient failure.
const (
	// RetryNoReply requires an idempotent request, because the earlier one may have taken effect.
	RetryNoReply Retry = 1 << iota
	// RetryUnreachable waits for a peer to which there is no connection.
	RetryUnreachable
	// RetryCatchUp waits until one side has fetched a newer Map, or the device has recovered.
	RetryCatchUp
	// RetryOverload waits until the peer has capacity.
	RetryOverload
	// RetryNewLeader requires a caller that looks up the controllers' leader or the coordinator again.
	RetryNewLeader
	// RetryPartitionState waits until the partition has a quorum again, or a conflicting operation has ended.
	RetryPartitionState
	// RetryFault waits until a peer that has failed or is full has been repaired or replaced.
	RetryFault

	// RetryAll excludes only the permanent failures.
	RetryAll Retry = 1<<iota - 1
)

// classifyFailure returns the kind of err, or 0 for a success and a permanent failure.
func classifyFailure(err error) Retry {
	switch GetCode(err) {
	case 0, CodeInvalid, CodeForbidden, CodeNotFound, CodeCorrupt:
		return 0
	case CodeNoReply:
		return RetryNoReply
	case CodeUnreachable:
		return RetryUnreachable
	case CodeStaleMap, CodeRecovering:
		return RetryCatchUp
	case CodeOverloaded:
		return RetryOverload
	case CodeNotLeader:
		return RetryNewLeader
	case CodeUnavailable, CodeConflict:
		return RetryPartitionState
	default:
		return RetryFault
	}
}

// Covers reports whether err is a failure of one of the kinds in r.
func (r Retry) Covers(err error) bool { return r&classifyFailure(err) != 0 }

// HasUnknownOutcome reports whether the request that failed with err may have taken effect.
func HasUnknownOutcome(err error) bool {
	code := GetCode(err)
	return code == CodeInternal || code == CodeNoReply || code == CodeUnavailable
}
