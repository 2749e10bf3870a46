package register

import "ringstore/internal/replication/register/record"

// The types of package record that are part of the interface of this package.
type (
	AppliedWrite = record.AppliedWrite
	Arrival      = record.Arrival
	Entry        = record.Entry
	History      = record.History
	Record       = record.Record
	Stage        = record.Stage
	State        = record.State
)

// The values of Record.Stage.
const (
	StageExecution = record.StageExecution
	StageIntent    = record.StageIntent
)
