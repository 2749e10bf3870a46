package register

import "ringstore/internal/replication/version"

//go:generate go tool msgp -file arrival_messages.go -io=false -tests=false -unexported
//msgp:vartuple Arrival clockReading requestTiming

// Arrival is the time at which the request of a client write began to arrive at its gateway.
type Arrival struct {
	// CoordinatorTime is a clockReading.Time of the process that held Ballot.
	Ballot          version.Ballot
	CoordinatorTime int64
	// ReferenceTime, in Unix milliseconds, is for the coordinators of later ballots.
	ReferenceTime int64
}

// clockReading is a time on the monotonic clock of one node process. The zero value is an unknown time.
type clockReading struct {
	// ClockID distinguishes the processes of a node.
	ClockID uint32
	// Time is in milliseconds since the start of the process.
	Time int64
}

// requestTiming is the RequestAge of a write, in milliseconds, when its attempt was sent.
type requestTiming struct {
	// SentAt is an upper bound of that time on the coordinator's clock.
	SentAt                        clockReading
	SinceFirstByte, SinceLastByte int64
	// MayUndoWrites is Change.MayUndoWrites.
	MayUndoWrites bool
}
