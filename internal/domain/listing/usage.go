package listing

// cachedUsage is the usage of the names of one block below upper, merged with the memtable items through sequence.
type cachedUsage struct {
	upper    string
	sequence uint64
	usage    Usage
}

func (s *shard) readUsage() (reply *usageReply, _ error) {
	if err := s.waitForLoadStage(&s.usageReady); err != nil {
		return nil, err
	}
	err := s.readLoaded("", endOfNames, func(contents *snapshot) (_ string, err error) {
		reply, err = contents.sumUsage()
		return endOfNames, err
	})
	return reply, err
}

func (v *snapshot) sumUsage() (*usageReply, error) {
	reply := &usageReply{Next: v.header.Next}
	for index, from := 0, ""; from < reply.Next.Name; index++ {
		upper := min(v.directory.getUpper(index), reply.Next.Name)
		usage, err := v.computeBlockUsage(index, from, upper)
		if err != nil {
			return nil, err
		}
		reply.Usage.Add(usage, 1)
		from = upper
	}
	return reply, nil
}

// computeBlockUsage reads the block only if its range has changed since the last call.
func (v *snapshot) computeBlockUsage(index int, from, upper string) (Usage, error) {
	var sequence uint64
	v.visitItems(from, upper, func(item memtableItem) bool {
		sequence = max(sequence, item.sequence)
		return true
	})
	if sequence == 0 && !v.isTruncatedAt(upper) {
		return v.directory.blocks[index].Usage, nil
	}
	if cached := v.directory.usageCache[index].Load(); cached != nil && cached.upper == upper && cached.sequence == sequence {
		return cached.usage, nil
	}
	computed := &cachedUsage{upper: upper, sequence: sequence}
	_, err := v.mergeBlock(index, from, upper, allViews, func(_ []byte, value entry) string {
		computed.usage.Add(value.decodeUsage(), 1)
		return ""
	})
	if err == nil {
		v.directory.usageCache[index].Store(computed)
	}
	return computed.usage, err
}
