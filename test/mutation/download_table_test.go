package mutation_test

var downloadGroups = []mutationGroup{
	{[]string{"internal/replication/blob"}, []mutation{
		{"stream-resumes-at-delivered-byte", "replication/blob", "dropSpansLocked", "nil, s.delivered, 0", "nil, s.requested, 0"},
		{"stream-returns-budget", "replication/blob", "releaseSpan", "released.acquiredBytes > 0", "false"},
		{"held-span-needs-budget", "replication/blob", "requestSpan", " || maxSize > segmentSize", ""},
		{"paused-stream-is-reclaimed", "replication/blob", "isOverdueLocked", "delay >= reclaimTimeout || ", ""},
	}},
	{[]string{"internal/service/s3/admission"}, []mutation{
		{"read-ahead-leaves-memory", "service/s3/admission", "canGrantReadAhead", "a.readAheadBytes+", ""},
		{"aborted-read-ahead-is-released-once", "service/s3/admission", "ReleaseReadAhead", "if p.memory.isHeld", "if true"},
	}},
}
