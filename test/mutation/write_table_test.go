package mutation_test

// writeGroups holds the rules that let the steps of a write overlap.
var writeGroups = []mutationGroup{
	{[]string{"internal/domain/listing"}, []mutation{
		{"page-reads-hinted-records", "domain/listing/shard_hints.go", "return s.readHinted(examined)", "return nil"},
		{"page-joins-later-confirmation", "domain/listing/confirmation.go", "s.nextConfirmation = current, nil", "s.nextConfirmation = current, current"},
		{"page-repeats-after-read", "domain/listing/shard_hints.go", "err != nil || len(examined) == 0", "true"},
		{"hint-ends-at-its-version", "domain/listing/shard_hints.go", "exists && !applied.source().Less(held.version)", "exists && !held.version.IsZero()"},
		{"hint-follows-handover", "domain/listing/shard.go", `s.listHintsLocked("", endOfNames)`, "nil"},
		{"hint-follows-split", "domain/listing/split.go", "s.listHintsLocked(name, endOfNames)", "[]update{}"},
		{"hint-prevents-merge", "domain/listing/merge.go", " && len(s.hints.byName) == 0", ""},
		{"hint-must-be-held", "domain/listing/feeder_hints.go", " && reply.HoldsHints", ""},
		{"hint-must-be-in-range", "domain/listing/feeder_hints.go", " && announced.key.Name() < reply.Next.Name", ""},
		{"hint-must-be-recent", "domain/listing/feeder_hints.go", "now.Sub(a.createdAt) >= maxHintAge", "false"},
		{"shard-reads-old-hint", "domain/listing/shard_hints.go", "if len(unread) > 0 {", "if len(unread) < 0 {"},
		{"failed-read-refuses-hints", "domain/listing/shard_hints.go", "s.hints.refusedUntil = s.server.makeDeadline(hintLifetime)", ""},
	}},
	{[]string{"internal/replication/blob", "internal/domain/object"}, []mutation{
	}},
}
