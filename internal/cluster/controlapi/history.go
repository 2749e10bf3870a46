package controlapi

import (
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

const (
	maxHistoryLength = 16384
	// maxHistorySize covers a burst of large documents. A follower that falls further behind fetches a snapshot, which
	// shares no memory with the Maps that its requests still hold.
	maxHistorySize = 64 << 20
	// maxReplySize must not exceed the array limit of PollReply, which also applies to byte strings.
	maxReplySize = 4 << 20
)

// MayReadSecrets reports whether a process with role receives the secrets of access keys, targets and imports.
func MayReadSecrets(role rpc.Role) bool {
	return role&(rpc.RoleNode|rpc.RoleGateway|rpc.RoleAdmin) != 0
}

// History holds the latest consecutive deltas, encoded. The zero value is empty, and it is safe for
// concurrent use.
type History struct {
	mutex sync.Mutex
	// entries[i] leads from revision base+i to base+i+1.
	base    catalog.Revision
	entries []historyEntry
	size    int
}

type historyEntry struct{ complete, withoutSecrets []byte }

// Append adds delta, whose encoding is encoded. After a gap in revisions, or a delta that fits no reply, it
// forgets all older deltas.
func (h *History) Append(delta *catalog.Delta, encoded []byte) {
	entry := historyEntry{encoded, encoded}
	if delta.HasSecrets() {
		entry.withoutSecrets = delta.WithoutSecrets().Encode()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if delta.Revision != h.base+catalog.Revision(len(h.entries))+1 {
		h.base, h.entries, h.size = delta.Revision-1, nil, 0
	}
	if len(encoded) > maxReplySize {
		h.base, h.entries, h.size = delta.Revision, nil, 0
		return
	}
	h.entries = append(h.entries, entry)
	h.size += len(encoded)
	for len(h.entries) > maxHistoryLength || h.size > maxHistorySize {
		h.size -= len(h.entries[0].complete)
		h.entries[0], h.entries = historyEntry{}, h.entries[1:]
		h.base++
	}
}

// FillReply adds to reply the deltas from revision after on, as ListDeltas selects them.
func (h *History) FillReply(reply *PollReply, after catalog.Revision, role rpc.Role) {
	reply.Deltas = h.ListDeltas(after, reply.Revision, role)
	if reply.Deltas != nil {
		reply.OmittedCount = int(reply.Revision-after) - len(reply.Deltas)
	}
}

// ListDeltas returns as many of the deltas from revision after up to revision through as fit in a reply, as role
// may see them. It returns nil unless it has all of them.
func (h *History) ListDeltas(after, through catalog.Revision, role rpc.Role) [][]byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if after >= through || after < h.base || through > h.base+catalog.Revision(len(h.entries)) {
		return nil
	}
	deltas, size := make([][]byte, 0, through-after), 0
	for _, entry := range h.entries[after-h.base : through-h.base] {
		size += len(entry.complete)
		if size > maxReplySize {
			break
		}
		if MayReadSecrets(role) {
			deltas = append(deltas, entry.complete)
		} else {
			deltas = append(deltas, entry.withoutSecrets)
		}
	}
	return deltas
}
