package register

//go:generate go tool msgp -file arrival_messages.go -io=false -tests=false -unexported
//msgp:vartuple clockReading requestTiming

// clockReading is a time on the monotonic clock of one node process. The zero value is an unknown time.
type clockReading struct {
	// ClockID distinguishes the processes of a node.
	ClockID uint32
	// Time is in milliseconds since the start of the process.
	Time int64
	// Microseconds is the part that Time omits. Earlier releases send 0.
	Microseconds int64
}

// requestTiming is the RequestAge of a write, in milliseconds, when its attempt was sent.
type requestTiming struct {
	// SentAt is an upper bound of that time on the coordinator's clock.
	SentAt                        clockReading
	SinceFirstByte, SinceLastByte int64
	// These fields are those of the Change.
	MayUndoWrites, IsOverwrite bool
	// MaxClockError is the most by which SentAt is too late.
	MaxClockError int64
	// These fields are those of the RequestAge and the Change.
	IsUnawaited, ReplacesValue bool
	// These fields are in microseconds, and zero unless IsUnawaited is set. EarliestSentAt is a lower bound on the coordinator's clock.
	EarliestSentAt, SinceFirstReceipt, SinceLastReceipt int64
	// These fields are those of the RequestAge, and zero unless IsUnawaited is set.
	ConnectionID, RequestNumber uint64
}
